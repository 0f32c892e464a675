package checkpoint

import "quorate/internal/base/store"

// ListedSummary returns the summary of the manifest that a disk holds, whatever its status says. It reads the whole manifest.
func ListedSummary(disk store.Reader) (Summary, error) {
	manifest, _, err := listedSegments(disk, new(store.Batch))
	if err != nil {
		return Summary{}, err
	}
	return manifest.Summary(), nil
}

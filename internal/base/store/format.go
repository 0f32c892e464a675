package store

import (
	"bytes"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// All formats have the same parts. The number keeps out a release that would misread them, or leave some out of date.
const (
	formatFile = "FORMAT"
	formatText = "quorate data folder, format %d\n"

	// formatVolumes has the state's values in volumes, which a program of format 1 would take for damage.
	formatVolumes = 2
	// formatVersion promises that the second sector of a log's mark and [keyGuarded] are true of all that was synced.
	// A program of format 2 keeps neither, and would ignore what the owner has since learnt to store, such as a halt.
	formatVersion = 3
)

// writeFormat repeats the line, so that a damaged digit can be told from a later format. Earlier releases read only the first.
func writeFormat(files vfs.FS, disk string, version int) error {
	return writeFile(files, filepath.Join(disk, formatFile), fmt.Appendf(nil, formatText+formatText, version, version))
}

// checkFormat refuses a later format, and reports an earlier one. Then the promises of [formatVersion] don't hold, even
// if the folder once had it: an earlier program gives a damaged file its own number. [Open] raises the format only
// once it has made them true, so a crash meanwhile changes nothing.
func checkFormat(files vfs.FS, disk string) (earlier bool, err error) {
	path := filepath.Join(disk, formatFile)
	file, err := files.Open(path)
	if err != nil {
		return true, missingIsDamage(err)
	}
	defer release(file)
	text, err := io.ReadAll(io.LimitReader(file, 100))
	if err != nil {
		return true, err
	}
	var version, repeated int
	lines := bytes.NewReader(text)
	if _, err := fmt.Fscanf(lines, formatText, &version); err != nil || version < 1 {
		return true, damage("%s names no format", path)
	}
	if _, err := fmt.Fscanf(lines, formatText, &repeated); err == nil && version > formatVersion && repeated >= 1 && repeated <= formatVersion {
		return true, damage("%s names two formats", path)
	}
	switch {
	case version > formatVersion:
		// Not ErrCorrupt: the data is probably sound, and must not be set aside.
		return false, fmt.Errorf("the folder has format %d, and this version of the program reads only formats 1 to %d", version, formatVersion)
	case version < formatVolumes:
		return true, writeFormat(files, disk, formatVolumes)
	}
	return version < formatVersion, nil
}

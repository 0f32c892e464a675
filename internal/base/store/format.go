package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The format's number keeps out a release that would misread a disk, or leave parts of it out of date.
const (
	formatFile = "FORMAT"
	formatText = "quorate data folder, format %d\n"

	// formatVolumes has the state's values in volumes.
	formatVolumes = 2
	// formatTwinMarks promises that the second sector of a log's mark is true of all that was synced.
	formatTwinMarks = 3
	// formatVersion has a superblock.
	formatVersion = 4
)

// writeFormat repeats the line, so that a damaged digit can be told from a later format.
func writeFormat(files vfs.FS, disk string, version int) error {
	return writeFile(files, filepath.Join(disk, formatFile), fmt.Appendf(nil, formatText+formatText, version, version))
}

// formatOf returns a disk's format, and refuses a later one. If the file is damaged, it returns that error with the
// most that is sure. That is safe, since each part has a version of its own, and refuses a later one.
func formatOf(files vfs.FS, disk string) (int, error) {
	version, err := readFormat(files, filepath.Join(disk, formatFile))
	if errors.Is(err, ErrCorrupt) {
		if present, err := hasSuperblock(files, disk); err != nil {
			return 0, err
		} else if version = formatVolumes; present && filepath.Base(disk) == currentDir {
			version = formatVersion
		}
	}
	if version > formatVersion {
		// Not ErrCorrupt: the data is probably sound, and must not be set aside.
		return 0, fmt.Errorf("the folder has format %d, and this version of the program reads only formats 1 to %d", version, formatVersion)
	}
	return version, err
}

func readFormat(files vfs.FS, path string) (int, error) {
	file, err := files.Open(path)
	if err != nil {
		return 0, missingIsDamage(err)
	}
	defer release(file)
	text, err := io.ReadAll(io.LimitReader(file, 100))
	if err != nil {
		return 0, err
	}
	var version, repeated int
	lines := bytes.NewReader(text)
	if _, err := fmt.Fscanf(lines, formatText, &version); err != nil || version < 1 {
		return 0, damage("%s names no format", path)
	}
	_, err = fmt.Fscanf(lines, formatText, &repeated)
	if differs := err == nil && repeated >= 1 && repeated != version; differs && min(version, repeated) <= formatVersion {
		return 0, damage("%s names two formats", path)
	}
	return version, nil
}

package mounts

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// readUnits reads the files of systemd.mount(5) in a folder. A unit is named after its mount point, so one that only
// root may read, for the password in it, still counts. One that is masked reads as empty.
func readUnits(dir string) (entries []entry, _ error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		name, ok := strings.CutSuffix(file.Name(), ".mount")
		if !ok || name == "-" {
			continue
		}
		text, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 {
			continue
		}
		e := entry{point: "/" + unescape(strings.ReplaceAll(name, "-", "/")), listedIn: dir}
		for line := range strings.Lines(string(text)) {
			switch key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) {
			case "What":
				e.source = strings.TrimSpace(value)
			case "Options":
				e.bind = isBind(strings.TrimSpace(value))
			}
		}
		entries = append(entries, e)
	}
	return entries, nil
}

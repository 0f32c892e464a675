package host

import (
	"encoding/hex"
	"path/filepath"

	"quorate/internal/base/tomlfile"
)

// unfinishedPrefix begins the name of a folder in which an earlier release was founding a group when it died.
const unfinishedPrefix = ".founding-"

// label is the file GROUP, which release 0.4.0 kept beside a group's disk. The superblock has taken its place.
type label struct {
	Version int    `toml:"version"`
	Charter string `toml:"charter"`
	Name    string `toml:"name"`
	Host    string `toml:"host"`
	Moves   []int  `toml:"moves"` // by member
}

// readLabel returns the zero label if a folder has none that can be read.
func readLabel(folder string) (l label) {
	if _, err := tomlfile.Read(filepath.Join(folder, "GROUP"), 1, &l); err != nil {
		return label{}
	}
	return l
}

func (l label) charter() (fingerprint [32]byte) {
	if raw, _ := hex.DecodeString(l.Charter); len(raw) == len(fingerprint) {
		return [32]byte(raw)
	}
	return fingerprint
}

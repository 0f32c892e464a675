package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"quorate/internal/base/store"
	"quorate/internal/identity/directory"
	"quorate/internal/server/config"
)

// folders lists the groups' folders in a host's data folder, by the fingerprint of their charter.
//
// A folder gets its treasury's name when it is made, for the operator's sake. Nothing goes by that name later,
// since the shared directory can change it, or give it to another treasury.
type folders map[[32]byte][]string

// Folder returns the folder that holds a seat's data, or else the one in which that will be kept.
func Folder(c *config.Config, seat config.Seat) (string, error) {
	all, err := surveyFolders(c.Data)
	if err != nil {
		return "", err
	}
	return all.find(c.Data, c.Directory, seat)
}

func surveyFolders(data string) (folders, error) {
	entries, err := os.ReadDir(data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	all := folders{}
	for _, entry := range entries {
		if entry.Type().IsRegular() || strings.HasPrefix(entry.Name(), unfinishedPrefix) {
			continue
		}
		folder := filepath.Join(data, entry.Name())
		// One group's dead disk must not stop the others. Its own group meets the error again, or starts empty.
		owner, _ := store.Identify(folder)
		if owner.Kind == store.Signer && owner.Charter == [32]byte{} {
			owner.Charter = readLabel(folder).charter()
		}
		if !slices.ContainsFunc(all[owner.Charter], isSame(folder)) {
			all[owner.Charter] = append(all[owner.Charter], folder)
		}
	}
	return all, nil
}

// isSame returns a test for the names of one folder, which links can give several.
func isSame(folder string) func(string) bool {
	return func(other string) bool {
		a, aErr := os.Stat(folder)
		b, bErr := os.Stat(other)
		return aErr == nil && bErr == nil && os.SameFile(a, b)
	}
}

func (all folders) find(data string, d *directory.Directory, seat config.Seat) (string, error) {
	fingerprint, named := seat.Charter.Fingerprint(), filepath.Join(data, seat.Name)
	switch own := all[fingerprint]; {
	case len(own) == 1:
		return own[0], nil
	case len(own) > 1: // all but one are old, and nothing in them shows which
		return "", fmt.Errorf("treasury %s has data in %s. Keep its latest folder, and move the rest out of %s", seat.Name, strings.Join(own, " and "), data)
	}
	// If no listed treasury owns the folder of this name, the charter may be the wrong file. Opening the folder then says so.
	for _, other := range d.Treasuries {
		if slices.ContainsFunc(all[other.Charter.Fingerprint()], isSame(named)) {
			return fmt.Sprintf("%s+%x", named, fingerprint[:4]), nil
		}
	}
	return named, nil
}

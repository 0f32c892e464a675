package signer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"quorate/internal/base/store"
	"quorate/internal/core/ledger"
	"quorate/internal/core/replica"
)

// Blank reports whether a data folder has never held a history. A signer that was started on an
// empty one, and was given nothing by its peers, leaves it so. Plain files are the operator's, or the host's.
func Blank(dir string) (bool, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	hasDisk := false
	for _, entry := range entries {
		if filepath.Join(dir, entry.Name()) == store.DiskDir(dir) {
			hasDisk = true
		} else if entry.IsDir() { // such as a disk that was set aside
			return false, nil
		}
	}
	if !hasDisk {
		return true, nil
	}
	if err := checkNoLedgersMarker(dir); err != nil {
		return false, err
	}
	folder, err := store.Open(dir, store.Options{Accept: checkNotALedgers})
	if err != nil {
		return false, err
	}
	used, err := replica.Used(folder.Disk)
	return !used, errors.Join(err, folder.Close())
}

// ErrLedgersFolder means that a data folder can be neither founded nor started on.
var ErrLedgersFolder = errors.New("it is a ledger node's folder, not a signer's")

// checkNotALedgers refuses a ledger node's state. It has none of a signer's keys, and so would pass for an empty one.
// A failed read refuses nothing, since it is the replica's job to repair damage.
func checkNotALedgers(state store.KV) error {
	mark, _ := state.Get([]byte{ledger.FormatKey})
	if bytes.HasPrefix(mark, []byte(ledger.FormatPrefix)) {
		return ErrLedgersFolder
	}
	return nil
}

// checkNoLedgersMarker comes before the store is opened, since that goes past damage in ways that a ledger can't afford.
func checkNoLedgersMarker(dir string) error {
	if _, err := os.Stat(filepath.Join(store.DiskDir(dir), ledger.MarkerFile)); err == nil {
		return fmt.Errorf("%s: %w", dir, ErrLedgersFolder)
	}
	return nil
}

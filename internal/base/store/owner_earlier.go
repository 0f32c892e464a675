package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Before format 4, only these said whose a disk was.
const (
	ledgerMarker                  = "LEDGER"                       // a file, from release 0.4.0 on
	ledgerKey, ledgerFormatPrefix = "f", "quorate ledger, format " // a key, and how its value begins
	signerKey                     = "\x00replica/owner"            // the charter's fingerprint, and after a start the member's place from 0
)

// inferOwner is [identify] for a disk with no superblock: an earlier release's, or one that has lost every copy.
func inferOwner(disk string, o Options) (owner Owner, doubt bool, err error) {
	names, err := o.FS.List(disk)
	if err != nil || slices.Contains(names, ledgerMarker) {
		return Owner{Kind: Ledger}, false, err
	}
	state := filepath.Join(disk, stateDir)
	if owner, err = ownerInState(state, o); err != nil || owner.Kind != 0 {
		return owner, false, err
	}
	if used, err := logWasUsed(o.FS, filepath.Join(disk, blocksDir)); err != nil || used { // a ledger node has no blocks
		return Owner{Kind: Signer}, false, err
	}
	var batches uint64
	err = readStamp(o.FS, filepath.Join(state, markFile), &batches)
	return Owner{}, err != nil || batches > 0, unlessDamage(err)
}

// ownerInState looks in the index, and then in the batches, which that may have lost or not have got yet.
func ownerInState(dir string, o Options) (owner Owner, err error) {
	o.FS = lockless{o.FS}
	err = peekIndex(dir, o, func(index *view, _ map[string]keyRange) (failed error) {
		for _, key := range []string{signerKey, ledgerKey} {
			value, err := index.entry([]byte(key))
			owner, failed = owner.or(ownerByKey(key, value)), cmp.Or(failed, err)
		}
		return failed
	})
	if err = unlessDamage(err); err != nil || owner.Kind == Ledger || owner.Member != 0 {
		return owner, err
	}
	w := volumeWalk{volumes: &volumes{files: o.FS, dir: dir}}
	if w.found, err = w.survivors(); err != nil {
		return owner, unlessDamage(err)
	}
	err = w.run(func(b *Batch, _ position, sound bool) error {
		for op := range b.Ops() {
			if sound && op.Kind == Set {
				owner = owner.or(ownerByKey(string(op.Key), op.Value))
			}
		}
		return nil
	})
	return owner, unlessDamage(err)
}

func ownerByKey(key string, value []byte) Owner {
	switch {
	case key == ledgerKey && bytes.HasPrefix(value, []byte(ledgerFormatPrefix)):
		return Owner{Kind: Ledger}
	case key == signerKey && len(value) == 32:
		return Owner{Kind: Signer, Charter: [32]byte(value)}
	case key == signerKey && len(value) == 33:
		return Owner{Kind: Signer, Charter: [32]byte(value), Member: value[32] + 1}
	}
	return Owner{}
}

func logWasUsed(files vfs.FS, dir string) (bool, error) {
	numbers, err := listSegments(files, dir)
	if errors.Is(missingIsDamage(err), ErrCorrupt) {
		return false, nil
	}
	for _, number := range numbers {
		info, err := files.Stat(segmentPath(dir, number))
		if err != nil || number > 1 || uint64(info.Size()) > segmentHeaderSize {
			return err == nil, err
		}
	}
	return false, err
}

// lockless keeps Pebble from making its lock file, which it does even to read.
type lockless struct{ vfs.FS }

func (lockless) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

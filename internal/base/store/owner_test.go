package store

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	aLedger = Owner{Kind: Ledger}
	aSigner = Owner{Kind: Signer, Charter: [32]byte{1}, Member: 3}
)

// folderOf returns a closed folder with the keys that its owner had before format 4.
func folderOf(t *testing.T, owner Owner, format int) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	f, err := Open("/data", Options{FS: disk, Owner: owner})
	check(t, err)
	if owner.Kind == Ledger {
		check(t, raise(f.State, ledgerKey, []byte(ledgerFormatPrefix+"2")...))
	} else {
		check(t, errors.Join(raise(f.State, signerKey, append(owner.Charter[:], owner.Member-1)...), f.Blocks.Append(1, recordFor(1))))
	}
	check(t, errors.Join(step(f.State, 0), f.State.(*diskKV).flushIndex(), f.Close()))
	if format < formatVersion {
		makeEarlier(t, disk, "/data", format)
	}
	return disk
}

func wantRefused(t *testing.T, name string, disk *vfs.MemFS, caller Owner) {
	t.Helper()
	before, o := filesUnder(t, disk, "/data"), Options{FS: dieAfter(disk, 0), Owner: caller}
	_, opened := Open("/data", o)
	_, salvaged := Salvage("/data", o, func(Facts) uint64 { return 0 })
	for _, err := range []error{opened, salvaged, Create("/data", o, caller, nil), Convert("/data", o, KeepLogs, nil)} {
		if !errors.Is(err, ErrForeign) || !maps.Equal(before, filesUnder(t, disk, "/data")) {
			t.Errorf("%s: it has changed, or the error is %v", name, err)
		}
	}
}

func TestOnlyItsOwnerWritesToAFolder(t *testing.T) {
	t.Parallel()
	for _, format := range []int{2, formatVersion} {
		disk := folderOf(t, aSigner, format)
		wantRefused(t, "a ledger node", disk, aLedger)
		wantRefused(t, "another charter", disk, Owner{Signer, [32]byte{2}, aSigner.Member})
		wantRefused(t, "another member", disk, Owner{Signer, aSigner.Charter, 1})
		salvageAndOpen(t, Options{FS: disk, Owner: aSigner})
	}
}

// More and more of the folder's files are lost, until nothing says whose it is.
func TestASignerLeavesADamagedLedgersFolderAlone(t *testing.T) {
	t.Parallel()
	for _, format := range []int{2, formatVersion} {
		disk := folderOf(t, aLedger, format)
		for _, path := range slices.Sorted(maps.Keys(filesUnder(t, disk, "/data/current"))) {
			zero(t, disk, path, 0, segmentSize)
			wantRefused(t, "without "+path, disk, aSigner)
		}
	}
}

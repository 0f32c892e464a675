package group

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
)

// unflushed is the disk of a signer that is killed when it asks for a flush.
type unflushed struct{ store.KV }

func (d unflushed) Flush() error { return d.Sync() }

// A folder of release 0.2.0 has no repeated proof. A signer that finds none in its tables is not intact.
func TestTheFirstRepeatedProofOutlastsTheVolumes(t *testing.T) {
	for _, killed := range []bool{false, true} {
		t.Run(fmt.Sprint("killed before the flush: ", killed), func(t *testing.T) {
			live := vfs.NewCrashableMem()
			f, err := store.Open("/data", storeOptions(live))
			must(t, err)
			proof := catchup.StateProof{Epoch: 1400}
			var batch store.Batch
			batch.Set([]byte("\x00checkpoint/status"), proof.Append([]byte{byte(checkpoint.Whole)}))
			must(t, f.State.Write(&batch), f.State.Sync())
			if killed {
				must(t, repeatProof(unflushed{f.State}))
				live = live.CrashClone(vfs.CrashCloneCfg{})
				must(t, f.Close())
				f, err = store.Open("/data", storeOptions(live))
				must(t, err)
			}
			must(t, repeatProof(f.State))
			if repeated := proofInTables(t, live, f); !bytes.Equal(repeated, withoutCertificate(proof)) {
				t.Errorf("the tables have %x for the proof", repeated)
			}
		})
	}
}

// A state of release 0.1.0 has no stored proof to repeat. The start derives one.
func TestTheProofOfAStateWithoutACertificateOutlastsTheVolumes(t *testing.T) {
	for _, killed := range []bool{false, true} {
		t.Run(fmt.Sprint("killed before the flush: ", killed), func(t *testing.T) {
			live := vfs.NewCrashableMem()
			f, err := store.Open("/data", storeOptions(live))
			must(t, err)
			var owner store.Batch // a start that has to claim the folder flushes for that reason
			fingerprint := seven.Charter.Fingerprint()
			owner.Set(keyOwner, append(fingerprint[:], 0))
			must(t, found(f.Disk), f.State.Write(&owner), f.State.Sync())
			if killed {
				disk := f.Disk
				disk.State = unflushed{f.State}
				opened(t, disk)
				live = live.CrashClone(vfs.CrashCloneCfg{})
				must(t, f.Close())
				f, err = store.Open("/data", storeOptions(live))
				must(t, err)
			}
			proof := opened(t, f.Disk).state.storage.stored.StateProof
			if repeated := proofInTables(t, live, f); !bytes.Equal(repeated, withoutCertificate(proof)) {
				t.Errorf("the tables have %x for the proof", repeated)
			}
		})
	}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func storeOptions(files vfs.FS) store.Options {
	return store.Options{FS: files, Checked: checkpoint.Checked, Vital: Vital(), Repeated: Repeated()}
}

// proofInTables closes f, and returns what a crash and the loss of every volume would have left of keyEpoch.
func proofInTables(t *testing.T, live *vfs.MemFS, f *store.Folder) []byte {
	left := live.CrashClone(vfs.CrashCloneCfg{})
	must(t, f.Close())

	state := filepath.Join(store.DiskDir("/data"), "state")
	names, err := left.List(state)
	must(t, err)
	for _, name := range names {
		if strings.Contains(name, ".vol") {
			must(t, left.Remove(filepath.Join(state, name)))
		}
	}
	parts, err := store.Salvage("/data", storeOptions(left), NeededHistory)
	if must(t, err); len(parts) == 0 {
		t.Fatal("nothing was damaged")
	}
	f, err = store.Open("/data", storeOptions(left))
	must(t, err)
	repeated, err := f.State.Get(keyEpoch)
	must(t, err, f.Close())
	return repeated
}

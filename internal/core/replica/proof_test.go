package replica

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
)

// A folder of release 0.2.0 has no repeated proof. A signer that finds none in its tables is not intact.
func TestTheFirstRepeatedProofOutlastsTheVolumes(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	live := vfs.NewCrashableMem()
	o := store.Options{FS: live, Checked: checkpoint.Checked, Vital: Vital(), Repeated: Repeated()}
	f, err := store.Open("/data", o)
	must(err)
	proof := catchup.StateProof{Epoch: 1400}
	var batch store.Batch
	batch.Set([]byte("\x00checkpoint/status"), proof.Append([]byte{byte(checkpoint.Whole)}))
	must(f.State.Write(&batch), f.State.Sync(), repeatProof(f.State))
	left := live.CrashClone(vfs.CrashCloneCfg{})
	must(f.Close())

	state := filepath.Join(store.DiskDir("/data"), "state")
	names, err := left.List(state)
	must(err)
	for _, name := range names {
		if strings.Contains(name, ".vol") {
			must(left.Remove(filepath.Join(state, name)))
		}
	}
	o.FS = left
	parts, err := store.Salvage("/data", o, NeededHistory)
	if must(err); len(parts) == 0 {
		t.Fatal("nothing was damaged")
	}
	f, err = store.Open("/data", o)
	must(err)
	repeated, err := f.State.Get(keyEpoch)
	if must(err, f.Close()); !bytes.Equal(repeated, withoutCertificate(proof)) {
		t.Errorf("the tables have %x for the proof", repeated)
	}
}

package bitcoin

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/lab/regtest"
)

// blind restarts a signer on an index that has lost its addresses, and passes every check of its files.
func (w *world) blind(signer int) {
	const spaceScript = 11
	w.must(w.Signers[signer].Kill())
	dirs, _ := filepath.Glob(w.File(signer, "data/.bitcoin-*"))
	db, err := pebble.Open(dirs[0], nil)
	w.must(err)
	w.must(db.DeleteRange([]byte{spaceScript}, []byte{spaceScript + 1}, pebble.Sync))
	w.must(db.Close())
	w.must(w.Signers[signer].Restart())
	w.must(w.AwaitSigning(w.ctx, signer))
}

func TestAnIndexThatMissesADepositIsDerivedAgain(t *testing.T) {
	w := start(t)
	w.pay("a")
	w.blind(0)
	w.deposit(wire.NewTxOut(coin, w.Script(0, 7)))
	w.must(regtest.Await(w.ctx, func() error {
		if log, _ := os.ReadFile(w.File(0, "log")); !bytes.Contains(log, []byte("read the chain differently")) {
			return errors.New("the signer has not noticed")
		}
		return nil
	}))
	w.run("health", "--wait")
	w.leaveFive()
	w.pay("b")
}

func TestHealthFailsOnceTheGroupHasMissedADeposit(t *testing.T) {
	w := start(t)
	w.pay("a")
	w.leaveFive()
	for _, signer := range []int{0, 3, 4} {
		w.blind(signer)
	}
	w.deposit(wire.NewTxOut(coin, w.Script(0, 7)))
	w.awaitStall(5, "misread", "counted 0 deposits", "finds 1")
}

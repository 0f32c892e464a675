package bitcoin

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/identity/charter"
	"quorate/internal/lab/regtest"
)

// startUnfunded goes on with a group that has no coin.
func startUnfunded(t *testing.T) *world {
	w := start(t)
	w.stop()
	w.Group = w.found(regtest.Options{Name: "new", Nodes: w.Nodes})
	return w
}

// replaceCharter stops the signers, and gives them another charter on the same keys. It sets the earlier one and their data aside.
func (w *world) replaceCharter() {
	w.stop()
	draft := *w.Charter
	draft.Policy.Addresses++
	second, err := charter.New(draft)
	w.must(err)
	w.must(os.Rename(w.File(0, "../charter.toml"), w.File(0, "../earlier.toml")))
	w.must(second.Save(w.File(0, "../charter.toml")))
	for i := range w.Signers {
		w.must(os.Rename(w.File(i, "data"), w.File(i, "earlier-data")))
	}
}

// unmark leaves no mark of the holder, as release 0.5.0 didn't.
func (w *world) unmark() {
	marks, _ := filepath.Glob(w.File(0, "*HOLDER-*"))
	amongData, _ := filepath.Glob(w.File(0, "earlier-data/HOLDER-*"))
	for _, path := range append(marks, amongData...) {
		w.must(os.Remove(path))
	}
}

// Deposit addresses follow from the charter, so a second one on the same keys would see no payment to the first one's.
// It is refused even if the first has no coin, since one may come later.
func TestInitRefusesASecondCharterOnTheSameKeys(t *testing.T) {
	w := startUnfunded(t)
	w.replaceCharter()
	plain := []string{"init", "--config", w.File(0, "signer.toml")}
	for range 2 { // a refusal leaves the mark as it was
		w.must(os.RemoveAll(w.File(0, "data")))
		w.refuses("needs new keys", plain...)
		w.refuses("needs new keys", append(plain, "--other-group-ended")...)
		w.refuses("needs new keys", append(plain, "--earlier-data", w.File(0, "earlier-data"), "--other-group-ended")...)
	}
}

func TestAPlainInitNoticesAGroupOfRelease050(t *testing.T) { startOld(t).wantNoticedWithoutMarks() }

func TestAPlainInitNoticesAGroupWhoseMarksAreLost(t *testing.T) { start(t).wantNoticedWithoutMarks() }

func (w *world) wantNoticedWithoutMarks() {
	w.replaceCharter()
	w.unmark()
	plain := []string{"init", "--config", w.File(0, "signer.toml")}
	w.refuses("another charter has used", plain...)

	w.must(os.RemoveAll(filepath.Join(w.Dir, ".cache")))
	w.must(os.Rename(w.File(0, "earlier-data"), w.File(0, "data")))
	w.must(os.RemoveAll(w.File(0, "data/main")))
	w.refuses("another charter has used", plain...)

	w.must(os.RemoveAll(w.File(0, "data")))
	w.run(plain...)
}

func TestNoSuccessorGoesOnThatStartsAfterItsFunds(t *testing.T) {
	w := start(t)
	old := w.Group
	w.kill()
	w.run(w.salvaging()...)
	w.check()
	successor := w.succeed("successor")
	w.must(w.List(old))
	founded := w.File(0, "../charter.toml")
	w.Group = old
	w.moveTo(successor)
	w.Group = successor
	w.stop()
	w.Group = old
	w.deposit(wire.NewTxOut(coin, w.Script(0, 0)))

	draft, tip := *successor.Charter, w.tip()
	var err error
	draft.Chain, err = charter.ParseChain(fmt.Sprintf("%d:%s", tip.Height, tip.Hash), depth)
	w.must(err)
	later, err := charter.New(draft)
	w.must(err)
	w.must(os.Remove(founded))
	w.must(later.Save(founded))
	w.refuses("found its successor with new keys", "succession", "move", "--config", w.File(0, "signer.toml"), "--fee-rate", "1", founded, "rest")
}

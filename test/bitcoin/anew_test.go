package bitcoin

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/knownbug"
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

// anew returns the arguments of signer 0's founding anew, with other values for some flags.
func (w *world) anew(flagsAndValues ...string) []string {
	args := []string{
		"init", "--config", w.File(0, "signer.toml"), "--other-group-ended",
		"--earlier-charter", w.File(0, "../earlier.toml"), "--earlier-data", w.File(0, "earlier-data"),
	}
	for pair := range slices.Chunk(flagsAndValues, 2) {
		args[slices.Index(args, pair[0])+1] = pair[1]
	}
	return args
}

// unmark leaves no mark of the holder, as release 0.5.0 didn't.
func (w *world) unmark() {
	marks, _ := filepath.Glob(w.File(0, "*HOLDER-*"))
	amongData, _ := filepath.Glob(w.File(0, "earlier-data/HOLDER-*"))
	for _, path := range append(marks, amongData...) {
		w.must(os.Remove(path))
	}
}

const stranded = "satoshis at its deposit addresses"

func TestInitRefusesASecondCharterOnTheSameKeys(t *testing.T) {
	w := startUnfunded(t)
	w.deposit(wire.NewTxOut(coin, w.Script(0, 0)))
	_, err := w.chain.Pay(w.ctx, wire.NewTxOut(coin, w.Script(0, 0)))
	w.must(err)
	w.replaceCharter()
	for range 2 { // a refusal leaves the mark as it was
		w.must(os.RemoveAll(w.File(0, "data")))
		w.refuses("needs new keys", "init", "--config", w.File(0, "signer.toml"))
	}
	w.run(w.anew()...)
	w.must(os.RemoveAll(w.File(0, "data")))
	w.run(w.anew()...)
	w.must(os.RemoveAll(w.File(0, "data")))
	w.run("init", "--config", w.File(0, "signer.toml"))
}

func TestInitLeavesNoDepositOfTheReplacedCharterBehind(t *testing.T) {
	w := start(t)
	w.replaceCharter()
	for range 2 {
		w.must(os.RemoveAll(w.File(0, "data")))
		w.refuses(stranded, w.anew()...)
		w.refuses("needs new keys", "init", "--config", w.File(0, "signer.toml")) // a refusal leaves the mark as it was
	}
}

func TestInitLeavesNoDepositOfAFurtherTreasuryBehind(t *testing.T) {
	w := startUnfunded(t)
	w.deposit(wire.NewTxOut(coin, w.Script(1, 9000))) // which no vote has created yet
	w.replaceCharter()
	w.refuses(stranded, w.anew()...)
}

func TestInitLeavesNoDepositAtAHighIndexBehind(t *testing.T) {
	w := startUnfunded(t)
	w.watch(0, 150_000)
	w.enact(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, slices.Repeat([]*charter.Policy{&w.Charter.Policy}, 25))})
	w.deposit(wire.NewTxOut(coin, w.Script(0, 150_000)), wire.NewTxOut(2*coin, w.Script(25, 100)))
	w.must(w.AwaitBalance(w.ctx, coin))
	w.awaitLevel()
	w.replaceCharter()
	w.refuses(fmt.Sprint(3*coin, " ", stranded), w.anew()...)
}

func TestInitLeavesNoUnconfirmedDepositBehind(t *testing.T) {
	w := startUnfunded(t)
	w.replaceCharter()
	_, err := w.chain.Pay(w.ctx, wire.NewTxOut(coin, w.Script(0, 7)))
	w.must(err)
	w.refuses(stranded, w.anew()...)
	w.mine(depth - 1)
	w.refuses(stranded, w.anew()...)
}

func TestAFoundingAnewTakesTheEarlierGroupsOwnFolder(t *testing.T) {
	w := start(t)
	w.stop()
	anothers := w.File(0, "data")
	w.Group = w.found(regtest.Options{Name: "new", Nodes: w.Nodes})
	w.replaceCharter()
	w.must(os.CopyFS(w.File(0, "copy"), os.DirFS(w.File(0, "earlier-data"))))
	w.refuses("its data folder with --earlier-data", "init", "--config", w.File(0, "signer.toml"), "--other-group-ended", "--earlier-charter", w.File(0, "../earlier.toml"))
	for _, folder := range []string{anothers, w.File(0, "copy"), w.File(0, "absent"), t.TempDir()} {
		w.refuses("--earlier-data doesn't show", w.anew("--earlier-data", folder)...)
	}
	draft := *w.Charter
	draft.Policy.Addresses += 2
	unused, err := charter.New(draft)
	w.must(err)
	w.must(unused.Save(w.File(0, "unused.toml")))
	w.refuses("last used with the charter", w.anew("--earlier-charter", w.File(0, "unused.toml"))...)
}

func TestAFoundingAnewStartsAtNoLaterBlock(t *testing.T) {
	w := startUnfunded(t)
	w.deposit(wire.NewTxOut(coin, w.Script(0, 0)))
	w.replaceCharter()
	draft, tip := *w.Charter, w.tip()
	var err error
	draft.Chain, err = charter.ParseChain(fmt.Sprintf("%d:%s", tip.Height, tip.Hash), depth)
	w.must(err)
	later, err := charter.New(draft)
	w.must(err)
	w.must(os.Remove(w.File(0, "../charter.toml")))
	w.must(later.Save(w.File(0, "../charter.toml")))
	w.refuses("starts at a later block", w.anew()...)
}

func TestInitLeavesNoDepositBehindWithoutAHoldersMark(t *testing.T) {
	w := start(t)
	funded := w.File(0, "../earlier.toml")
	w.replaceCharter()
	w.unmark()
	w.refuses("Give its charter with --earlier-charter", "init", "--config", w.File(0, "signer.toml"), "--other-group-ended")
	w.refuses("is not an earlier charter", w.anew("--earlier-charter", w.File(0, "../charter.toml"))...)
	w.refuses(stranded, w.anew()...)

	w.Group = w.found(regtest.Options{Name: "new", Nodes: w.Nodes})
	w.deposit(wire.NewTxOut(coin, w.Script(0, 0)))
	w.replaceCharter()
	w.unmark()
	w.refuses("is not an earlier charter", w.anew("--earlier-charter", funded)...)
	w.run(w.anew()...)
}

func TestAPlainInitNoticesAGroupOfRelease050(t *testing.T) { startOld(t).wantNoticedWithoutMarks() }

func TestAPlainInitNoticesAGroupWhoseMarksAreLost(t *testing.T) { start(t).wantNoticedWithoutMarks() }

func (w *world) wantNoticedWithoutMarks() {
	w.replaceCharter()
	w.unmark()
	w.refuses(stranded, w.anew()...)
	searches, _ := filepath.Glob(filepath.Join(w.Dir, ".cache/quorate/*-search"))
	w.must(os.RemoveAll(searches[0]))
	plain := []string{"init", "--config", w.File(0, "signer.toml")}
	w.refuses("another charter has used", plain...)

	w.must(os.RemoveAll(filepath.Join(w.Dir, ".cache")))
	w.must(os.Rename(w.File(0, "earlier-data"), w.File(0, "data")))
	w.must(os.RemoveAll(w.File(0, "data/main")))
	w.refuses("another charter has used", plain...)

	w.must(os.RemoveAll(w.File(0, "data")))
	w.run(plain...)
}

func TestADepositToTheEarlierCharterCountsAfterAFoundingAnew(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the balance lacks the late deposit")
	w := startOn(t, [7]int{})
	w.stop()
	w.Group = w.found(regtest.Options{Name: "new"})
	late := wire.NewTxOut(coin, w.Script(0, 7))
	w.replaceCharter()
	for i, signer := range w.Signers {
		w.run(w.anew("--config", w.File(i, "signer.toml"), "--earlier-data", w.File(i, "earlier-data"))...)
		w.must(signer.Restart())
	}
	w.Client.Close()
	var err error
	w.Client, err = client.Open(filepath.Join(w.Dir, directory.FileName), w.Group.Name, w.Requester)
	w.must(err)
	w.deposit(late, wire.NewTxOut(coin, w.Script(0, 0)))
	w.must(regtest.Await(w.ctx, func() error { return w.has(func(b client.Balance) bool { return b.Balance > 0 }) }))
	if err := w.has(func(b client.Balance) bool { return b.Balance == 2*coin }); err != nil {
		t.Errorf("the balance lacks the late deposit: %v", err)
	}
}

func TestInitLeavesNoDepositFarPastEveryVoteBehind(t *testing.T) {
	knownbug.Expect(t, "gave <nil>, without")
	w := startUnfunded(t)
	w.deposit(wire.NewTxOut(coin, w.Script(0, 500_000)))
	w.replaceCharter()
	w.refuses(stranded, w.anew()...)
}

func TestNoSuccessorGoesOnThatStartsAfterItsFunds(t *testing.T) {
	w := start(t)
	old := w.Group
	w.kill()
	w.run(w.salvaging()...)
	w.check()
	successor := w.succeed("successor")
	w.must(w.List(old))
	w.stop()
	founded := w.File(0, "../charter.toml")
	w.Group = old
	w.moveTo(successor)
	w.deposit(wire.NewTxOut(coin, w.Script(0, 0)))

	draft, tip := *successor.Charter, w.tip()
	var err error
	draft.Chain, err = charter.ParseChain(fmt.Sprintf("%d:%s", tip.Height, tip.Hash), depth)
	w.must(err)
	later, err := charter.New(draft)
	w.must(err)
	w.must(os.Remove(founded))
	w.must(later.Save(founded))
	w.refuses("with an earlier --start-block", "succession", "move", "--config", w.File(0, "signer.toml"), "--fee-rate", "1", founded, "rest")
}

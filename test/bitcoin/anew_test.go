package bitcoin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/knownbug"
	"quorate/internal/lab/regtest"
	"quorate/test/rig"
)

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
	t.Parallel()
	w := startEmpty(t, regtest.QuickRelay, regtest.Options{Name: "main"})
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

// startAnew has release 0.6.0 found a group anew on used keys, which this release then runs. A customer pays the earlier
// charter's address 7, and another the present charter's.
func startAnew(t *testing.T) (*world, *wire.MsgTx) {
	link, older := filepath.Join(t.TempDir(), "quorate"), rig.V060.Program(t)
	require.NoError(t, os.Symlink(older, link))
	w := startEmpty(t, regtest.QuickRelay, regtest.Options{Name: "main", Program: link, PlanVersion: 6})
	late := wire.NewTxOut(coin, w.Script(0, 7))
	w.replaceCharter()
	for i := range w.Signers {
		w.run("init", "--config", w.File(i, "signer.toml"), "--other-group-ended",
			"--earlier-charter", w.File(0, "../earlier.toml"), "--earlier-data", w.File(i, "earlier-data"))
	}
	w.must(os.Remove(link))
	w.must(os.Symlink(rig.Present.Program(t), link))
	for _, signer := range w.Signers {
		w.must(signer.Restart())
	}
	w.Client.Close()
	var err error
	w.Client, err = client.Open(filepath.Join(w.Dir, directory.FileName), w.Group.Name, w.Requester)
	w.must(err)
	w.Charter = w.Client.Charter()
	deposit, err := w.chain.Pay(w.ctx, late, wire.NewTxOut(coin, w.Script(0, 7)))
	w.must(err)
	w.mine(depth)
	w.must(regtest.Await(w.ctx, func() error { return w.has(func(b client.Balance) bool { return b.Balance > 0 }) }))
	return w, deposit
}

func TestADepositToTheEarlierCharterCountsAfterAFoundingAnew(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the earlier charter's deposit is missing")
	w, _ := startAnew(t)
	w.pay("after") // so the whole block has been applied
	if listed := w.as(0, "deposits", "--json"); strings.Count(listed, `"txid"`) != 2 {
		t.Errorf("the earlier charter's deposit is missing:\n%s", listed)
	}
}

// These are the steps in docs/upgrading.md.
func TestADepositToTheEarlierCharterIsRecoveredByTheManualsSteps(t *testing.T) {
	t.Parallel()
	w, deposit := startAnew(t)
	w.pay("before") // from an address that the earlier charter lacks, with change to the one that both have
	list := []string{"ledger", "stranded", "--node", w.File(0, "signer.toml")}
	w.refuses("is the present charter", append(list, "charter.toml")...)
	stranded, err := w.Run(w.ctx, append(list, "earlier.toml")...)
	require.ErrorContains(t, err, fmt.Sprint(coin, " satoshis in 1 coins were never credited"))
	require.Regexp(t, deposit.TxID()+`:0, to \w+, at address 7 of treasury 0`, stranded)
	_, err = w.Run(w.ctx, append(list, "earlier.toml", "--treasury", "main.25")...)
	require.ErrorContains(t, err, "Searched treasuries 0 to 45")

	second := w.rotate(w.Charter.Wallet(), 0, 1, 2, 3, 4, 5, 6)
	w.deposit(coinIn(second, 0, 1))
	w.awaitDeposits(2)
	w.vote("wallet", "close", "0", "--write-off", fmt.Sprint(coin))
	for !strings.Contains(w.as(0, "members", "show", "--save"), "The last change closed wallet 0") {
		w.mine(1) // it waits for any transaction that spends from there
	}
	w.must(w.AwaitSigning(w.ctx, 0, 1, 2, 3, 4, 5, 6))

	o := w.outsider("earlier.toml")
	o.payee = coinIn(second, 0, 7).PkScript
	recovery := o.take(deposit, 0, 7)
	w.mine(depth)
	w.must(regtest.Await(w.ctx, func() error {
		for line := range strings.Lines(w.as(0, "deposits", "--json")) {
			if strings.Contains(line, recovery.TxID()) && strings.Contains(line, `"origin":"outside"`) {
				return nil
			}
		}
		return errors.New("the customer is not credited")
	}))
	w.leaveFive()
	w.pay("after")
	w.must(w.miner.CheckPaidOnce(w.ctx, w.reach("before", client.Confirmed)))
	w.as(0, "audit")
	require.NotContains(t, w.run(append(list, "earlier.toml")...), "satoshis")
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

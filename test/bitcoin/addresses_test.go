package bitcoin

import (
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/identity/charter"
)

func (w *world) enact(change charter.Change) {
	w.Helper()
	for _, operator := range w.Keys[:5] {
		approval, err := w.Charter.Founding().Approve(operator.Identity, change, time.Now().Add(time.Hour))
		w.must(err)
		w.must(w.Client.Approve(w.ctx, approval))
	}
}

// watch widens the addresses of treasury 0, whose rules have a version.
func (w *world) watch(version uint64, addresses uint32) {
	w.Helper()
	policy := w.Charter.Policy
	policy.Addresses = addresses
	w.enact(charter.Change{Action: charter.SetPolicy, Version: version, Policy: &policy})
}

func TestEarlyPaymentsCountOnceAndAWipedSignerAgrees(t *testing.T) {
	w := start(t)
	stuck := w.chain.Nodes[2]
	w.must(w.chain.Isolate(w.ctx, stuck)) // so its signers hear of each range before the blocks that came first
	w.deposit(wire.NewTxOut(coin, w.Script(0, 150)), wire.NewTxOut(2*coin, w.Script(0, 250)))
	w.watch(0, 200)
	w.must(w.AwaitBalance(w.ctx, 11*coin))
	w.deposit(wire.NewTxOut(4*coin, w.Script(0, 150)))
	w.must(w.AwaitBalance(w.ctx, 15*coin))
	w.watch(1, 300)
	w.must(w.AwaitBalance(w.ctx, 17*coin))
	w.must(w.chain.Join(w.ctx, stuck))

	w.wipe(4)
	w.leaveFive()
	w.must(w.AwaitBalance(w.ctx, 17*coin))
	w.pay("a")
	w.as(4, "audit")
}

func TestANewTreasuryPaysFromADepositThatCameBeforeIt(t *testing.T) {
	w := start(t)
	w.deposit(wire.NewTxOut(coin, w.Script(1, 5)))
	w.enact(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, []*charter.Policy{&w.Charter.Policy})})
	second := *w.Group
	second.Client, w.Group = w.Client.Treasury(1), &second
	w.must(w.AwaitBalance(w.ctx, coin))
	w.pay("a")
	if report := w.as(3, "audit", "--treasury", "main.1"); !strings.Contains(report, "15 confirmed") {
		t.Error(report)
	}
}

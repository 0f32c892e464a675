package bitcoin

import (
	"testing"

	"errors"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/regtest"
)

const roundsForASum = 16

func TestSweepsDontGoRoundACircle(t *testing.T) {
	t.Parallel()
	w := startOn(t, [7]int{})
	dear := w.Charter.Policy // so that the least number of rounds costs all that a vote allows
	dear.MinFeeRate = 50
	w.enact(charter.Change{Action: charter.SetPolicy, Policy: &dear, Informed: true})
	w.enact(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, []*charter.Policy{&dear})})
	for n, script := range [][]byte{w.Script(1, 0), w.Script(0, 5)} {
		w.enact(charter.Change{Action: charter.Retire, Treasury: uint32(n), Version: uint64(1 - n), Successor: bitcoin.FormatAddress(bitcoin.Regtest, script)})
	}
	w.must(regtest.Await(w.ctx, func() error {
		if b, err := w.Client.Balance(w.ctx); err != nil || int64(b.Height) <= w.tip().Height-depth { // or a busy machine's signers fall ever further behind
			return errors.Join(err, errors.New("the group has yet to read the last blocks"))
		}
		w.mine(depth)
		rules, err := w.Client.Rules(w.ctx)
		if err == nil && !rules.Circular {
			err = errors.New("the funds still go round")
		}
		return err
	}))
	w.mine(depth)
	sweeps := 0
	for _, block := range w.blocks() {
		for _, tx := range block.Transactions {
			if ledger.HopsOf(tx.TxIn[0].Sequence) > 0 {
				sweeps++
			}
		}
	}
	if b, err := w.Client.Balance(w.ctx); err != nil || sweeps != 2*roundsForASum || b.InFlight > 0 || b.Balance < 10*coin*99/100 {
		t.Errorf("after %d sweeps, the balance is %+v (%v)", sweeps, b, err)
	}
	w.as(0, "audit", "--treasury", "main.all")
}

package treasury_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
)

// A town closes and is swept while its votes and trade go on. It has enough treasuries for the newest to follow
// each vote only when something else wakes it.
func TestATownHandsOverWhateverGoesOn(t *testing.T) {
	for seed := range uint64(max(*seeds/50, 1)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := &town{
				World: emptyWorld(), twin: emptyWorld(), t: t, rng: rand.New(rand.NewPCG(seed, 1)),
				coins: map[bitcoin.Outpoint]ownedCoin{}, known: map[request.Ref]request.Record{}, paid: map[uint64]bitcoin.TxID{},
			}
			var first []byte
			for w.Planned = w.checkTemplate; w.Epoch < 450 || w.GroupRules().Successor == ""; w.step() {
				w.governTheEnd()
				if w.trade(); first == nil && w.Closed() {
					first, _, _ = exportGroup(w.twin)
				}
			}
			w.wrapUp()
			if last, _, _ := exportGroup(w.World); first != nil && !bytes.Equal(first, last) || w.swept == 0 {
				t.Fatalf("a handover that was called final has changed, or none of %d sweeps was made", w.swept)
			}
			w.sendAllAgain(succeedGroup(t, w.World, 4))
		})
	}
}

func (w *town) governTheEnd() {
	switch {
	case w.Epoch < 300 || w.oneIn(2):
		w.govern()
	case w.Treasuries() < 600:
		w.Carry(w.Creation(600, w.policy()))
	case w.Epoch > 350 && !w.Closed():
		w.Carry(closeGroup)
	case w.Closed():
		w.Carry(sweepGroup(heir))
	}
}

// sendAllAgain checks that a successor answers every id as the town does, and pays none.
func (w *town) sendAllAgain(next *treasurytest.World) {
	paid := noteOutputs(next)
	for n := range next.Treasuries() {
		next.DepositTo(n, 1e9)
	}
	next.Settle(10)
	another := keysOf("another")[0].Key
	for n := range w.Requests() {
		was := must(w.Request(n + 1))
		next.Send(request.Withdrawal{Treasury: was.Treasury(), ID: was.ID, Script: was.Script, Amount: was.Amount})
		is := next.Step().Answers[0][0]
		if must(next.Account(was.Treasury())).Policy().Requesters[0].Key.Equal(another) { // a removed key stays removed
			is.Record, is.Retry = must(next.Lookup(was.Requester, was.ID)), code(is) == request.CodeKeyNotListed
		}
		if !is.Retry || is.Number != was.Number || is.Status != was.Status || is.TxID != was.TxID {
			w.t.Fatalf("the successor answers %+v for %+v", is, was)
		}
	}
	if o := next.Overview(); paid[string(treasurytest.Payee)] != 0 || o.Held != w.Overview().Held {
		w.t.Errorf("the successor shows %+v", o)
	}
}

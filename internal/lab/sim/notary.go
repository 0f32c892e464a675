package sim

import (
	"time"

	"quorate/internal/core/notary"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
)

// notarized is a fact that an honest signer's notary would have signed.
type notarized struct {
	chain receipt.Chain
	leaf  receipt.Hash
}

// askNotary reads the newest requests as a signer's notary does when a peer asks. That takes no round and no
// barrier, so it meets signers that are behind, recovering or cut off. The notary's goroutines don't run here.
func (w *world) askNotary(n *node) {
	n.call(func(p *process, now time.Time) {
		t := p.replica.OrderedState(now)
		if t == nil || n.liar != nil || n.diverged {
			return
		}
		for back := range min(t.Requests()+1, 16) {
			record, err := t.Request(t.Requests() + 1 - back)
			if err != nil {
				_ = p.replica.ReadFailed(err) // it is for the client
				return
			}
			fact := record.Fact()
			if notary.Vouches(receipt.Outcomes, &record) {
				w.notarize(receipt.Outcomes, &fact)
			}
			if notary.Vouches(receipt.Confirmations, &record) {
				w.count("notary: confirmation signed")
				if w.notarize(receipt.Confirmations, &fact); !w.ledger.confirmed[record.TxID] {
					w.fail("notary: %v signs that %s is confirmed, which is not so", n, record.ID)
				}
			}
		}
	})
}

func (w *world) notarize(chain receipt.Chain, fact *receipt.Fact) {
	if w.notarized == nil {
		w.notarized = map[notarized]bool{}
	}
	w.notarized[notarized{chain, fact.Leaf(chain)}] = true
}

// auditNotaries checks that every fact which was signed on demand is one of the group's final list.
func (w *world) auditNotaries() {
	for _, record := range w.succession.handed {
		fact := record.Fact()
		for _, chain := range []receipt.Chain{receipt.Outcomes, receipt.Confirmations} {
			delete(w.notarized, notarized{chain, fact.Leaf(chain)})
		}
		if fact.Refusal = ""; record.Refusal == request.CodeCancelled { // it was admitted first
			delete(w.notarized, notarized{receipt.Outcomes, fact.Leaf(receipt.Outcomes)})
		}
		if fact.Pending = true; w.hasControls() && record.Amount > w.group.Charter.Policy.ReviewAbove {
			delete(w.notarized, notarized{receipt.Outcomes, fact.Leaf(receipt.Outcomes)})
		}
	}
	if len(w.notarized) > 0 {
		w.fail("notary: %d facts were signed on demand that did not stay true", len(w.notarized))
	}
}

package sim

import (
	"time"

	"quorate/internal/core/notary"
	"quorate/internal/core/plan"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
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
	var records []request.Record
	newest := func(v *plan.View) error {
		for back := range min(v.Requests()+1, 16) {
			record, err := v.Request(v.Requests() + 1 - back)
			if err != nil {
				return err
			}
			records = append(records, record)
		}
		return nil
	}
	n.call(func(p *process, now time.Time) {
		if n.liar != nil || n.diverged {
			return
		}
		p.replica.ReadOrdered(now, newest, func(_ time.Time, err error) {
			if err != nil {
				_ = p.replica.ReadFailed(err) // it is for the client
			}
			if err != replica.ErrUnordered && !n.diverged {
				w.vouchFor(n, records)
			}
		})
	})
}

func (w *world) vouchFor(n *node, records []request.Record) {
	for _, record := range records {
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

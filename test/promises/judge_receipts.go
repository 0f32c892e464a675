package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"sort"
)

// A receiptLog is what the judge keeps of receipts and of the stream of confirmations.
type receiptLog struct {
	verifier
	stretches                                    []stretch // of the ledger, that the stream claims to have sent in full
	count, bound, batches, fresh, announced, old int
}

type stretch struct{ after, upTo uint64 }

// addReceipts checks all of an answer's receipts, and that it has those that are owed.
func (j *judge) addReceipts(e *entry) {
	proved := map[string]bool{}
	for _, p := range e.Receipts {
		j.receipts.count++
		if err := j.addReceipt(e, p, proved); err != nil {
			j.violate(badReceipt, "%s at signer %d, %v: %v", e.Kind, e.Signer, e.Return, err)
		}
	}
	for _, res := range e.Results {
		st := parseStatus(res.Status)
		// Only an answer that was held may have one of the two statuses that no receipt proves.
		fresh := e.Kind == kindSubmit && st > unknown && !res.Retry && res.code() != "conflict" && (!e.Wait || st != committed && st != submitted)
		if fresh {
			j.receipts.fresh++
		}
		old := e.Owed && st >= confirmed
		if old {
			j.receipts.old++
		}
		if (fresh || old || e.Kind == kindConfirmations) && !proved[res.ID] {
			j.violate(noReceipt, "%s is %v, to a call begun at %v, at %v", res.ID, st, e.Call, sight(e, e.Return))
		}
	}
}

func (j *judge) addReceipt(e *entry, p proof, proved map[string]bool) error {
	var facts []fact
	var numbers []int
	for _, i := range p.Results {
		if i < 0 || i >= len(e.Results) {
			return fmt.Errorf("the answer has no result %d", i)
		}
		res := e.Results[i]
		n, ours := j.Tag.number(res.ID)
		if !ours || n >= maxRequests {
			return fmt.Errorf("%q was never sent", res.ID)
		}
		facts, numbers = append(facts, fact{res, j.Tag.script(item{n, j.formOf(n, res)})}), append(numbers, n)
	}
	r, err := j.receipts.verify(p.Receipt, facts)
	if err != nil {
		return err
	}
	if p.Batch != nil {
		signature, err := hex.DecodeString(e.Signature)
		if err := errors.Join(err, r.checkBatch(p.Batch, signature, facts)); err != nil {
			return err
		}
		j.receipts.batches++
	}
	if r.Format == bound {
		j.receipts.bound++
	} else if e.Call >= j.currentFrom {
		return errors.New("it names no charter")
	}
	for _, n := range numbers {
		proved[j.Tag.id(n)] = true
		if r.Chain == confirmations && r.Height > 0 {
			j.request(n).provedAt = r.Height
		}
	}
	return nil
}

// addConfirmations takes one line of the stream. One reader makes them, so they come in order.
func (j *judge) addConfirmations(e *entry) {
	for _, res := range e.Results {
		r, st := j.observe(e, res)
		if r == nil {
			continue
		}
		if st != confirmed || r.provedAt != 0 && r.provedAt <= e.After {
			j.violate(wrongConfirmations, "%s is %v at position %d, after position %d, at %v", res.ID, st, r.provedAt, e.After, sight(e, e.Return))
		}
		r.announced = true
		j.receipts.announced++
	}
	if e.Cursor > e.After {
		j.receipts.stretches = append(j.receipts.stretches, stretch{e.After, e.Cursor})
	}
}

// checkAnnounced compares a request's streamed and proved confirmation with the ledger.
func (j *judge) checkAnnounced(n int, r *request) {
	if r.provedAt != 0 && r.provedAt != r.paidAt {
		j.violate(badReceipt, "%s has a receipt for position %d, and the ledger has it at %d", j.Tag.id(n), r.provedAt, r.paidAt)
	}
	all := j.receipts.stretches
	i := sort.Search(len(all), func(i int) bool { return all[i].upTo >= r.paidAt })
	if !r.announced && i < len(all) && all[i].after < r.paidAt {
		j.violate(wrongConfirmations, "the stream went from position %d to %d without %s, paid at %d", all[i].after, all[i].upTo, j.Tag.id(n), r.paidAt)
	}
}

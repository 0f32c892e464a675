package salvage

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// maxTries bounds the search for one transaction's ids. A tag has 32 bits, so a wrong list fits one of
// these by a chance of one in a million, and counts only if the right one is not among them.
const maxTries = 4096

// candidate is a sent request for which the signer has no payment.
type candidate struct {
	request.Record
	told  Receipt
	taken bool
}

// candidates are in the records' order, which is most likely that of the outputs.
type candidates map[slot][]*candidate

// slot is a payment, and the transaction that the records give it, if any.
type slot struct {
	content
	txid bitcoin.TxID
}

// proveShared adds to proofs the ids of each forgotten transaction that pays several, if just one list of
// sent requests is found to have its tag.
func (rs Records) proveShared(disk treasury.Remains, paid *Payments, proofs map[name]Receipt) error {
	shared := slices.DeleteFunc(slices.Clone(paid.order), func(id bitcoin.TxID) bool { return paid.tags[id] == 0 || len(paid.payees(id)) < 2 })
	if len(shared) == 0 {
		return nil
	}
	open, known, err := rs.candidates(disk, paid, proofs)
	if err != nil {
		return err
	}
	for _, id := range shared {
		if known[id] {
			continue
		}
		for vout, c := range open.search(disk, id, paid.payees(id), paid.tags[id]) {
			proofs[name{c.Requester, c.ID}] = Receipt{id, new(uint32(vout))}
			key := slot{contentOf(&c.Record), c.told.TxID}
			i := slices.Index(open[key], c)
			open[key] = slices.Delete(open[key], i, i+1)
		}
	}
	return nil
}

// candidates also returns the transactions that the signer knows.
func (rs Records) candidates(disk treasury.Remains, paid *Payments, proofs map[name]Receipt) (candidates, map[bitcoin.TxID]bool, error) {
	open, known, seen := candidates{}, map[bitcoin.TxID]bool{}, map[name]bool{}
	for _, w := range rs.Sent {
		r, err := w.record(disk)
		if err == nil {
			r.Number, err = disk.Number(&r)
		}
		if err == nil && r.Number != 0 {
			r, err = outcome(disk, paid, r.Number)
		}
		id := name{w.Requester, w.ID}
		switch _, proven := proofs[id]; {
		case err != nil:
			return nil, nil, err
		case r.Status == request.Confirmed:
			known[r.TxID] = true
		case r.Status == request.Received && !proven && !seen[id]:
			c := &candidate{Record: r}
			if paid.holds(w.TxID) {
				c.told = w.Receipt
			}
			key := slot{contentOf(&r), c.told.TxID}
			open[key], seen[id] = append(open[key], c), true
		}
	}
	return open, known, nil
}

// search returns a request for each output, or nil unless it finds exactly one such list with the tag.
func (open candidates) search(disk treasury.Remains, id bitcoin.TxID, outputs []output, tag uint32) []*candidate {
	var found [][]*candidate
	list, records := make([]*candidate, len(outputs)), make([]request.Record, len(outputs))
	tries := maxTries + len(outputs)
	var fill func(vout int)
	fill = func(vout int) {
		if tries--; vout == len(outputs) {
			if disk.Tag(records...) == tag {
				found = append(found, slices.Clone(list))
			}
			return
		}
		for _, txid := range []bitcoin.TxID{id, {}} {
			for _, c := range open[slot{outputs[vout].content, txid}] {
				if tries <= 0 {
					return
				}
				if !c.taken && c.told.fits(id, uint32(vout)) {
					list[vout], records[vout], c.taken = c, c.Record, true
					fill(vout + 1)
					c.taken = false
				}
			}
		}
	}
	if fill(0); len(found) != 1 {
		return nil
	}
	return found[0]
}

// payees returns a transaction's outputs before its change.
func (p *Payments) payees(id bitcoin.TxID) []output {
	outputs := p.outputs[id]
	for len(outputs) > 0 && outputs[len(outputs)-1].script == p.own {
		outputs = outputs[:len(outputs)-1]
	}
	return outputs
}

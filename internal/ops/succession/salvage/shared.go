package salvage

import (
	"iter"
	"slices"
	"sort"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/ops/succession"
)

// maxTries bounds each of the two searches for one transaction's ids among a requester's. A tag has 32 bits, so a wrong
// list fits one of these by a chance of two in a million, and counts only if the right one is not among them.
const maxTries = 4096

// candidate is a sent request for which the signer has no payment.
type candidate struct {
	request.Record
	told  Receipt
	place int // among all the candidates
	taken bool
}

// candidates are one requester's, since a transaction has no other's. They are in the records' order, which is most
// likely that of the outputs. Those that are called unpaid come last.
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
	open, err := rs.candidates(disk, paid, proofs)
	if err != nil || len(open) == 0 {
		return err
	}
	known := map[bitcoin.TxID]bool{} // whether or not the records have their ids
	for number := uint64(1); number <= disk.Requests(); number++ {
		r, err := disk.Request(number)
		if err != nil {
			return err
		}
		known[r.TxID] = true
	}
	for _, id := range shared {
		if known[id] {
			continue
		}
		for vout, c := range search(open, disk, id, paid.payees(id), paid.tags[id]) {
			proofs[name{c.Requester, c.ID}] = Receipt{id, new(uint32(vout))}
			own, key := open[c.Requester], slot{succession.ContentOf(&c.Record), c.told.TxID}
			i := slices.Index(own[key], c)
			own[key] = slices.Delete(own[key], i, i+1)
		}
	}
	return nil
}

// candidates returns each requester's.
func (rs Records) candidates(disk treasury.Remains, paid *Payments, proofs map[name]Receipt) (map[string]candidates, error) {
	open, seen := map[string]candidates{}, map[name]bool{}
	unpaid := rs.unpaid()
	var likely, unlikely []*Sent
	for i := range rs.Sent {
		if w := &rs.Sent[i]; unpaid[name{w.Requester, w.ID}] {
			unlikely = append(unlikely, w)
		} else {
			likely = append(likely, w)
		}
	}
	for place, w := range append(likely, unlikely...) {
		r := w.record()
		number, err := disk.Number(&r)
		if err == nil && number != 0 {
			r, err = outcome(disk, paid, number)
		}
		id := name{w.Requester, w.ID}
		switch _, proven := proofs[id]; {
		case err != nil:
			return nil, err
		case r.Status == request.Received && !proven && !seen[id]:
			c := &candidate{Record: r, place: place}
			if paid.holds(w.TxID) {
				c.told = w.Receipt
			}
			key := slot{succession.ContentOf(&r), c.told.TxID}
			if open[r.Requester] == nil {
				open[r.Requester] = candidates{}
			}
			open[r.Requester][key], seen[id] = append(open[r.Requester][key], c), true
		}
	}
	return open, nil
}

// search returns a request for each output, or nil unless it finds exactly one such list with the tag.
func search(open map[string]candidates, disk treasury.Remains, id bitcoin.TxID, outputs []output, tag uint32) (found []*candidate) {
	records := make([]request.Record, len(outputs))
	var searches []iter.Seq[[]*candidate]
	for _, own := range open {
		told, left := own.told(id, outputs)
		if len(left) == 0 {
			searches = append(searches, slices.Values([][]*candidate{told}))
		} else {
			searches = append(searches, own.runs(id, outputs, told, left), own.shuffles(id, outputs, told, left))
		}
	}
	for _, lists := range searches {
		for list := range lists {
			for i, c := range list {
				records[i] = c.Record
			}
			if disk.Tag(records...) != tag {
				continue
			}
			if found != nil && !slices.Equal(found, list) {
				return nil
			}
			found = slices.Clone(list)
		}
	}
	return found
}

// told returns a list with the candidates to which the records give an output, and the vouts that are left to search.
// Those candidates may be anywhere in the records.
func (open candidates) told(id bitcoin.TxID, outputs []output) (list []*candidate, left []int) {
	list = make([]*candidate, len(outputs))
	for vout, out := range outputs {
		all := open[slot{out.content, id}]
		if i := slices.IndexFunc(all, func(c *candidate) bool { return c.told.Vout != nil && c.told.fits(id, uint32(vout)) }); i >= 0 {
			list[vout] = all[i]
		} else {
			left = append(left, vout)
		}
	}
	return list, left
}

// runs yields the lists that keep the records' order, from each start. A transaction's requests need not be the
// first that are left: it may have overtaken another on its way to the ledger, or those were never paid.
func (open candidates) runs(id bitcoin.TxID, outputs []output, told []*candidate, left []int) iter.Seq[[]*candidate] {
	return func(yield func([]*candidate) bool) {
		list, from := slices.Clone(told), 0
		for range maxTries {
			for _, vout := range left {
				if list[vout] = open.first(id, vout, outputs[vout].content, from); list[vout] == nil {
					return
				}
				from = list[vout].place + 1
			}
			if from = list[left[0]].place + 1; !yield(list) {
				return
			}
		}
	}
}

// first returns the first candidate for an output, from a place on, or nil.
func (open candidates) first(id bitcoin.TxID, vout int, pays content, from int) (first *candidate) {
	for _, txid := range []bitcoin.TxID{id, {}} {
		all := open[slot{pays, txid}]
		rest := all[sort.Search(len(all), func(i int) bool { return all[i].place >= from }):]
		i := slices.IndexFunc(rest, func(c *candidate) bool { return c.told.fits(id, uint32(vout)) })
		if i >= 0 && (first == nil || rest[i].place < first.place) {
			first = rest[i]
		}
	}
	return first
}

// shuffles yields lists in any order, varying the last outputs first.
func (open candidates) shuffles(id bitcoin.TxID, outputs []output, told []*candidate, left []int) iter.Seq[[]*candidate] {
	return func(yield func([]*candidate) bool) {
		list, tries := slices.Clone(told), maxTries+len(left)
		var fill func(left []int)
		fill = func(left []int) {
			if tries--; len(left) == 0 {
				if !yield(list) {
					tries = 0
				}
				return
			}
			vout := left[0]
			for _, txid := range []bitcoin.TxID{id, {}} {
				for _, c := range open[slot{outputs[vout].content, txid}] {
					if tries <= 0 {
						return
					}
					if !c.taken && c.told.fits(id, uint32(vout)) {
						list[vout], c.taken = c, true
						fill(left[1:])
						c.taken = false
					}
				}
			}
		}
		fill(left)
	}
}

// payees returns a transaction's outputs before its change.
func (p *Payments) payees(id bitcoin.TxID) []output {
	outputs := p.outputs[id]
	for len(outputs) > 0 && outputs[len(outputs)-1].Script == p.own {
		outputs = outputs[:len(outputs)-1]
	}
	return outputs
}

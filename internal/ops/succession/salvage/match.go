package salvage

import (
	"fmt"
	"slices"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// Sent is a withdrawal from a requester's own records.
type Sent struct {
	Requester string
	client.Withdrawal
	Unpaid bool // the requester says that the group did not pay this id, whatever its other records list
}

type name struct{ requester, id string }

// Contested is the requests that outnumber the ledger's payments of their address and amount.
type Contested []request.Record

func (c Contested) Error() string {
	return fmt.Sprintf("%d requests share their address and amount with fewer payments, and the ledger can't tell which were paid", len(c))
}

// match gives the payments that no template explains to the requests that were sent for the same address
// and amount, in turn. It returns by number what the handover has in place of the signer's records, and after them.
//
// It makes no guess where there are more such requests than payments. One may have been refused, and the
// payment made under the next id: were that handed over as unpaid, it would be sent under yet another.
func match(disk treasury.Remains, paid *Payments, sent []Sent) (map[uint64]request.Record, error) {
	unpaid := map[name]bool{}
	for _, w := range sent {
		if w.Unpaid {
			unpaid[name{w.Requester, w.ID}] = true
		}
	}
	open, takers := paid.unclaimedByContent(), map[content]int{}
	matched, seen, last := map[uint64]request.Record{}, map[name]bool{}, disk.Requests()
	var rivals []request.Record
	for _, w := range sent {
		r, err := w.record(disk)
		if err != nil {
			return nil, err
		}
		key, id := contentOf(&r), name{w.Requester, w.ID}
		never := unpaid[id] || key.script == paid.own // a payment to the treasury itself looks like change
		if seen[id] || !never && open[key] == nil {
			continue
		}
		seen[id] = true
		if r.Number, err = disk.Number(&r); r.Number != 0 {
			r, err = outcome(disk, paid, r.Number)
		} else {
			last++
			r.Number = last
		}
		if err != nil {
			return nil, err
		}
		if _, again := matched[r.Number]; again || r.Status != request.Received || contentOf(&r) != key || inherited(disk, r.Number) {
			continue
		}
		if !never {
			if turn := takers[key]; turn < len(open[key]) {
				r.Status, r.TxID, r.Vout = request.Confirmed, open[key][turn].TxID, open[key][turn].Index
				paid.claim(&r)
			}
			takers[key]++
			rivals = append(rivals, r)
		}
		matched[r.Number] = r
	}
	rivals = slices.DeleteFunc(rivals, func(r request.Record) bool { return takers[contentOf(&r)] <= len(open[contentOf(&r)]) })
	if len(rivals) > 0 {
		return nil, Contested(rivals)
	}
	return matched, nil
}

// record returns the withdrawal as an unpaid request with no number.
func (w Sent) record(disk treasury.Remains) (r request.Record, err error) {
	script, err := bitcoin.ParseAddress(disk.Charter().Network, w.Address)
	if err != nil {
		return r, fmt.Errorf("%s's request %q: %w", w.Requester, w.ID, err)
	}
	if !disk.Knows(w.Requester) {
		return r, fmt.Errorf("the data folder knows no requester %q; if one of exactly that name was listed later, give it with --new-requester", w.Requester)
	}
	return request.Record{Requester: w.Requester, ID: w.ID, Script: script, Amount: bitcoin.Amount(w.Amount), Status: request.Received}, nil
}

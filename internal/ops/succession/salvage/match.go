package salvage

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/ops/succession"
)

// Contested is the requests that outnumber the ledger's payments of their address and amount.
type Contested []request.Record

func (c Contested) Error() string {
	return fmt.Sprintf("%d requests share their address and amount with fewer payments, and the ledger can't tell which were paid", len(c))
}

// rivals are the sent requests for one address and amount.
type rivals struct {
	takers   []request.Record // may have been paid, though no template says so
	planned  []request.Record // have a template on the ledger, which the signer never saw there
	disowned []request.Record // have a template on the ledger, but their requester calls them unpaid
}

// match gives the payments that no template explains to the requests that were sent for the same address
// and amount. It returns by number what the handover has in place of the signer's records, and after
// them. That includes every id that the signer has forgotten, so that the successor pays none.
//
// It makes no guess where there are more such requests than payments. One may have been refused, and the
// payment made under the next id: were that handed over as unpaid, it would be sent under yet another.
// Nor does a template settle it. A restored signer may plan, for a new request, the very transaction that
// has paid a forgotten one. Where it only can't tell which payment is whose, it adds to doubt.
func match(disk treasury.Remains, paid *Payments, records Records, told receipts, doubt *Interchangeable) (map[uint64]request.Record, error) {
	open := paid.unclaimedByContent()
	matched, groups, err := place(disk, paid, records, told, open)
	if err != nil {
		return nil, err
	}
	surplus := map[content]int{}
	var contested Contested
	for key, g := range groups {
		payments := slices.DeleteFunc(open[key], paid.claimed)
		for _, r := range slices.Backward(g.disowned) {
			if len(payments) < len(g.takers) {
				payments = append(payments, paid.release(&r))
				r.Status = request.Received
				matched[r.Number] = r
			}
		}
		if len(g.takers) > len(payments) {
			if surplus[key] = len(g.takers) - len(payments); len(payments) > 0 {
				contested = append(contested, g.takers...)
			}
			continue
		}
		for _, r := range g.planned {
			payments = append(payments, paid.release(&r))
		}
		sharing := slices.Concat(g.takers, g.planned)
		assign(sharing, payments, told, doubt)
		for _, r := range sharing {
			paid.claim(&r)
			matched[r.Number] = r
		}
	}
	for _, number := range paid.latestClaims(surplus, told.provenTxs()) {
		r, err := outcome(disk, paid, number)
		if err != nil {
			return nil, err
		}
		contested = append(append(contested, r), groups[succession.ContentOf(&r)].takers...)
		groups[succession.ContentOf(&r)].takers = nil
	}
	if len(contested) > 0 {
		slices.SortFunc(contested, byNumber)
		return nil, slices.CompactFunc(contested, func(a, b request.Record) bool { return a.Number == b.Number })
	}
	slices.SortFunc(doubt.Requests, byNumber)
	return matched, nil
}

func byNumber(a, b request.Record) int { return cmp.Compare(a.Number, b.Number) }

// place finds each sent request in the signer's records, or numbers it after them. It confirms those that a tag proves.
func place(disk treasury.Remains, paid *Payments, records Records, told receipts, open map[content][]bitcoin.Outpoint) (map[uint64]request.Record, map[content]*rivals, error) {
	// An id that was sent for two payments stands for one that the ledger has.
	var first, rest []request.Record
	for _, w := range records.Sent {
		if r := w.record(); open[succession.ContentOf(&r)] != nil {
			first = append(first, r)
		} else {
			rest = append(rest, r)
		}
	}
	unpaid, seen, last := records.unpaid(), map[name]bool{}, disk.Requests()
	placed, groups := map[uint64]request.Record{}, map[content]*rivals{}
	for _, r := range append(first, rest...) {
		key, id := succession.ContentOf(&r), name{r.Requester, r.ID}
		if seen[id] {
			continue
		}
		seen[id] = true
		number, err := disk.Number(&r)
		if number != 0 {
			r, err = outcome(disk, paid, number)
		} else {
			last++
			r.Number = last
		}
		if err != nil {
			return nil, nil, err
		}
		if _, again := placed[r.Number]; again || r.Status == request.Refused || succession.ContentOf(&r) != key || inherited(disk, r.Number) {
			continue
		}
		placed[r.Number] = r
		g := cmp.Or(groups[key], new(rivals))
		switch planned, err := onlyPlanned(disk, &r); {
		case err != nil:
			return nil, nil, err
		case r.Status == request.Confirmed && unpaid[id]:
			g.disowned = append(g.disowned, r)
		case planned && key.Script != paid.own:
			g.planned = append(g.planned, r)
		case unpaid[id] && told.proven[id]:
			return nil, nil, told.check(&r)
		case r.Status == request.Confirmed || unpaid[id]:
			continue
		case told.prove(&r, paid):
			placed[r.Number] = r
		case key.Script == paid.own: // a payment to the treasury itself looks like change
			continue
		case number == 0 || open[key] != nil:
			g.takers = append(g.takers, r)
		}
		groups[key] = g
	}
	return placed, groups, nil
}

// onlyPlanned reports whether an outcome is confirmed by a template that the signer never saw on the ledger.
func onlyPlanned(disk treasury.Remains, r *request.Record) (bool, error) {
	if r.Status != request.Confirmed || inherited(disk, r.Number) {
		return false, nil
	}
	seen, err := disk.Confirmed(r.Number)
	return !seen, err
}

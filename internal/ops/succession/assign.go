package succession

import (
	"context"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
)

// Doubts is what a salvage has left for a successor's operators to settle.
type Doubts struct {
	Payments []handover.Payment // those with no id, by treasury and then in the ledger's order
	Requests []request.Record   // the inherited ones that have no payment, and fit one of those
	// Crowded says that the whole group's fill over half of a handover. Only then may operators call some foreign on their
	// word alone, or the next handover might not hold its own.
	Crowded bool
}

// ReadDoubts returns those of one treasury, or of [request.All]. first is the client of treasury 0, and of returns any other's.
// It calls progress with the number of requests read so far.
func ReadDoubts(ctx context.Context, first Group, of func(uint32) (Group, error), treasury uint32, progress func(read int64)) (d Doubts, err error) {
	if d.Payments, err = readUnassigned(ctx, first); err != nil {
		return d, err
	}
	d.Crowded = len(d.Payments) > handover.MaxUnassigned/2
	d.Payments = slices.DeleteFunc(d.Payments, func(p handover.Payment) bool { return treasury != request.All && p.Treasury != treasury })
	unassigned, read := ContentsOf(d.Payments), 0
	step := func(more int) { read += more; progress(int64(read)) }
	for i, p := range d.Payments {
		if i > 0 && p.Treasury == d.Payments[i-1].Treasury {
			continue
		}
		g, err := of(p.Treasury)
		if err != nil {
			return d, err
		}
		err = eachRequest(ctx, g, request.Received, 0, g.Charter().Predecessor.Requests, step, func(r *request.Record) bool {
			if unassigned.Fits(r) {
				d.Requests = append(d.Requests, *r)
			}
			return true
		})
		if err != nil {
			return d, err
		}
	}
	return d, nil
}

func readUnassigned(ctx context.Context, g Group) (all []handover.Payment, err error) {
	for page, more := uint64(0), g.Charter().IsSuccessor(); more; page++ {
		told, err := g.Unassigned(ctx, page)
		if err != nil {
			return nil, fmt.Errorf("listing unassigned payments: %w", err)
		}
		for _, p := range told.Payments {
			txid, err := bitcoin.ParseTxID(p.TxID)
			if err != nil {
				return nil, err
			}
			content := handover.Content{Script: string(p.Script), Amount: bitcoin.Amount(p.Amount)}
			all = append(all, handover.Payment{Outpoint: bitcoin.Outpoint{TxID: txid, Index: p.Vout}, Content: content, Treasury: p.Treasury})
		}
		more = told.More
	}
	return all, nil
}

// Told is the payment that a requester's books have for an id.
type Told struct {
	Requester, ID string
	bitcoin.Outpoint
}

// Settle returns the assignments that follow from the books, and from the scripts that no request paid. They are in the
// ledger's order, so that every operator gets the same list. It passes over what the books say of other payments, and
// fails if they contradict the ledger or themselves. One whose id the group lacks is [charter.Uninherited].
// The doubts must be one treasury's.
//
// No payment is foreign while it fits a request that has none: that id would pass for unpaid, and be sent again.
func (d Doubts) Settle(books []Told, foreign map[string]bool) (list []charter.Assignment, err error) {
	owners, err := d.owners(books)
	if err != nil {
		return nil, err
	}
	paid, unpaid := map[uint64]bool{}, map[handover.Content]*request.Record{}
	for _, number := range owners {
		paid[number] = true
	}
	for i, r := range d.Requests {
		if !paid[r.Number] {
			unpaid[handover.ContentOf(&r)] = &d.Requests[i]
		}
	}
	for _, p := range d.Payments {
		number := owners[p.Outpoint]
		if r := unpaid[p.Content]; number == 0 && foreign[p.Script] && r != nil {
			return nil, fmt.Errorf("%s can't be called foreign: it has the address and amount of %s's %q, which has no other payment", p.Text(), r.Requester, r.ID)
		} else if number != 0 || foreign[p.Script] {
			list = append(list, charter.Assignment{Payment: p.Outpoint, Request: number})
		}
	}
	return list, nil
}

// owners returns the number of the request that the books give each unassigned payment.
func (d Doubts) owners(books []Told) (map[bitcoin.Outpoint]uint64, error) {
	contents, requests := map[bitcoin.Outpoint]handover.Content{}, map[[2]string]*request.Record{}
	for _, p := range d.Payments {
		contents[p.Outpoint] = p.Content
	}
	for i, r := range d.Requests {
		requests[[2]string{r.Requester, r.ID}] = &d.Requests[i]
	}
	owners, paid := map[bitcoin.Outpoint]uint64{}, map[[2]string]bitcoin.Outpoint{}
	for _, told := range books {
		content, unassigned := contents[told.Outpoint]
		id := [2]string{told.Requester, told.ID}
		earlier, seen := paid[id]
		switch r := requests[id]; {
		case !unassigned, seen && earlier == told.Outpoint:
		case r != nil && handover.ContentOf(r) != content:
			return nil, fmt.Errorf("%s's %q is inherited with another address or amount than %s has", told.Requester, told.ID, told.Text())
		case seen || owners[told.Outpoint] != 0:
			return nil, fmt.Errorf("the records give %s to %s's %q, and one of the two also to another", told.Text(), told.Requester, told.ID)
		case r == nil:
			owners[told.Outpoint], paid[id] = charter.Uninherited, told.Outpoint
		default:
			owners[told.Outpoint], paid[id] = r.Number, told.Outpoint
		}
	}
	return owners, nil
}

// Spell turns what [Doubts.Settle] gave into the content of one vote, with an adoption for each uninherited id. It also returns
// how many payments are left for a later vote.
func Spell(books []Told, settled []charter.Assignment) (list charter.Assignments, later int) {
	owners := map[bitcoin.Outpoint]Told{}
	for _, told := range books {
		owners[told.Outpoint] = told
	}
	for i, a := range settled {
		entries := charter.Assignments{a}
		if told := owners[a.Payment]; a.Request == charter.Uninherited {
			_, name := request.SplitRequester(told.Requester)
			entries = charter.Adoption{Payment: a.Payment, Requester: name, ID: told.ID}.Entries()
		}
		if len(list)+len(entries) > charter.MaxAssignments {
			return list, len(settled) - i
		}
		list = append(list, entries...)
	}
	return list, 0
}

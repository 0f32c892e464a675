package succession

import (
	"context"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
)

// Doubts is what a salvage has left for a successor's operators to settle.
type Doubts struct {
	Payments []handover.Payment // those with no id, in the ledger's order
	Requests []request.Record   // the inherited ones that have no payment, and fit one of those
}

// ReadDoubts calls progress with the number of requests read so far.
func ReadDoubts(ctx context.Context, g Group, progress func(read int64)) (d Doubts, err error) {
	if d.Payments, err = readUnassigned(ctx, g); err != nil || len(d.Payments) == 0 {
		return d, err
	}
	unassigned, read := Contents(d.Payments), 0
	step := func(more int) { read += more; progress(int64(read)) }
	err = eachRequest(ctx, g, request.Received, 0, g.Charter().Predecessor.Requests, step, func(r *request.Record) bool {
		if unassigned[handover.ContentOf(r)] {
			d.Requests = append(d.Requests, *r)
		}
		return true
	})
	return d, err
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
			all = append(all, handover.Payment{Outpoint: bitcoin.Outpoint{TxID: txid, Index: p.Vout}, Content: content})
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
// fails if they contradict the ledger or themselves.
func (d Doubts) Settle(books []Told, foreign map[string]bool) (list []charter.Assignment, err error) {
	owners, err := d.owners(books)
	if err != nil {
		return nil, err
	}
	for _, p := range d.Payments {
		if number := owners[p.Outpoint]; number != 0 || foreign[p.Script] {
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
	owners, paid := map[bitcoin.Outpoint]uint64{}, map[uint64]bool{}
	for _, told := range books {
		content, unassigned := contents[told.Outpoint]
		switch r := requests[[2]string{told.Requester, told.ID}]; {
		case !unassigned:
		case r == nil || handover.ContentOf(r) != content:
			return nil, fmt.Errorf("%s's %q is not inherited as an unpaid request with the address and amount of %s", told.Requester, told.ID, told.Text())
		case owners[told.Outpoint] == r.Number:
		case owners[told.Outpoint] != 0 || paid[r.Number]:
			return nil, fmt.Errorf("the records give %s to %s's %q, and one of the two also to another", told.Text(), told.Requester, told.ID)
		default:
			owners[told.Outpoint], paid[r.Number] = r.Number, true
		}
	}
	return owners, nil
}

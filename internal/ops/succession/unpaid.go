package succession

import (
	"context"
	"fmt"
	"math"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/server/api/wire"
)

// CheckUnpaid fails unless the ledger shows that the ids which a successor inherited as unpaid were not paid, and
// no longer can be. Requesters send those again under new ids, so this must hold before the successor first pays.
// Once it has, the check passes. nodeOf returns the node that has an address.
func CheckUnpaid(ctx context.Context, g Group, nodeOf func(script []byte) ledger.History, progress func(read int64)) error {
	c := g.Charter()
	inherited, begun := c.Predecessor.Requests, false
	if inherited == 0 {
		return nil
	}
	read := 0
	step := func(more int) { read += more; progress(int64(read)) }
	err := eachRequest(ctx, g, request.Confirmed, inherited, math.MaxUint64, step, func(*request.Record) bool { begun = true; return false })
	if err != nil || begun {
		return err
	}
	unpaid, least := map[handover.Content]request.Record{}, bitcoin.MaxAmount
	err = eachRequest(ctx, g, request.Received, 0, inherited, step, func(r *request.Record) bool {
		unpaid[handover.ContentOf(r)], least = *r, min(least, r.Amount)
		return true
	})
	if err != nil || len(unpaid) == 0 {
		return err
	}
	old, err := bitcoin.ParseAddress(c.Network, c.Predecessor.Address)
	if err != nil {
		return err
	}
	totals, err := nodeOf(old).Totals(ctx, old)
	switch {
	case err != nil:
		return err
	case totals.Head == 0:
		return fmt.Errorf("the ledger has no history of the predecessor, %s; list that treasury in the directory", c.Predecessor.Address)
	case totals.Mempool > 0 || totals.Unspent >= least:
		return fmt.Errorf("the predecessor's address still has %d satoshis, and %d unconfirmed transactions; move the funds first", totals.Unspent, totals.Mempool)
	}
	alike := map[bitcoin.Outpoint]request.Record{} // payments that could be an unpaid id's
	err = nodeOf(old).Transactions(ctx, old, 0, totals.Head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if step(0); err != nil {
			return err
		}
		for i, out := range tx.Outputs {
			if r, ok := unpaid[handover.Content{Script: string(out.Script), Amount: out.Amount}]; ok && !out.Pays(old) {
				alike[bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)}] = r
			}
		}
		return nil
	})
	if err != nil || len(alike) == 0 {
		return err
	}
	err = eachRequest(ctx, g, request.Confirmed, 0, inherited, step, func(r *request.Record) bool {
		delete(alike, bitcoin.Outpoint{TxID: r.TxID, Index: r.Vout})
		return len(alike) > 0
	})
	if err != nil {
		return err
	}
	unassigned, err := readUnassigned(ctx, g) // the successor knows of those, and pays nothing that fits one
	if err != nil {
		return err
	}
	for _, p := range unassigned {
		delete(alike, p.Outpoint)
	}
	for at, r := range alike {
		return fmt.Errorf("the predecessor's payment %s has no id, and fits %s's %q, which was handed over as unpaid; salvage again", at.Text(), r.Requester, r.ID)
	}
	return nil
}

// eachRequest passes each the requests with a status whose numbers are in (after, upTo], until it returns false.
func eachRequest(ctx context.Context, g Group, status request.Status, after, upTo uint64, step func(int), each func(*request.Record) bool) error {
	for query := (client.Query{Status: status, After: after, Limit: wire.MaxPage}); ; {
		page, err := g.List(ctx, query)
		if step(len(page.Results)); err != nil {
			return fmt.Errorf("listing requests: %w", err)
		}
		for i := range page.Results {
			r, err := recordOf(g.Charter().Network, &page.Results[i])
			if err != nil || r.Number > upTo || !each(&r) {
				return err
			}
		}
		if query.After = page.Next; !page.More || page.Next >= upTo {
			return nil
		}
	}
}

package succession

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/server/api/wire"
)

// nearTheEnd is how many requests, or positions of the ledger, are searched first for a group's last payment.
const nearTheEnd = 1024

// CheckInherited fails if the ledger shows that a successor's predecessor has paid more than the handover says, or can
// still pay an id that it left unpaid. Requesters send old ids again, and unpaid ones under new ids, so this must hold
// before the successor first pays. Once it has, the check passes. nodeOf returns the node that has an address.
//
// It is for a charter from before [charter.FirstSalvagePlan], which doesn't show whether its predecessor closed.
// A later one has [Statements].
func CheckInherited(ctx context.Context, g Group, nodeOf func(script []byte) ledger.History, progress func(read int64)) error {
	c, read := g.Charter(), 0
	step := func(more int) { read += more; progress(int64(read)) }
	begun, err := HasPaid(ctx, g, progress)
	if err != nil || begun {
		return err
	}
	unpaid, least := map[handover.Content]bool{}, bitcoin.MaxAmount
	err = eachRequest(ctx, g, request.Received, 0, c.Predecessor.Requests, step, func(r *request.Record) bool {
		unpaid[handover.ContentOf(r)], least = true, min(least, r.Amount)
		return true
	})
	if err != nil {
		return err
	}
	script, err := bitcoin.ParseAddress(c.Network, c.Predecessor.Address)
	if err != nil {
		return err
	}
	old := predecessor{nodeOf(script), script, c.Wallet().Script(), step}
	totals, err := old.Totals(ctx, script)
	if err != nil {
		return err
	}
	switch books, err := ReadBooks(ctx, old.History, script); {
	case err != nil:
		return err
	case len(books) > 1:
		return fmt.Errorf("the handover has one treasury, and the ledger knows of %d; salvage again", len(books))
	case totals.Head == 0 && c.Predecessor.Requests > 0:
		return fmt.Errorf("the ledger has no history of the predecessor, %s; list that treasury in the directory", c.Predecessor.Address)
	case totals.Mempool > 0:
		return fmt.Errorf("the predecessor has %d unconfirmed transactions; wait for those", totals.Mempool)
	case len(unpaid) > 0 && totals.Unspent >= least:
		return fmt.Errorf("the predecessor's address still has %d satoshis; move the funds first", totals.Unspent)
	}
	suspects, err := old.suspects(ctx, totals.Head, unpaid)
	if err != nil {
		return err
	}
	return checkHandedOver(ctx, g, suspects, step)
}

// HasPaid reports whether a successor has confirmed a request of its own.
func HasPaid(ctx context.Context, g Group, progress func(read int64)) (paid bool, err error) {
	err = eachRequest(ctx, g, request.Confirmed, g.Charter().Predecessor.Requests, math.MaxUint64, func(int) { progress(0) }, func(r *request.Record) bool {
		paid = !r.Adopted
		return !paid
	})
	return paid, err
}

// predecessor is the ledger's record of one.
type predecessor struct {
	ledger.History
	script, successor []byte
	step              func(int)
}

// suspects returns the payments that fit an unpaid id, and the group's last. A handover has every payment up to some
// moment, so it lacks none if it has the last. If none has a tag, the last may be a thief's, which only a check can clear.
func (p predecessor) suspects(ctx context.Context, head uint64, unpaid map[handover.Content]bool) (map[bitcoin.Outpoint]bool, error) {
	if len(unpaid) == 0 && head > nearTheEnd {
		if end, err := p.scan(ctx, head-nearTheEnd, head, nil); err != nil || end.tagged != (bitcoin.TxID{}) {
			return map[bitcoin.Outpoint]bool{{TxID: end.tagged}: true}, err
		}
	}
	all, err := p.scan(ctx, 0, head, unpaid)
	if last := cmp.Or(all.tagged, all.untagged); last != (bitcoin.TxID{}) {
		all.fitting[bitcoin.Outpoint{TxID: last}] = true
	}
	return all.fitting, err
}

// stretch is what a part of a predecessor's history has.
type stretch struct {
	fitting          map[bitcoin.Outpoint]bool // the payments that fit an unpaid id
	tagged, untagged bitcoin.TxID              // the last payment of each kind
}

func (p predecessor) scan(ctx context.Context, after, head uint64, unpaid map[handover.Content]bool) (stretch, error) {
	s := stretch{fitting: map[bitcoin.Outpoint]bool{}}
	err := ledger.OwnTransactions(ctx, p, p.script, after, head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if p.step(0); err != nil {
			return err
		}
		switch first := tx.Outputs[0]; {
		case first.Pays(p.script):
		case tag.KindOf(tx) == tag.Payment:
			s.tagged = tx.TxID
		case tx.Sequence(0) == math.MaxUint32 && !first.Pays(p.successor): // any other sequence is a wallet's
			s.untagged = tx.TxID
		}
		for i, out := range tx.Outputs {
			if unpaid[handover.Content{Script: string(out.Script), Amount: out.Amount}] && !out.Pays(p.script) {
				s.fitting[bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)}] = true
			}
		}
		return nil
	})
	return s, err
}

// checkHandedOver fails unless each payment confirms an inherited request or is unassigned. It uses up payments.
func checkHandedOver(ctx context.Context, g Group, payments map[bitcoin.Outpoint]bool, step func(int)) error {
	unassigned, err := readUnassigned(ctx, g)
	for _, p := range unassigned {
		delete(payments, p.Outpoint)
	}
	inherited := g.Charter().Predecessor.Requests
	recent := inherited - min(inherited, nearTheEnd)
	for _, span := range [][2]uint64{{recent, math.MaxUint64}, {0, recent}} { // with the adopted ones
		if err != nil || len(payments) == 0 {
			return err
		}
		err = eachRequest(ctx, g, request.Confirmed, span[0], span[1], step, func(r *request.Record) bool {
			delete(payments, bitcoin.Outpoint{TxID: r.TxID, Index: r.Vout})
			return len(payments) > 0
		})
	}
	for at := range payments {
		return cmp.Or(err, fmt.Errorf("the handover lacks the predecessor's payment %s; salvage again", at.Text()))
	}
	return err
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

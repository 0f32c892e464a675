package salvage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession"
)

// Payments is every transaction that has spent a group's coins, and which outputs a request has claimed.
// It is all in memory.
type Payments struct {
	Unspent bitcoin.Amount // what the group's addresses still hold
	// Trusted is an operator's word that this is the right ledger, though it has lost some of its history.
	Trusted bool

	head    uint64
	order   []*transaction
	byID    map[bitcoin.TxID]*transaction
	tagKey  [32]byte
	own     string                    // the group's script
	foreign map[string]bool           // the scripts that no request paid
	asked   map[handover.Content]bool // by the requests that may have been paid without proof
	late    []handover.Payment        // see [Payments.ReadLate]
	undone  Undone
}

type transaction struct {
	id      bitcoin.TxID
	tag     shownTag
	outputs []output // at least one
}

type output struct {
	handover.Content
	claimant uint64 // the number of its request, or 0
}

// ReadPayments reads a group's history from the ledger. Untagged payments to the foreign addresses need no request.
// It calls progress with the number of transactions read so far.
func ReadPayments(ctx context.Context, record ledger.History, c *charter.Charter, foreign []string, progress func(read int64)) (*Payments, error) {
	script := c.Wallet().Script()
	p := &Payments{byID: map[bitcoin.TxID]*transaction{}, tagKey: c.TagKey(), own: string(script), foreign: map[string]bool{}, asked: map[handover.Content]bool{}}
	for _, address := range foreign {
		script, err := bitcoin.ParseAddress(c.Network, address)
		if err != nil {
			return nil, fmt.Errorf("the foreign address %q: %w", address, err)
		}
		p.foreign[string(script)] = true
	}
	totals, err := record.Totals(ctx, script)
	if err == nil && totals.Mempool > 0 {
		return nil, fmt.Errorf("%d of the group's transactions are unconfirmed; stop its signers, and wait for those", totals.Mempool)
	}
	if err == nil {
		err = succession.CheckOneTreasury(ctx, record, script)
	}
	if err == nil {
		err = record.Transactions(ctx, script, c.Opening.Position, totals.Head, func(t ledger.Transaction) error {
			tx, err := bitcoin.ParseTx(t.Raw)
			if err != nil {
				return fmt.Errorf("transaction at position %d: %w", t.Position, err)
			}
			if t.Unwatched && slices.ContainsFunc(tx.Outputs, p.mayBeRequested) {
				return fmt.Errorf("%w, in transaction %v", ErrUnknownAddress, tx.TxID)
			}
			p.add(tx)
			progress(int64(len(p.order)))
			return nil
		})
	}
	if err != nil {
		return nil, fmt.Errorf("reading the ledger: %w", err)
	}
	p.Unspent, p.head = totals.Unspent, totals.Head
	return p, nil
}

// ErrUnknownAddress means that a payment may be a further treasury's, whose ids the handover would lack.
var ErrUnknownAddress = errors.New("the group's keys have paid from an address that was not searched")

func (p *Payments) mayBeRequested(out bitcoin.Output) bool {
	return string(out.Script) != p.own && !p.foreign[string(out.Script)]
}

func (p *Payments) add(parsed *bitcoin.Tx) {
	tx := &transaction{parsed.TxID, tagShownBy(parsed), make([]output, len(parsed.Outputs))}
	for i, out := range parsed.Outputs {
		script := p.own // all change shares one string
		if string(out.Script) != p.own {
			script = string(out.Script)
		}
		tx.outputs[i].Content = handover.Content{Script: script, Amount: out.Amount}
	}
	p.order, p.byID[tx.id] = append(p.order, tx), tx
}

// ErrOtherHistory means that the ledger may be the wrong one, by which paid ids would pass for unpaid.
var ErrOtherHistory = errors.New("the ledger lacks some of the group's history")

// cover fails unless the ledger has all that the signer saw there.
func (p *Payments) cover(disk treasury.Remains) error {
	if p.Trusted {
		return nil
	} else if len(p.undone) > 0 {
		return p.undone
	}
	lost := 0
	for number := disk.Charter().Predecessor.Requests + 1; number <= disk.Requests(); number++ {
		r, err := disk.Request(number)
		confirmed, statusErr := disk.Confirmed(number)
		if err := errors.Join(err, statusErr); err != nil {
			return err
		} else if confirmed && p.byID[r.TxID] == nil {
			lost++
		}
	}
	if lost > 0 || p.head < max(1, disk.Position()) {
		return fmt.Errorf("%w: it ends at position %d, the data folder had read to %d, and %d confirmed payments are missing", ErrOtherHistory, p.head, disk.Position(), lost)
	}
	return nil
}

// isFree reports whether the ledger has a payment, and no request has claimed it.
func (p *Payments) isFree(payment handover.Payment) bool {
	tx := p.byID[payment.TxID]
	return tx != nil && int(payment.Index) < len(tx.outputs) && tx.outputs[payment.Index] == output{Content: payment.Content}
}

// claim gives r its payment, and reports false unless that was free.
func (p *Payments) claim(r *request.Record) bool {
	if !p.isFree(paymentOf(r)) {
		return false
	}
	p.byID[r.TxID].outputs[r.Vout].claimant = r.Number
	return true
}

// payees returns a transaction's outputs before its change. A payment to the treasury itself goes alone, and comes first.
func (p *Payments) payees(tx *transaction) []output {
	outputs := tx.outputs
	for len(outputs) > 1 && outputs[len(outputs)-1].Script == p.own {
		outputs = outputs[:len(outputs)-1]
	}
	return outputs
}

// unassigned returns the earlier groups' payments and then this one's that no request has claimed, but for those that
// can't have been for any. An output to the treasury itself is taken for change. A payment that has a tag, or fits an
// unpaid id, stays even if an operator calls its address foreign: left out, its id would pass for unpaid.
func (p *Payments) unassigned(earlier []handover.Payment) []handover.Payment {
	all := slices.Clone(earlier)
	for _, tx := range p.order {
		for i, out := range tx.outputs {
			foreign := p.foreign[out.Script] && tx.tag == shownTag{} && !p.asked[out.Content]
			if out.claimant == 0 && out.Script != p.own && !foreign {
				all = append(all, handover.Payment{Outpoint: bitcoin.Outpoint{TxID: tx.id, Index: uint32(i)}, Content: out.Content})
			}
		}
	}
	return slices.DeleteFunc(all, func(payment handover.Payment) bool {
		return payment.Amount == 0 || len(payment.Script) > bitcoin.MaxScript
	})
}

package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession"
)

// Payments is every transaction that has spent a group's coins, and which outputs a request has claimed.
// It is all in memory.
type Payments struct {
	Unspent bitcoin.Amount // what the group's addresses still hold
	// Trusted is an operator's word that this is the right ledger, though it has lost some of its history.
	Trusted bool
	// Final says that a successor has been founded with the handover. [Check] then notes the payments that it lacks.
	Final bool
	// Forged is the deposits that the signer had counted, and that nobody can spend. Each is a credit to take back.
	Forged []treasury.Deposit

	head    uint64
	books   []ledger.Totals    // by treasury, as far as the ledger knows them
	homes   []ledger.Homes     // theirs
	members *charter.Committee // the last, which has every wallet
	order   []*transaction
	byID    map[bitcoin.TxID]*transaction
	tagKey  [32]byte
	foreign map[string]bool               // the scripts that no request paid, by an operator's word
	leftOut map[string]bool               // those whose payments the handover needn't list: see [Payments.makeRoom]
	asked   map[handover.Content][]uint32 // the treasuries in which a request for that may have been paid without proof
	unpaid  map[uint32]bitcoin.Amount     // by treasury, the least that such a request asks for
	late    []handover.Payment            // see [Payments.ReadLate]
	before  *Payments                     // the predecessor's tagged transactions, if ReadLate had its charter
	undone  Undone
	lacked  []succession.Late // by a final handover
}

type transaction struct {
	id       bitcoin.TxID
	tag      shownTag
	treasury uint32
	mixed    bool     // a wallet made it from the coins of several treasuries
	paysAway bool     // it is a sweep or a return, and so paid no request
	outputs  []output // at least one
	excused  bool     // see [Payments.excuse]
}

type output struct {
	handover.Content
	claimant uint64 // the number of its request, or 0
	lacked   bool   // by a final handover
}

// ReadPayments is [ReadConfirmed], but fails while a transaction is unconfirmed, since that would become a late payment.
func ReadPayments(ctx context.Context, record ledger.History, members *charter.Committee, foreign []string, progress func(read int64)) (*Payments, error) {
	if totals, err := record.Totals(ctx, members.Charter.Wallet().Script()); err != nil {
		return nil, fmt.Errorf("reading the ledger: %w", err)
	} else if totals.Mempool > 0 {
		return nil, fmt.Errorf("%d of the group's transactions are %w; stop its signers, and wait for those", totals.Mempool, succession.ErrUnconfirmed)
	}
	return ReadConfirmed(ctx, record, members, foreign, progress)
}

// ReadConfirmed reads a group's history from the ledger; [Payments.CheckStuck] judges the rest.
// The foreign addresses are those that an operator says no request paid.
// It calls progress with the number of transactions read so far.
func ReadConfirmed(ctx context.Context, record ledger.History, members *charter.Committee, foreign []string, progress func(read int64)) (*Payments, error) {
	c := members.Charter
	script := c.Wallet().Script()
	p := &Payments{
		members: members, byID: map[bitcoin.TxID]*transaction{}, tagKey: c.TagKey(), foreign: map[string]bool{}, leftOut: map[string]bool{},
		asked: map[handover.Content][]uint32{}, unpaid: map[uint32]bitcoin.Amount{},
	}
	for _, address := range foreign {
		script, err := bitcoin.ParseAddress(c.Network, address)
		if err != nil {
			return nil, fmt.Errorf("the foreign address %q: %w", address, err)
		}
		p.foreign[string(script)] = true
	}
	totals, err := record.Totals(ctx, script)
	if err = cmp.Or(err, ledger.CheckWallet(totals.Wallets, members.Wallet())); err == nil {
		p.books, err = succession.ReadBooks(ctx, record, script)
		p.homes = ledger.HomesOf(members.Wallet(), 0, uint32(len(p.books)))
	}
	if err == nil {
		err = ledger.OwnTransactions(ctx, record, script, c.Opening.Position, totals.Head, func(t ledger.Transaction) error {
			tx, err := bitcoin.ParseTx(t.Raw)
			if err != nil {
				return fmt.Errorf("transaction at position %d: %w", t.Position, err)
			}
			if t.Unwatched && slices.ContainsFunc(tx.Outputs, p.mayBeRequested) {
				return fmt.Errorf("%w, in transaction %v", ErrUnknownAddress, tx.TxID)
			}
			if err := p.checkChange(tx, t); err != nil {
				return err
			}
			p.add(tx, t)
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

// MovedTo names a later group's homes. A payment to those that has no tag is a move, and was for no request.
func (p *Payments) MovedTo(homes []string) {
	for _, home := range homes {
		p.leftOut[home] = true
	}
}

// makeRoom takes the operator's word on the foreign addresses only if no handover could be written otherwise. Nothing
// can check that word, and if it is wrong, the successor pays again. To list a thief's payment only blocks its
// address and amount. It must follow the last claim.
func (p *Payments) makeRoom(earlier []handover.Payment) {
	if len(p.unassigned(earlier)) > handover.MaxUnassigned {
		maps.Copy(p.leftOut, p.foreign)
	}
}

// trusting returns the same payments, as they are if the operator's word on the foreign addresses is right.
func (p *Payments) trusting() *Payments {
	view := *p
	view.leftOut = p.foreign
	return &view
}

// ErrUnknownAddress means that a payment may be that of a treasury which the handover would lack.
var ErrUnknownAddress = errors.New("the group's keys have paid from an address that was not searched")

func (p *Payments) mayBeRequested(out bitcoin.Output) bool {
	return !p.homes[0].Has(out.Script) && !p.foreign[string(out.Script)]
}

// checkChange finds a wallet that the chain of eras lacks, of which Bitcoin shows nothing else. Its payments would pass for
// unmade. There a request's payment ends with change, and the first ones after a new wallet began spend older coins.
func (p *Payments) checkChange(tx *bitcoin.Tx, t ledger.Transaction) error {
	last := tx.Outputs[len(tx.Outputs)-1].Script
	payment := p.members.Charter.OnBitcoin() && !t.Unwatched && tag.KindOf(tx) == tag.Payment && len(tx.Outputs) > 1
	if !payment || !bitcoin.IsP2WSH(last) || p.homes[t.Treasury].Has(last) || p.foreign[string(last)] {
		return nil
	}
	return fmt.Errorf("the payment %v leaves its change at %s. If a thief made it, name that address with --foreign. Otherwise %w",
		tx.TxID, bitcoin.FormatAddress(p.members.Charter.Network, last), ledger.ErrLaterWallet)
}

// isHome reports whether an output pays the home of its transaction's treasury, in any wallet.
func (p *Payments) isHome(tx *transaction, out output) bool {
	return slices.Contains(p.homes[tx.treasury], out.Script)
}

func (p *Payments) add(parsed *bitcoin.Tx, from ledger.Transaction) {
	tx := &transaction{parsed.TxID, tagShownBy(parsed), from.Treasury, from.Mixed, tag.KindOf(parsed).PaysAway(), make([]output, len(parsed.Outputs)), false}
	for i, out := range parsed.Outputs {
		homes, content := p.homes[tx.treasury], &tx.outputs[i].Content
		if wallet := homes.Wallet(out.Script); wallet >= 0 {
			*content = handover.Content{Script: homes[wallet], Amount: out.Amount} // all change shares one string
		} else {
			*content = handover.Content{Script: string(out.Script), Amount: out.Amount}
		}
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
	// On Bitcoin, positions depend on when each address was first watched. There [Payments.ReadUndone] has found all deposits.
	if lost > 0 || p.head == 0 || p.head < disk.Position() && !disk.Charter().OnBitcoin() {
		return fmt.Errorf("%w: it ends at position %d, the data folder had read to %d, and %d confirmed payments are missing", ErrOtherHistory, p.head, disk.Position(), lost)
	}
	return nil
}

// isFree reports whether the ledger has a payment, and no request has claimed it.
func (p *Payments) isFree(payment handover.Payment) bool {
	tx := p.byID[payment.TxID]
	return tx != nil && (tx.treasury == payment.Treasury || tx.mixed) &&
		int(payment.Index) < len(tx.outputs) && tx.outputs[payment.Index] == output{Content: payment.Content}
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
	for len(outputs) > 1 && p.isHome(tx, outputs[len(outputs)-1]) {
		outputs = outputs[:len(outputs)-1]
	}
	return outputs
}

// ask notes a request that may have been paid without proof, or may yet be.
func (p *Payments) ask(r *request.Record) {
	n, content := r.Treasury(), handover.ContentOf(r)
	if at, found := slices.BinarySearch(p.asked[content], n); !found {
		p.asked[content] = slices.Insert(p.asked[content], at, n)
	}
	p.unpaid[n] = min(cmp.Or(p.unpaid[n], r.Amount), r.Amount)
}

// payers returns the treasuries in which an output may have paid a request that has not claimed it. One to the
// treasury's own home is taken for change. A payment that has a tag, or fits an unpaid id, counts whatever its
// address: left out, its id would pass for unpaid.
func (p *Payments) payers(tx *transaction, out output) []uint32 {
	if out.claimant != 0 || out.lacked || p.isHome(tx, out) {
		return nil
	}
	askers := p.asked[out.Content]
	switch _, asked := slices.BinarySearch(askers, tx.treasury); {
	case tx.mixed && askers != nil:
		return askers
	case (p.leftOut[out.Script] || tx.paysAway) && tx.tag == shownTag{} && !asked:
		return nil
	}
	return []uint32{tx.treasury}
}

// forgotten reports whether a payment has a tag and no request. Before any proof, that shows a signer to be behind its group.
func (p *Payments) forgotten() bool {
	return slices.ContainsFunc(p.order, func(tx *transaction) bool { return tx.tag != shownTag{} && p.payers(tx, tx.outputs[0]) != nil })
}

// unassigned returns the earlier groups' payments, and then this one's, once for each of their [Payments.payers].
func (p *Payments) unassigned(earlier []handover.Payment) []handover.Payment {
	all := slices.Clone(earlier)
	for _, tx := range p.order {
		for i, out := range tx.outputs {
			for _, n := range p.payers(tx, out) {
				all = append(all, handover.Payment{Outpoint: bitcoin.Outpoint{TxID: tx.id, Index: uint32(i)}, Content: out.Content, Treasury: n})
			}
		}
	}
	return slices.DeleteFunc(all, func(payment handover.Payment) bool {
		return payment.Amount == 0 || len(payment.Script) > bitcoin.MaxScript
	})
}

package salvage

import (
	"context"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession"
)

// ReadLate finds the tagged payments of a group's predecessor that it did not inherit, so that they are handed on as
// unassigned. The next group checks only this one's address, and would make them again. A group that has paid needs
// none of this, since its resume has looked. open returns the predecessor's node, and before is its
// last committee, or nil if its charter is not at hand.
func (p *Payments) ReadLate(ctx context.Context, open func() (ledger.History, error), before *charter.Committee, disk treasury.Remains) error {
	c := disk.Charter()
	if !c.IsSuccessor() {
		return nil
	} else if begun, err := hasPaid(disk); begun || err != nil {
		return err
	}
	script, err := bitcoin.ParseAddress(c.Network, c.Predecessor.Address)
	if err != nil {
		return err
	}
	known, asked, err := inheritedPayments(disk)
	if err != nil {
		return err
	}
	old, err := open()
	if err != nil {
		return err
	}
	totals, err := old.Totals(ctx, script)
	if err != nil {
		return fmt.Errorf("reading the predecessor's ledger: %w", err)
	} else if totals.Head == 0 && before == nil { // a node shows nothing of a group that it doesn't serve
		return fmt.Errorf("the ledger has no history of the predecessor, whose last payments must be handed on; list the treasury %s in the directory", c.Predecessor.Address)
	} else if totals.Head == 0 {
		return nil
	} else if before == nil && totals.Wallets > 0 {
		return errUnlisted(c)
	}
	if before != nil {
		if err := succession.CheckWallets(c, before); err != nil {
			return err
		}
		homes := ledger.HomesOf(before.Wallet(), 0, max(c.Predecessor.Treasuries, 1))
		p.before = &Payments{byID: map[bitcoin.TxID]*transaction{}, tagKey: before.Charter.TagKey(), homes: homes}
	}
	return ledger.OwnTransactions(ctx, old, script, 0, totals.Head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err != nil || tag.KindOf(tx) != tag.Payment {
			return err
		}
		if before != nil && int(t.Treasury) < len(p.before.homes) { // no other has an inherited request
			p.before.add(tx, t)
		}
		homes := ledger.Homes{string(script)}
		switch {
		case t.Treasury == 0 && before != nil:
			homes = p.before.homes[0]
		case t.Treasury == 0:
		case known[bitcoin.Outpoint{TxID: tx.TxID}]:
			return nil
		case t.Treasury >= charter.MaxTreasuries:
			return fmt.Errorf("%w, in the predecessor's transaction %v", ErrUnknownAddress, tx.TxID)
		case before == nil:
			return errUnlisted(c)
		default:
			homes = ledger.HomesOf(before.Wallet(), t.Treasury, 1)[0]
		}
		disk.AddTreasuries(t.Treasury + 1)
		for i, out := range tx.Outputs {
			payment := handover.Payment{Content: handover.Content{Script: string(out.Script), Amount: out.Amount}, Treasury: t.Treasury}
			change := homes.Has(out.Script) && (i > 0 || !asked[payment]) // a payment to the home comes first
			if payment.Outpoint = (bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)}); !known[payment.Outpoint] && !change {
				p.late = append(p.late, payment)
			}
		}
		return nil
	})
}

func errUnlisted(c *charter.Charter) error {
	return fmt.Errorf("it takes the predecessor's charter to tell a payment from its change; list the treasury %s in the directory", c.Predecessor.Address)
}

// hasPaid goes by the signer's records, since any wallet with the keys can imitate a tag.
func hasPaid(disk treasury.Remains) (paid bool, err error) {
	for number := disk.Requests(); number > disk.Charter().Predecessor.Requests && !paid && err == nil; number-- {
		paid, err = disk.Confirmed(number)
	}
	return paid, err
}

// inheritedPayments also returns what the inherited requests that may yet be paid ask for.
func inheritedPayments(disk treasury.Remains) (map[bitcoin.Outpoint]bool, succession.Contents, error) {
	header, err := disk.Header(disk.Requests())
	known, asked := map[bitcoin.Outpoint]bool{}, succession.Contents{}
	for _, payment := range header.Unassigned {
		known[payment.Outpoint] = true
	}
	for number := uint64(1); number <= disk.Requests() && err == nil; number++ {
		var r request.Record
		if r, err = disk.Request(number); r.Status == request.Confirmed {
			known[paymentOf(&r).Outpoint] = true
		} else if mayBePaid(&r) && number <= disk.Charter().Predecessor.Requests {
			asked[handover.Payment{Content: handover.ContentOf(&r), Treasury: r.Treasury()}] = true
		}
	}
	return known, asked, err
}

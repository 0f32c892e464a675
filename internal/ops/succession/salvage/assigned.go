package salvage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession"
)

// Spends looks up a group's transactions, as a [ledger.Node] does.
type Spends interface {
	Transaction(ctx context.Context, script []byte, id bitcoin.TxID) (ledger.Transaction, error)
}

// Unprovable is the entries whose transactions have no tag. Nothing on the ledger says whose those were, and if an entry
// is wrong, the id that was really paid passes for unpaid. So they stay unassigned.
type Unprovable []charter.Assignment

func (u Unprovable) Error() string {
	return fmt.Sprintf("%d payments, such as %s, have no tag, so nothing can prove whose they were and they stay unassigned; "+
		"a further payment to such an address must have another amount, if only by a satoshi", len(u), u[0].Payment.Text())
}

// CheckAssigned fails unless a transaction's tag proves what operators say of its payments, which are among d's. A tag covers
// all of a transaction's ids, so the books must have each. It returns the entries whose transactions are not that group's, also
// with an [Unprovable].
func CheckAssigned(ctx context.Context, node Spends, members *charter.Committee, d succession.Doubts, books []succession.Told, list []charter.Assignment) ([]charter.Assignment, error) {
	names, owners, treasuries := map[bitcoin.Outpoint]name{}, map[bitcoin.Outpoint]uint64{}, uint32(1)
	for _, told := range books {
		names[told.Outpoint] = name{told.Requester, told.ID}
	}
	for _, a := range list {
		owners[a.Payment] = a.Request
	}
	for _, payment := range d.Payments {
		treasuries = max(treasuries, payment.Treasury+1)
	}
	old := members.Charter
	p := &Payments{byID: map[bitcoin.TxID]*transaction{}, tagKey: old.TagKey(), homes: ledger.HomesOf(members.Wallet(), 0, treasuries)}
	for _, payment := range d.Payments {
		if _, listed := owners[payment.Outpoint]; !listed || p.byID[payment.TxID] != nil {
			continue
		}
		t, err := node.Transaction(ctx, old.Wallet().Script(), payment.TxID)
		if errors.Is(err, ledger.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		tx, err := bitcoin.ParseTx(t.Raw)
		if err != nil {
			return nil, err
		}
		p.add(tx, ledger.Transaction{Treasury: payment.Treasury})
		if err := p.checkOwners(p.byID[tx.TxID], owners, names); err != nil {
			return nil, err
		}
	}
	var elsewhere, unprovable []charter.Assignment
	for _, a := range list {
		switch tx := p.byID[a.Payment.TxID]; {
		case tx == nil:
			elsewhere = append(elsewhere, a)
		case tx.tag == shownTag{} && (a.Request != 0 || !d.Crowded):
			unprovable = append(unprovable, a)
		}
	}
	if unprovable != nil {
		return elsewhere, Unprovable(unprovable)
	}
	return elsewhere, nil
}

func (p *Payments) checkOwners(tx *transaction, owners map[bitcoin.Outpoint]uint64, names map[bitcoin.Outpoint]name) error {
	if tx.tag == (shownTag{}) {
		return nil
	}
	var ids []name
	payees := p.payees(tx)
	for vout := range payees {
		at := bitcoin.Outpoint{TxID: tx.id, Index: uint32(vout)}
		if number, listed := owners[at]; listed && number == 0 {
			return fmt.Errorf("%s can't be called foreign: its transaction has a tag, as a request's payment has", at.Text())
		} else if id, told := names[at]; told {
			ids = append(ids, id)
		}
	}
	if len(ids) < len(payees) {
		return fmt.Errorf("the records have the ids of only %d of the %d payments in transaction %v, and its tag can prove only all together", len(ids), len(payees), tx.id)
	} else if !slices.Contains(p.tagsOf(ids...), tx.tag) {
		return fmt.Errorf("the records give transaction %v to other ids than its tag shows", tx.id)
	}
	return nil
}

package salvage

import (
	"context"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
)

// ReadUndone finds the signer's deposits that the chain lacks. A deposit that a reorganisation undid stays valid, and so
// does every payment that was signed from it. Both can be mined after the old addresses were emptied, so an id
// that passed for unpaid would be paid twice. The simulated ledger never takes back a deposit that it lost.
// It also sets [Payments.Forged].
func (p *Payments) ReadUndone(ctx context.Context, node ledger.Node, disk treasury.Remains) error {
	if !disk.Charter().OnBitcoin() {
		return nil
	}
	seen, lookalikes := map[bitcoin.TxID]bool{}, ledger.Lookalikes{}
	err := ledger.EachEntry(ctx, node.Watch([]byte(p.homes[0][0])), p.head, func(e ledger.Entry) {
		lookalikes.Add(&e)
		for _, d := range slices.Concat(e.Deposits, e.Lookalikes) { // no payment from a lookalike can be mined
			for _, c := range d.Coins {
				seen[c.TxID] = true
			}
		}
	})
	if err != nil {
		return fmt.Errorf("reading the ledger: %w", err)
	}
	return disk.EachDeposit(func(d treasury.Deposit) {
		if lookalikes[d.Treasury][d.Outpoint] {
			p.Forged = append(p.Forged, d)
		}
		if !seen[d.TxID] {
			p.undone, seen[d.TxID] = append(p.undone, d.TxID), true
		}
	})
}

// Undone is the transactions of the deposits that a signer had, and that the chain lacks.
type Undone []bitcoin.TxID

func (u Undone) Error() string {
	return fmt.Sprintf("the chain lacks %d transactions that the group had as deposits; they can still be mined, and so can the payments that spend them", len(u))
}

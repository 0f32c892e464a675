package salvage

import (
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
)

// CheckStuck fails if an unconfirmed transaction makes a payment that the folder has no template of. A handover has the id
// of each that it has as unpaid, so no successor is resumed while that can be mined. Any other's id may be missing.
func (p *Payments) CheckStuck(unconfirmed []ledger.Transaction, disk treasury.Remains) error {
	stuck := &Payments{byID: map[bitcoin.TxID]*transaction{}, homes: p.homes, leftOut: p.foreign} // one that is mined is listed after all
	for _, t := range unconfirmed {
		parsed, err := bitcoin.ParseTx(t.Raw)
		if err != nil {
			return err
		} else if t.Unwatched || int(t.Treasury) >= len(p.homes) {
			return fmt.Errorf("%w, in the unconfirmed transaction %v", ErrUnknownAddress, parsed.TxID)
		}
		stuck.add(parsed, t)
		if tx := stuck.byID[parsed.TxID]; !slices.ContainsFunc(tx.outputs, func(out output) bool { return stuck.payers(tx, out) != nil }) {
			delete(stuck.byID, tx.id)
		}
	}
	for number := disk.Requests(); number > disk.Charter().Predecessor.Requests && len(stuck.byID) > 0; number-- {
		r, err := disk.Request(number)
		if err != nil {
			return err
		}
		delete(stuck.byID, r.TxID)
	}
	for id := range stuck.byID {
		return fmt.Errorf("this data folder has no request for the unconfirmed payment %v, so a successor could make it again; "+
			"use a folder that has, wait until it is confirmed, or name a thief's address with --foreign", id)
	}
	return nil
}

package succession

import (
	"context"
	"fmt"
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/audit"
)

// CheckNoCircle fails if the successor has the address of a group that old descends from. That
// group's signers may still run, and would sweep the funds on to old again, for ever.
//
// A group that closed before version 4 of the plan handed on no ancestors for [Check] to see. So this follows
// the sweeps on the ledger, from the successor's address on, to see whether they lead to old's predecessor.
// recordOf returns the node that has an address.
func CheckNoCircle(ctx context.Context, old, successor *charter.Charter, recordOf func(script []byte) audit.Record) error {
	if !old.IsSuccessor() {
		return nil
	}
	start := successor.Wallet().Script()
	seen := map[string]bool{string(start): true, string(old.Wallet().Script()): true} // anyone may pay old
	for next := [][]byte{start}; len(next) > 0; next = next[1:] {
		script := next[0]
		address := bitcoin.FormatAddress(old.Network, script)
		if address == old.Predecessor.Address {
			return rules.EarlierGroup(successor.Address())
		}
		err := recordOf(script).Transactions(ctx, script, 0, math.MaxUint64, func(t ledger.Transaction) error {
			tx, err := bitcoin.ParseTx(t.Raw)
			if err != nil || len(tx.Outputs) != 1 {
				return err
			}
			if to := tx.Outputs[0].Script; bitcoin.IsP2WSH(to) && !seen[string(to)] {
				seen[string(to)], next = true, append(next, to)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("reading the history of %s: %w", address, err)
		}
	}
	return nil
}

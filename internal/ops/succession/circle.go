package succession

import (
	"context"
	"fmt"
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/audit"
)

// CheckNoCircle fails if the successor has the address of a group that old descends from. That
// group's signers may still run, and would sweep the funds on to old again, for ever.
//
// A group that closed before version 4 of the plan handed on no ancestors for [Check] to see. So this goes back
// from old through the listed charters. It then follows the sweeps on the ledger, from the successor's address on,
// to see whether they lead to one of those ancestors.
// recordOf returns the node that has an address.
func CheckNoCircle(ctx context.Context, old, successor *charter.Charter, listed []*charter.Charter, recordOf func(script []byte) audit.Record) error {
	if !old.IsSuccessor() {
		return nil
	}
	ancestors := map[string]bool{}
	for heirs := []*charter.Charter{old}; len(heirs) > 0; heirs = heirs[1:] {
		if address := heirs[0].Predecessor.Address; address != "" && !ancestors[address] {
			ancestors[address] = true
			heirs = append(heirs, slices.DeleteFunc(slices.Clone(listed), func(c *charter.Charter) bool { return c.Address() != address })...)
		}
	}
	start := successor.Wallet().Script()
	seen := map[string]bool{string(start): true, string(old.Wallet().Script()): true} // anyone may pay old
	for next := [][]byte{start}; len(next) > 0; next = next[1:] {
		script := next[0]
		address := bitcoin.FormatAddress(old.Network, script)
		if ancestors[address] {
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

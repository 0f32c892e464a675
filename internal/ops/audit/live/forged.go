package live

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/ops/audit"
)

// checkLookalikes names each of the ledger's lookalikes that a treasury has counted as a deposit. Only a treasury that
// was sent one has its deposits listed.
func (r *run) checkLookalikes(ctx context.Context, progress func()) error {
	if !r.Charter.OnBitcoin() {
		return nil
	}
	lookalikes, err := ledger.ReadLookalikes(ctx, r.Ledger.Watch(r.Charter.Wallet().Script()), r.report.Position, progress)
	if err != nil {
		return fmt.Errorf("reading the ledger: %w", err)
	}
	for _, treasury := range slices.Sorted(maps.Keys(lookalikes)) {
		if _, audited := r.successors[treasury]; !audited {
			continue
		}
		for page := (client.Deposits{More: true}); page.More; progress() {
			if page, err = r.Deposits(ctx, treasury, page.Next); err != nil {
				return fmt.Errorf("listing deposits: %w", err)
			}
			for _, d := range page.Deposits {
				txid, err := bitcoin.ParseTxID(d.TxID)
				if err != nil {
					return fmt.Errorf("listing deposits: %w", err)
				}
				if lookalikes[treasury][bitcoin.Outpoint{TxID: txid, Index: d.Index}] {
					r.report.Forged = append(r.report.Forged, d)
					r.report.Fail(audit.ForgedDeposit, "%s:%d pays a script that only begins like %s, and nobody can spend it", d.TxID, d.Index, d.Address)
				}
			}
		}
	}
	return nil
}

package live

import (
	"context"
	"fmt"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// readFrozen returns each coin of a treasury that was frozen and is not released, with the script that the operators have sent
// it back to, if any. It must follow the reading of the ledger's books, since a return follows its vote.
func (r *run) readFrozen(ctx context.Context, treasury uint32, progress func()) (frozen map[bitcoin.Outpoint][]byte, err error) {
	frozen = map[bitcoin.Outpoint][]byte{}
	for page := (client.Screened{More: true}); page.More; progress() {
		if page, err = r.Screened(ctx, treasury, page.Next); err != nil {
			return nil, fmt.Errorf("listing screened deposits: %w", err)
		}
		for _, d := range page.Screened {
			coin, bad := request.ParseCoin("coin", d.Coin)
			if bad != nil {
				return nil, fmt.Errorf("listing screened deposits: %w", bad)
			}
			if d.Status == wire.Released {
				continue
			}
			frozen[coin], _ = bitcoin.ParseAddress(r.Charter.Network, d.ReturnTo) // with none, no transaction may spend it
			if d.Status != wire.Returned {
				r.report.Frozen += bitcoin.Amount(d.ScreenedAmount)
			}
		}
	}
	return frozen, nil
}

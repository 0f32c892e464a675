package live

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// readAllFrozen calls [run.readFrozen] for each treasury, several at once.
func (r *run) readAllFrozen(ctx context.Context, progress func()) (map[uint32]map[bitcoin.Outpoint][]byte, error) {
	all := map[uint32]map[bitcoin.Outpoint][]byte{}
	if r.Screened == nil {
		return all, nil
	}
	var mu sync.Mutex
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(listsAtOnce)
	for treasury := range r.successors {
		reading.Go(func() error {
			frozen, held, err := r.readFrozen(ctx, treasury, func() {
				mu.Lock()
				defer mu.Unlock()
				progress()
			})
			mu.Lock()
			defer mu.Unlock()
			all[treasury], r.report.Frozen = frozen, r.report.Frozen+held
			return err
		})
	}
	return all, reading.Wait()
}

// readFrozen returns each coin of a treasury that was frozen and is not released, with the script that the operators have sent
// it back to, if any, and the sum of those that are not returned. It must follow the reading of the ledger's books, since a return follows its vote.
func (r *run) readFrozen(ctx context.Context, treasury uint32, progress func()) (frozen map[bitcoin.Outpoint][]byte, held bitcoin.Amount, err error) {
	frozen = map[bitcoin.Outpoint][]byte{}
	for page := (client.Screened{More: true}); page.More; progress() {
		if page, err = r.Screened(ctx, treasury, page.Next); err != nil {
			return nil, 0, fmt.Errorf("listing screened deposits: %w", err)
		}
		for _, d := range page.Screened {
			coin, bad := request.ParseCoin("coin", d.Coin)
			if bad != nil {
				return nil, 0, fmt.Errorf("listing screened deposits: %w", bad)
			}
			if d.Status == wire.Released {
				continue
			}
			frozen[coin], _ = bitcoin.ParseAddress(r.Charter.Network, d.ReturnTo) // with none, no transaction may spend it
			if d.Status != wire.Returned {
				held += bitcoin.Amount(d.ScreenedAmount)
			}
		}
	}
	return frozen, held, nil
}

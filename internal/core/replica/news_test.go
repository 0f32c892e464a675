package replica

import (
	"math"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

func TestABlockTakesAsManyReportsAsItsPeersAccept(t *testing.T) {
	for name, c := range map[string]struct {
		deposit func(i int) bitcoin.Coin
		reports int
	}{
		"small deposits": {func(int) bitcoin.Coin { return bitcoin.Coin{Amount: 1e6} }, 16},
		"the largest": {func(i int) bitcoin.Coin {
			return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{byte(i)}, Index: math.MaxUint32}, Amount: bitcoin.MaxAmount}
		}, 5},
	} {
		deposits := make([]bitcoin.Coin, ledger.MaxEntryEvents-1)
		for i := range deposits {
			deposits[i] = c.deposit(i)
		}
		r := founded(t, seven)
		for position := range uint64(30) {
			r.running.follower.reports = append(r.running.follower.reports, treasury.Report{Position: position + 1, Deposits: bitcoin.PackCoins(deposits...)})
		}
		own := &Content{Payload: &treasury.Payload{Speaks: treasury.Version}}
		r.running.follower.takeNews(own.Payload)
		b := &order.Block{Format: order.BlockFormat, Payload: own.Append(nil)}
		err := (contents{seven.Charter}).Decode(b)
		if err != nil || len(own.Payload.Reports) != c.reports || len(b.Payload) > order.MaxPayload*3/10 {
			t.Errorf("%s: %d reports in %d bytes, %v", name, len(own.Payload.Reports), len(b.Payload), err)
		}
	}
}

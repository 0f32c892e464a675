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
		}, 4},
	} {
		deposits := make([]bitcoin.Coin, ledger.MaxEntryEvents-1)
		for i := range deposits {
			deposits[i] = c.deposit(i)
		}
		r := founded(t, seven)
		r.cfg.Limits.BriefFrom = math.MaxInt // as after a brief report has failed
		f, paid := r.running.follower, []ledger.Deposit{{Coins: deposits}}
		after := f.Open()
		for i := range uint64(30) {
			f.Observe(start, ledger.Update{Entries: []ledger.Entry{{Position: after.Position + i + 1, Deposits: paid}}})
		}
		f.Advance(start, true)
		own := &Content{Payload: &treasury.Payload{Speaks: treasury.Version}}
		r.running.follower.TakeNews(own.Payload)
		b := &order.Block{Format: order.BlockFormat, Payload: own.Append(nil)}
		err := (contents{seven.Charter}).Decode(b)
		if err != nil || len(own.Payload.Reports) != c.reports || len(b.Payload) > order.MaxPayload*3/10 {
			t.Errorf("%s: %d reports in %d bytes, %v", name, len(own.Payload.Reports), len(b.Payload), err)
		}
	}
}

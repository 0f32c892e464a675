package node

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/room"
	"quorate/internal/core/ledger"
	"sync/atomic"
	"testing"
)

func TestAFullNodeFinishesPaymentsAndMintsNothing(t *testing.T) {
	t.Parallel()
	var level atomic.Int32
	r := run(t, Config{room: func() room.Reading { return room.Reading{Level: room.Level(level.Load())} }})
	payer, paid := newTreasury(t, 1), newTreasury(t, 2)
	coins := r.fund(t, payer, 1)
	level.Store(int32(room.Full))
	r.spendsOnce(t, paid, r.send(t, payer, coins[0], paid.Script()))
	for _, full := range []bool{true, false} {
		if err := r.client.Mint(t.Context(), payer.Script(), "", []bitcoin.Amount{1}); (err != nil) != full {
			t.Errorf("full: %v, and the faucet says %v", full, err)
		}
		told := !full
		_ = r.client.Watch(payer.Script()).Follow(t.Context(), ledger.Point{}, func(u ledger.Update) error { told = u.Room == room.Full; return errEnough })
		if told != full {
			t.Errorf("full: %v, and the feed says %v", full, told)
		}
		level.Store(int32(room.Low))
	}
}

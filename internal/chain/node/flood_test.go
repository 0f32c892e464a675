package node

import (
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

func TestADepositOvertakesANeighboursFlood(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.widen(t, g, ledger.Range{Treasury: 1})
	flooded := make(chan error, 1)
	go func() { flooded <- r.client.MintMany(t.Context(), g.Script(), "flood", 1, ledger.MaxDeposit) }()
	eventually(t, "the flood has begun", func() bool { return r.books(t, g)[0].Coins > 0 })
	must(t, r.client.Mint(t.Context(), g.at(1, 0), "", []bitcoin.Amount{testCoin}))
	must(t, <-flooded)
	if all := r.arrivals(t, g.Script()); len(all) != ledger.MaxDeposit+1 || all[ledger.MaxDeposit].at.Treasury == 1 {
		t.Errorf("%d deposits, and the last is %v", len(all), all[len(all)-1])
	}
}

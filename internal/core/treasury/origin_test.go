package treasury_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func worldWithAddresses(plan int, screens bool) *treasurytest.World {
	return treasurytest.Speaking(plan).New(memstore.New().State, treasurytest.Coins(10, 1e8), func(c *charter.Charter) {
		c.PlanVersion, c.Policy.Addresses = plan, 10
		if screens {
			screenIn(&c.Policy)
		}
	})
}

func deliverOne(t *testing.T, w *treasurytest.World, d ledger.Deposit) bitcoin.Coin {
	d.Coins = []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}}, Amount: 1e6}}
	w.Deliver(d)
	require.True(t, w.Settle(1000))
	return d.Coins[0]
}

func creditedOrigin(t *testing.T, w *treasurytest.World) ledger.Origin {
	listed, _, err := w.First().Deposits(0, 10)
	require.NoError(t, err)
	require.Len(t, listed, 1)
	return listed[0].From
}

func TestADepositsOriginAndWhetherItIsFrozen(t *testing.T) {
	const outside, itself, predecessor, back = ledger.Outside, ledger.Itself, ledger.Predecessor, ledger.ReturnHops
	type verdict struct {
		origin ledger.Origin
		frozen bool
	}
	for name, c := range map[string]struct {
		ledger.Deposit
		plan7, later verdict
	}{
		"a stranger's":                      {ledger.Deposit{Index: 7}, verdict{outside, true}, verdict{outside, true}},
		"a stranger's sweep":                {ledger.Deposit{Hops: 1}, verdict{outside, true}, verdict{outside, true}},
		"a payment to itself":               {ledger.Deposit{Index: 7, From: itself}, verdict{itself, false}, verdict{itself, false}},
		"a return to itself":                {ledger.Deposit{Index: 7, From: itself, Hops: back}, verdict{itself, false}, verdict{outside, true}},
		"a sweep, or its imitation":         {ledger.Deposit{From: predecessor, Hops: 1}, verdict{predecessor, false}, verdict{predecessor, true}},
		"a salvage's move":                  {ledger.Deposit{From: predecessor}, verdict{predecessor, true}, verdict{predecessor, true}},
		"a return to the home":              {ledger.Deposit{From: predecessor, Hops: back}, verdict{predecessor, false}, verdict{outside, true}},
		"a return of plan 7 to a customer":  {ledger.Deposit{Index: 7, From: predecessor, Hops: 1}, verdict{predecessor, false}, verdict{outside, true}},
		"a recovered payment to a customer": {ledger.Deposit{Index: 7, From: predecessor}, verdict{predecessor, true}, verdict{outside, true}},
	} {
		for plan, want := range map[int]verdict{7: c.plan7, treasury.Version: c.later} {
			w := worldWithAddresses(plan, false)
			deliverOne(t, w, c.Deposit)
			require.Equal(t, want.origin, creditedOrigin(t, w), "%s, under plan %d", name, plan)

			w = worldWithAddresses(plan, true)
			coin := deliverOne(t, w, c.Deposit)
			require.Equal(t, want.frozen, w.Summary().Frozen > 0, "%s, under plan %d", name, plan)
			releaseAs(w, "ann", coin)
			require.True(t, w.Settle(1000))
			require.Equal(t, want.origin, creditedOrigin(t, w), "%s, after a release under plan %d", name, plan)
		}
	}
}

func TestACustomersCoinThatPlan7FrozeIsCreditedFromOutside(t *testing.T) {
	w := worldWithAddresses(7, true)
	coin := deliverOne(t, w, ledger.Deposit{Index: 7, From: ledger.Predecessor})
	for w.Speaks = treasury.Version; w.Version() < treasury.Version; {
		w.Step()
	}
	releaseAs(w, "ann", coin)
	require.True(t, w.Settle(1000))
	require.Equal(t, ledger.Outside, creditedOrigin(t, w))
}

package api

import (
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func moveBudgetOf(b charter.MoveBudget) wire.MoveBudget {
	return wire.MoveBudget{FeeRate: int64(b.FeeRate), Percent: b.Share.Percent(), Daily: int64(b.Daily)}
}

func movesOf(m treasury.Moves) *wire.Moves {
	if m == (treasury.Moves{}) {
		return nil
	}
	return &wire.Moves{
		Budget: moveBudgetOf(m.Budget), Spent: int64(m.Spent), Fees: int64(m.Fees), Waits: string(m.Waits),
		Moved:       wire.Holding{Coins: m.Moved.Coins, Amount: int64(m.Moved.Amount)},
		Unconfirmed: wire.Holding{Coins: m.Unconfirmed.Coins, Amount: int64(m.Unconfirmed.Amount)},
	}
}

package main

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/client"
	"quorate/internal/core/treasury"
	"quorate/internal/ops/members"
	"quorate/internal/ops/review"
	"quorate/internal/server/api/wire"
)

// movesOf takes the middle one of the signers' words on each figure, as [holdingOf] does. It returns nil if too few tell of moves.
func movesOf(c *client.Committee, reports []healthReport) *wire.Moves {
	var said []wire.Moves
	for _, r := range reports {
		if r.Ready && r.Moves != nil {
			said = append(said, *r.Moves)
		}
	}
	if len(said) <= 2*c.Charter.Liars() {
		return nil
	}
	return &wire.Moves{
		Budget: wire.MoveBudget{
			FeeRate: middle(said, func(m wire.Moves) int64 { return m.Budget.FeeRate }),
			Percent: middle(said, func(m wire.Moves) float64 { return m.Budget.Percent }),
			Daily:   middle(said, func(m wire.Moves) int64 { return m.Budget.Daily }),
		},
		Spent: middle(said, func(m wire.Moves) int64 { return m.Spent }),
		Fees:  middle(said, func(m wire.Moves) int64 { return m.Fees }),
		Moved: middleHolding(said, func(m wire.Moves) wire.Holding { return m.Moved }),
		Waits: middle(said, func(m wire.Moves) string { return m.Waits }),

		Unconfirmed: middleHolding(said, func(m wire.Moves) wire.Holding { return m.Unconfirmed }),
	}
}

func middle[T any, F cmp.Ordered](said []T, field func(T) F) F {
	var values []F
	for _, each := range said {
		values = append(values, field(each))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func middleHolding[T any](said []T, field func(T) wire.Holding) wire.Holding {
	return wire.Holding{
		Coins:  middle(said, func(each T) uint64 { return field(each).Coins }),
		Amount: middle(said, func(each T) int64 { return field(each).Amount }),
	}
}

func printMoves(m *wire.Moves) {
	if m == nil {
		return
	}
	if budget := review.DecodeMoveBudget(m.Budget); budget.IsZero() {
		fmt.Fprintln(stdout, "Moves of old coins are stopped.")
	} else {
		fmt.Fprintf(stdout, "Old coins move %s.\n%s.\n", members.Budget(budget), treasury.MoveWait(m.Waits).Sentence())
	}
	fmt.Fprintf(stdout, "Moves have taken %d satoshis in %d coins, for %d in fees, of which %d in the last 24 hours.\n", m.Moved.Amount, m.Moved.Coins, m.Fees, m.Spent)
	if u := m.Unconfirmed; u.Coins > 0 {
		fmt.Fprintf(stdout, "Of those, %d satoshis in %d coins still lie in old wallets, since their moves are not confirmed. The wallets' figures count them as moved.\n", u.Amount, u.Coins)
	}
}

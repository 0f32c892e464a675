package main

import (
	"context"
	"time"

	// The one import from the product: the client for the ledger's binary calls (internal/chain/protocol).
	"quorate/internal/chain/remote"
)

type totals struct {
	Head    uint64 `json:"head"` // the latest position
	Unspent int64  `json:"unspent"`
	Coins   int64  `json:"coins"`
	Mempool int64  `json:"mempool"`
}

type transaction struct {
	Position uint64 `json:"position"`
	Fee      int64  `json:"fee"`
	Raw      []byte `json:"raw"`
}

// A ledger is one treasury's part of a ledger node. The type parameters below stand for types of
// the product, which this package does not import.
type ledger struct {
	client *remote.Client
	script []byte
}

func newLedger(g *group) ledger {
	client := remote.New(g.ledger.address, g.ledger.key)
	if g.faucet != nil {
		client = client.WithCredential(g.faucet)
	}
	return ledger{client, g.script}
}

func (l ledger) totals(ctx context.Context) (totals, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	t, err := l.client.Totals(ctx, l.script)
	return totals{t.Head, int64(t.Unspent), int64(t.Coins), int64(t.Mempool)}, err
}

// mint deposits count coins. Repeating it with the same name mints no more.
func (l ledger) mint(ctx context.Context, name string, count int, amount int64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return mintWith(ctx, l.client.Mint, l.script, name, count, amount)
}

func mintWith[A ~int64](ctx context.Context, mint func(context.Context, []byte, string, []A) error, script []byte, name string, count int, amount int64) error {
	amounts := make([]A, count)
	for i := range amounts {
		amounts[i] = A(amount)
	}
	return mint(ctx, script, name, amounts)
}

// transactions passes each the spends that confirmed at positions in (after, upTo].
func (l ledger) transactions(ctx context.Context, after, upTo uint64, each func(transaction)) error {
	tx, visit := visitor(l.client.Transactions)
	return l.client.Transactions(ctx, l.script, after, upTo, visit(func() {
		each(transaction{tx.Position, int64(tx.Fee), tx.Raw})
	}))
}

// visitor makes a callback for a listing, which stores each element in current before it calls f.
func visitor[T any](func(context.Context, []byte, uint64, uint64, func(T) error) error) (current *T, visit func(f func()) func(T) error) {
	current = new(T)
	return current, func(f func()) func(T) error {
		return func(element T) error {
			*current = element
			f()
			return nil
		}
	}
}

package remote

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// Mint deposits a coin of each amount, at most [ledger.MaxDeposit], at script. It returns once
// they are confirmed, which takes the node's delay, so a steady load calls it concurrently.
// key names the deposit: repeating the call mints nothing more, and other amounts are refused.
func (c *Client) Mint(ctx context.Context, script []byte, key string, amounts []bitcoin.Amount) error {
	coins := ledger.Minted(script, key, amounts)
	return c.deposit(ctx, script, protocol.Faucet, bound(key, bitcoin.AppendCoins(nil, coins), coinAfter(script, key, len(coins))), coins, nil)
}

// MintMany is Mint for any number of coins of one amount. Repeating it mints what an interrupted call left out.
func (c *Client) MintMany(ctx context.Context, script []byte, id string, amount bitcoin.Amount, count int) error {
	keyFrom := func(done int) string { return fmt.Sprintf("faucet %d %s", done, id) }
	rest := count % ledger.MaxDeposit
	beyond := coinAfter(script, keyFrom(count-rest), rest)
	for done := 0; done < count; done += ledger.MaxDeposit {
		key, amounts := keyFrom(done), slices.Repeat([]bitcoin.Amount{amount}, min(count-done, ledger.MaxDeposit))
		call := bound(key, fmt.Appendf(nil, "%d x %d", count, amount), beyond)
		if err := c.deposit(ctx, script, protocol.Faucet, call, ledger.Minted(script, key, amounts), nil); err != nil {
			return err
		}
	}
	return nil
}

// MintAt gives coins, at most [ledger.MaxDeposit], to any of the addresses of the group at script. It waits until the
// group watches them, but not for the node's delay. Repeating it under the same key mints nothing more.
func (c *Client) MintAt(ctx context.Context, script []byte, key string, grants []ledger.Grant) error {
	amounts, labels := make([]bitcoin.Amount, len(grants)), make(protocol.Labels, len(grants))
	for i, g := range grants {
		amounts[i], labels[i].Place = g.Amount, protocol.Place{Treasury: g.Treasury, Index: g.Index}
	}
	return c.deposit(ctx, script, protocol.Opening, protocol.Deposit, ledger.Minted(script, "\x00grants "+key, amounts), labels)
}

// WhileAnswering returns a context that ends once the node has left a question about script unanswered for
// as long as patience. A deposit can have no deadline of its own, since it takes the node's delay.
func (c *Client) WhileAnswering(ctx context.Context, script []byte, patience time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for sleep.For(ctx, patience/10) {
			silence := time.AfterFunc(patience, func() { cancel(fmt.Errorf("the node was silent for %v", patience)) })
			_, _ = c.Totals(ctx, script) // the deposit meets any other failure itself
			silence.Stop()
		}
	}()
	return ctx, func() { cancel(nil) }
}

// coinAfter returns the coin that follows the first count which are minted under key.
func coinAfter(script []byte, key string, count int) bitcoin.Outpoint {
	return ledger.Minted(script, key, make([]bitcoin.Amount, count+1))[count].Outpoint
}

// bound returns the deposit call that ties key to content.
func bound(key string, content []byte, beyond bitcoin.Outpoint) string {
	b := protocol.Binding{ID: sha256.Sum256([]byte(key)), Content: sha256.Sum256(content), Beyond: beyond}
	return fmt.Sprintf("%s?%s=%v", protocol.Deposit, protocol.BindingParameter, b)
}

// Fund gives a new address its opening coins, any number of them, without the node's delay. It
// returns the position of their last entry; [ledger.Opening] says what the entries hold.
// Repeating the call with the same amounts mints only what an interrupted call left out.
func (c *Client) Fund(ctx context.Context, script []byte, amounts iter.Seq[bitcoin.Amount]) (position uint64, err error) {
	batch := make([]bitcoin.Coin, 0, ledger.MaxDeposit)
	for entry := range ledger.Opening(script, amounts) {
		position++
		if batch = append(batch, entry...); len(batch) == ledger.MaxDeposit {
			if err := c.Deposit(ctx, script, protocol.Opening, batch); err != nil {
				return 0, err
			}
			batch = batch[:0]
		}
	}
	return position, c.Deposit(ctx, script, protocol.Opening, batch)
}

// Deposit creates exactly these coins at script, and returns once they are confirmed. Coins that
// share a txid must stand together, by rising index. Those of a txid that the address has seen
// before are left out.
func (c *Client) Deposit(ctx context.Context, script []byte, source protocol.Source, coins []bitcoin.Coin) error {
	return c.deposit(ctx, script, source, protocol.Deposit, coins, nil)
}

func (c *Client) deposit(ctx context.Context, script []byte, source protocol.Source, call string, coins []bitcoin.Coin, labels protocol.Labels) error {
	if len(coins) > ledger.MaxDeposit {
		return fmt.Errorf("a deposit of %d coins is above the limit of %d", len(coins), ledger.MaxDeposit)
	}
	_, err := c.call(ctx, script, call, protocol.AppendDeposit(nil, source, coins, labels))
	return err
}

package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// Totals implements [ledger.History].
func (c *Client) Totals(ctx context.Context, script []byte) (totals ledger.Totals, err error) {
	err = c.callJSON(ctx, script, protocol.Totals, &totals)
	return totals, err
}

// Delivered implements [ledger.Courier].
func (c *Client) Delivered(ctx context.Context, script []byte) (d ledger.Delivery, err error) {
	err = c.callJSON(ctx, script, protocol.Delivered, &d)
	return d, err
}

// Endpoint implements [ledger.Watching].
func (c *Client) Endpoint() string { return c.endpoint }

// GroupsAt implements [ledger.Watching].
func (c *Client) GroupsAt(ctx context.Context, scripts []string) (map[string]string, error) {
	groups := map[string]string{}
	for some := range slices.Chunk(scripts, protocol.MaxAsked) {
		limited, cancel := context.WithTimeout(ctx, protocol.Silence)
		answer, err := c.call(limited, noScript, protocol.Groups, protocol.AppendScripts(nil, some))
		if cancel(); err != nil {
			return nil, err
		}
		r := codec.NewReader(answer)
		for pairs := protocol.ReadScripts(r); len(pairs) >= 2; pairs = pairs[2:] {
			groups[pairs[0]] = pairs[1]
		}
		if err := r.Close(); err != nil {
			return nil, c.wrap(err)
		}
	}
	return groups, nil
}

// Strays implements [ledger.Keeping].
func (c *Client) Strays(ctx context.Context, each func([]string) error) error {
	err := c.stream(ctx, noScript, protocol.Strays, listingPatience, succeeded, func(r *codec.Reader) error {
		scripts := protocol.ReadScripts(r)
		if err := r.Close(); err != nil {
			return c.wrap(err)
		}
		return each(scripts)
	})
	if errors.Is(err, ledger.ErrNotFound) {
		return fmt.Errorf("%w: the node can't list them; upgrade it, which also brings them to their groups", err)
	}
	return err
}

// StrayCoins implements [ledger.Keeping].
func (c *Client) StrayCoins(ctx context.Context, script []byte) (all []bitcoin.Coin, _ error) {
	err := c.streamCoins(ctx, script, protocol.StrayCoins, func(coins []bitcoin.Coin) error {
		all = append(all, coins...)
		return nil
	})
	return all, err
}

func (c *Client) callJSON(ctx context.Context, script []byte, call string, into any) error {
	answer, err := c.call(ctx, script, call, nil)
	if err != nil {
		return err
	}
	return c.wrap(json.Unmarshal(answer, into))
}

// Transaction implements [ledger.Node].
func (c *Client) Transaction(ctx context.Context, script []byte, id bitcoin.TxID) (ledger.Transaction, error) {
	answer, err := c.call(ctx, script, protocol.Transactions+"/"+id.String(), nil)
	if err != nil {
		return ledger.Transaction{}, err
	}
	r := codec.NewReader(answer)
	tx := protocol.ReadTransaction(r)
	return tx, c.wrap(r.Close())
}

// Transactions implements [ledger.History].
func (c *Client) Transactions(ctx context.Context, script []byte, after, upTo uint64, each func(ledger.Transaction) error) error {
	call := fmt.Sprintf("%s?after=%d&upto=%d", protocol.Transactions, after, upTo)
	return c.stream(ctx, script, call, listingPatience, succeeded, func(r *codec.Reader) error {
		for r.Len() > 0 {
			tx := protocol.ReadTransaction(r)
			if r.Err() != nil {
				break
			}
			tx.Raw = bytes.Clone(tx.Raw)
			if err := each(tx); err != nil {
				return err
			}
		}
		return c.wrap(r.Close())
	})
}

// Books implements [ledger.Books].
func (c *Client) Books(ctx context.Context, script []byte, each func(uint32, ledger.Totals) error) error {
	return c.stream(ctx, script, protocol.Books, listingPatience, succeeded, func(r *codec.Reader) error {
		for r.Len() > 0 {
			treasury, totals := protocol.ReadTotals(r)
			if r.Err() != nil {
				break
			}
			if err := each(treasury, totals); err != nil {
				return err
			}
		}
		return c.wrap(r.Close())
	})
}

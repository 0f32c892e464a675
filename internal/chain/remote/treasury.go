package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// listingPatience is how long a listing may pause between frames.
const listingPatience = time.Minute

// Watch implements [ledger.Node]. The result is also a [ledger.Paced], a [ledger.Preparing] and a [ledger.Vouching].
func (c *Client) Watch(scripts ...[]byte) ledger.Ledger {
	return &treasury{client: c, script: scripts[0], scripts: scripts, watch: newWatch()}
}

type treasury struct {
	client  *Client
	script  []byte
	scripts [][]byte // with its predecessor's
	watch   *watch
}

func (t *treasury) Submit(ctx context.Context, txs [][]byte) ([]ledger.Result, error) {
	results := make([]ledger.Result, len(txs))
	for done := 0; done < len(txs); {
		n, size := fitting(txs[done:])
		answer, err := t.client.call(ctx, t.script, protocol.Submit, protocol.AppendTxs(make([]byte, 0, size), txs[done:][:n]))
		if err != nil {
			return nil, err
		}
		r := codec.NewReader(answer)
		protocol.ReadResults(r, results[done:][:n])
		if err := r.Close(); err != nil {
			return nil, t.client.wrap(err)
		}
		done += n
	}
	return results, nil
}

// fitting returns how many of txs go into the next request, and a bound on its size.
func fitting(txs [][]byte) (n, size int) {
	const lengthSize = 4
	size = lengthSize
	for n < min(len(txs), protocol.MaxSubmit) && size < protocol.MaxBody/2 {
		n, size = n+1, size+lengthSize+len(txs[n])
	}
	return n, size
}

func (t *treasury) Follow(ctx context.Context, after ledger.Point, each func(ledger.Update) error) error {
	var (
		at    ledger.Point
		terms ledger.Terms // a treasury has one node, so that can't lag
	)
	accept := func(answer *http.Response) (err error) {
		t.client.feeds.Add(1)
		terms.Delay, _ = time.ParseDuration(answer.Header.Get(protocol.DelayHeader) + "ms") // only advice
		at, err = feedStart(answer, after)
		return err
	}
	call := fmt.Sprintf("%s?after=%d&%s", protocol.Feed, after.Position, protocol.Labelled) + t.ownCharter() + t.watch.ownWallets()
	defer t.keepWatching(ctx)()
	err := t.client.stream(ctx, t.script, call, protocol.Silence, accept, func(r *codec.Reader) error {
		frame := protocol.ReadUpdate(r)
		update := ledger.Update{Mempool: frame.Mempool, Current: frame.Current, Room: frame.Room, FeeRate: frame.FeeRate, Terms: terms}
		update.Prepared = t.watch.preparedWallet()
		for _, entry := range frame.Entries {
			if entry.Position != at.Position+1 {
				r.Fail("entry %d came in place of %d", entry.Position, at.Position+1)
			}
			entry.Link(at.Hash)
			at, update.Entries = ledger.Point{Position: entry.Position, Hash: entry.Hash}, append(update.Entries, entry.Of(t.scripts...))
		}
		if err := r.Close(); err != nil {
			return t.client.wrap(err)
		}
		return each(update)
	})
	if err == nil {
		return t.client.wrap(errors.New("the node ended the feed"))
	}
	return err
}

// feedStart returns the point, with its hash, from which the answer to a feed call goes on.
func feedStart(answer *http.Response, after ledger.Point) (ledger.Point, error) {
	header := answer.Header.Get(protocol.PointHeader)
	if header == "" {
		return after, cmp.Or(succeeded(answer), errors.New("the node does not name its history; upgrade it before the signers"))
	}
	found, err := protocol.ParsePoint(header)
	if err != nil {
		return after, err
	}
	return found, cmp.Or(after.CheckAgainst(ledger.Entry{Position: found.Position, Hash: found.Hash}, ledger.Terms{}), succeeded(answer))
}

func (t *treasury) Coins(ctx context.Context, upTo uint64, each func([]bitcoin.Coin) error) error {
	return t.client.streamCoins(ctx, t.script, fmt.Sprintf("%s?upto=%d", protocol.Coins, upTo), each)
}

func (c *Client) streamCoins(ctx context.Context, script []byte, call string, each func([]bitcoin.Coin) error) error {
	return c.stream(ctx, script, call, listingPatience, succeeded, func(r *codec.Reader) error {
		coins := bitcoin.ReadCoins(r, protocol.MaxList)
		if err := r.Close(); err != nil || len(coins) == 0 {
			return c.wrap(err)
		}
		return each(coins)
	})
}

func (t *treasury) Head(ctx context.Context) (uint64, error) {
	totals, err := t.client.Totals(ctx, t.script)
	return totals.Head, err
}

func (t *treasury) Settle(ctx context.Context) (uint64, error) {
	defer t.keepSeating(ctx)()
	if err := t.widen(ctx); err != nil {
		return 0, err
	}
	var totals ledger.Totals
	err := t.client.callJSON(ctx, t.script, protocol.Totals+"?"+protocol.Settled+t.ownCharter(), &totals)
	return totals.Head, err
}

// ownCharter returns a member's [protocol.ChainCode], to end a query with.
func (t *treasury) ownCharter() string {
	if t.watch.member.Witness == nil {
		return ""
	}
	return fmt.Sprintf("&%s=%x", protocol.ChainCode, t.watch.member.ChainCode)
}

package live

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/core/ledger"
	"quorate/internal/ops/audit"
)

// The audit reads the ledger up to one position, the *cut*. A treasury's figures are of some other moment, so they are
// brought back to the cut:
//
//  1. A cursor is read before the cut is chosen. So all that the group had applied by then lies before the cut.
//  2. The statement from there on names each later movement. Those that the ledger has after the cut are *late*, and are undone.
//  3. A late payment to a closed wallet has no row. But the group applies the feed in order, so it has given up the first few.
//
// What differs then is either lost, or yet to be applied by the group.

// Books is what a treasury says of its coins. A [client.Client] is one.
type Books interface {
	Balance(context.Context) (client.Balance, error)
	Statement(context.Context, client.Period) (client.Statement, error)
	Unconfirmed(context.Context) (client.Unconfirmed, error)
	Lists
}

// figures is a treasury's word on its coins at the cut.
type figures struct {
	credited, frozen bitcoin.Amount
	givenUp          bitcoin.Amount // with what was written off, or left uncredited, since
}

func (f figures) sum() bitcoin.Amount { return f.credited + f.frozen + f.givenUp }

// lateEvents is what the ledger has after the cut, up to a position.
type lateEvents struct {
	upTo       uint64
	names      map[string]bool           // of spends and deposits, as [nameOf] gives them
	oldWallets map[uint32][]bitcoin.Coin // each treasury's deposits to wallets that may be closed, in order
}

// nameOf returns the coin of a row that is about one, and otherwise its txid.
func nameOf(row client.Row) string {
	if row.Kind == "deposit" || row.Kind == "frozen" {
		return fmt.Sprint(row.TxID, ":", row.Vout)
	}
	return row.TxID
}

// reading is a treasury's balance, and its statement from the cursor up to that.
type reading struct {
	balance client.Balance
	last    client.Statement // without rows
	rows    []movement
}

type movement struct {
	name           string
	change, frozen int64
}

func (p *placing) read(ctx context.Context, treasury uint32, alive func()) (got reading, err error) {
	books := p.Books(treasury)
	if got.balance, err = books.Balance(ctx); err != nil || got.balance.Cursor == 0 { // a statement takes 0 for the present
		got.last.Closing = got.balance.Available
		return got, err
	}
	for got.last = (client.Statement{Next: min(p.cursor, got.balance.Cursor), More: true}); got.last.More; alive() {
		if got.last, err = books.Statement(ctx, client.Period{After: got.last.Next, Until: got.balance.Cursor}); err != nil {
			return got, err
		}
		for _, row := range got.last.Rows {
			got.rows = append(got.rows, movement{nameOf(row), row.Change, row.FrozenChange})
		}
		got.last.Rows = nil
	}
	return got, nil
}

func (p *placing) readAll(ctx context.Context, treasuries []uint32) ([]reading, error) {
	var mu sync.Mutex
	alive := func() {
		mu.Lock()
		defer mu.Unlock()
		p.alive()
	}
	all := make([]reading, len(treasuries))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(listsAtOnce)
	for i, treasury := range treasuries {
		asking.Go(func() (err error) {
			all[i], err = p.read(ctx, treasury, alive)
			return err
		})
	}
	return all, asking.Wait()
}

// readLateEvents covers all that the group's answers so far rest on.
func (p *placing) readLateEvents(ctx context.Context) error {
	if err := p.Reach(ctx); err != nil {
		return err
	}
	now, err := p.Ledger.Totals(ctx, p.Charter.Wallet().Script())
	if err != nil {
		return fmt.Errorf("reading the ledger: %w", err)
	}
	late, present := &p.late, p.Committee().Wallet().Number()
	err = ledger.EachEntryAfter(ctx, p.feed(), late.upTo, now.Head, func(e ledger.Entry) {
		p.alive()
		late.upTo = e.Position
		for _, id := range e.Spends {
			late.names[id.String()] = true
		}
		for _, d := range e.Deposits {
			for _, coin := range d.Coins {
				late.names[coin.Text()] = true
			}
			if d.Place().Wallet() < present {
				late.oldWallets[d.Treasury] = append(late.oldWallets[d.Treasury], d.Coins...)
			}
		}
	})
	if err != nil {
		return fmt.Errorf("reading the ledger: %w", err)
	}
	return nil
}

// atCut undoes what is late in a reading. held is what the ledger says that the figures must add up to.
func (late *lateEvents) atCut(treasury uint32, got *reading, held bitcoin.Amount) figures {
	f := figures{bitcoin.Amount(got.last.Closing), bitcoin.Amount(got.last.FrozenClosing), bitcoin.Amount(got.balance.GivenUp)}
	taken := map[string]bool{}
	for _, row := range got.rows {
		if late.names[row.name] {
			f.credited, f.frozen, taken[row.name] = f.credited-bitcoin.Amount(row.change), f.frozen-bitcoin.Amount(row.frozen), true
		}
	}
	earlier := f
	for _, coin := range late.oldWallets[treasury] {
		if earlier.sum() > held && !taken[coin.Text()] {
			earlier.givenUp -= coin.Amount
		}
	}
	if earlier.sum() == held && earlier.givenUp >= 0 {
		return earlier
	}
	return f
}

// checkSpendable holds a treasury's pool against its statement. They differ by the coins that templates in flight spend.
// With none in flight, pending can only be confirmed coins that wait for their wallet's holders, as plan 7 counts those.
func (p *placing) checkSpendable(treasury uint32, got *reading) {
	if b := got.balance; b.Available > got.last.Closing || b.InFlight == 0 && b.Available+b.Pending != got.last.Closing {
		p.report.Fail(audit.MisplacedCoins, "treasury %d has %d satoshis available, %d pending and %d transactions in flight, but its statement has %d",
			treasury, b.Available, b.Pending, b.InFlight, got.last.Closing)
	}
}

// compare takes the figures of some treasuries, and returns those whose figures don't add up to their coins.
func (p *placing) compare(ctx context.Context, treasuries []uint32) (differing []uint32, _ error) {
	readings, err := p.readAll(ctx, treasuries)
	if err != nil {
		return nil, fmt.Errorf("reading balances and statements: %w", err)
	}
	if err := p.readLateEvents(ctx); err != nil {
		return nil, err
	}
	for i, treasury := range treasuries {
		p.figures[treasury] = p.late.atCut(treasury, &readings[i], p.held(treasury))
		if p.figures[treasury].sum() != p.held(treasury) {
			differing = append(differing, treasury)
		} else {
			p.checkSpendable(treasury, &readings[i])
		}
	}
	return differing, nil
}

// comparePause is how long a group that may be behind gets before its figures are read again.
const comparePause = 250 * time.Millisecond

// errBehind means that the group has not applied all that the audit has read.
var errBehind = fmt.Errorf("the audit has no verdict, since the group has not applied all that the ledger has confirmed; see 'quorate health': %w", ledger.ErrBehind)

// settleFigures reads them until they add up, or the group has applied the ledger up to the cut. It returns the treasuries
// whose figures still differ.
func (p *placing) settleFigures(ctx context.Context) (differing []uint32, err error) {
	differing = slices.Sorted(maps.Keys(p.successors))
	var gap bitcoin.Amount
	for moved := time.Now(); ; p.alive() {
		group, err := p.Books(p.Scope).Balance(ctx)
		if err != nil {
			return nil, fmt.Errorf("reading balances and statements: %w", err)
		}
		if differing, err = p.compare(ctx, differing); err != nil || len(differing) == 0 {
			return nil, err
		}
		if now := p.gapOf(differing); now != gap {
			gap, moved = now, time.Now()
		}
		waited := time.Since(moved) >= p.Patience
		if p.alive(); p.hasApplied(ctx, group, waited) {
			return differing, nil
		}
		if waited || !p.report.Passed() || !sleep.For(ctx, comparePause) { // a group halts before a spend that is not its own
			return nil, errBehind
		}
	}
}

func (p *placing) gapOf(treasuries []uint32) (gap bitcoin.Amount) {
	for _, treasury := range treasuries {
		gap += p.held(treasury) - p.figures[treasury].sum()
	}
	return gap
}

// hasApplied reports whether a group has come as far as the cut.
//
// On Bitcoin the signers number the entries in their own way, and know that a block is buried a little before they apply it.
// So the figures must have stood still for a while. And signers answer for what is unconfirmed only while level with their nodes.
func (p *placing) hasApplied(ctx context.Context, group client.Balance, waited bool) bool {
	if !p.Charter.OnBitcoin() {
		return group.Position >= p.books.Head()
	}
	if !waited || group.Height < p.height {
		return false
	}
	_, err := p.Books(p.Scope).Unconfirmed(ctx)
	return err == nil
}

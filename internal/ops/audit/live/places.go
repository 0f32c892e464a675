package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/audit"
)

// Every coin at an address of the group is in exactly one place. One that the ledger's feed lacks at the cut is not yet deep.
// Each other is spendable, in flight, frozen, written off or uncredited. A group lists the last kind coin by coin, and has
// sums of the rest. So these must hold for each treasury:
//
//  1. Its coins on the ledger add up to what it has credited, frozen and given up: see figures.go.
//  2. It has given up each of them that lies in a closed wallet. It has given up no other, unless an old wallet is still open,
//     since a closing that is under way or was cancelled writes coins off too.
//  3. Each record of an uncredited payment is of one of those coins.
//  4. Neither the group nor its predecessor has sent an uncredited coin that still lies there.
//
// A coin that others have spent from a closed wallet stays among those that were given up.

// LostCoin is a payment to a closed wallet that the group has no record of, or that it or its predecessor has sent.
type LostCoin struct {
	Coin         string         `json:"coin"` // TXID:INDEX
	Amount       bitcoin.Amount `json:"uncredited_amount"`
	Treasury     uint32         `json:"treasury"`
	Address      string         `json:"address"`
	AddressIndex uint32         `json:"address_index"`
	Wallet       int            `json:"wallet"`
	Origin       string         `json:"origin"`
	Spent        bool           `json:"spent,omitzero"` // by the wallet's old keys
}

// placing is the part of a run that finds each coin's place.
type placing struct {
	*run
	alive func()
	coins *audit.Coins

	// These are from before the cut.
	cursor  uint64
	members *charter.Committee

	height   uint64   // of the cut, on Bitcoin
	closedAt []uint64 // by wallet, the first position at which it is closed
	late     lateEvents
	figures  map[uint32]figures
}

// beginPlacing must come before the ledger's books are read.
func (r *run) beginPlacing(ctx context.Context, coins *audit.Coins, alive func()) (*placing, error) {
	group, err := r.Books(r.Scope).Balance(ctx)
	if err != nil {
		return nil, fmt.Errorf("reading the balance: %w", err)
	}
	p := &placing{run: r, alive: alive, coins: coins, cursor: group.Cursor, members: r.Committee(), figures: map[uint32]figures{}}
	return p, r.Reach(ctx)
}

func (p *placing) feed() ledger.Ledger {
	return p.Ledger.Watch(append([][]byte{p.Charter.Wallet().Script()}, p.Charter.Ancestors()...)...)
}

// held returns the sum of a treasury's coins that the group has not spent by the cut.
func (p *placing) held(treasury uint32) bitcoin.Amount {
	return p.books[treasury].Unspent + p.coins.Abandoned[treasury]
}

// check follows the rest of the audit, so that the group has had time to reach the cut.
func (p *placing) check(ctx context.Context) error {
	p.late = lateEvents{p.books.Head(), map[string]bool{}, map[uint32][]bitcoin.Coin{}}
	if err := p.readFeed(ctx); err != nil {
		return fmt.Errorf("reading the ledger: %w", err)
	}
	differing, err := p.settleFigures(ctx)
	if err != nil {
		return err
	}
	for _, treasury := range differing {
		f := p.figures[treasury]
		p.report.Fail(audit.MisplacedCoins, "the ledger has %d satoshis of treasury %d, which accounts for %d: %d spendable or in flight, %d frozen and %d given up",
			p.held(treasury), treasury, f.sum(), f.credited, f.frozen, f.givenUp)
	}
	lists, err := p.readUncredited(ctx)
	if err != nil {
		return fmt.Errorf("listing uncredited payments: %w", err)
	}
	if len(lists.Records) > 0 { // some may be later than the figures
		if err := p.readLateEvents(ctx); err != nil {
			return err
		}
	}
	apart, err := p.sortCoins(lists.Uncredited)
	if err != nil {
		return err
	}
	p.checkRecords(lists.Uncredited, apart)
	p.report.Frozen = 0
	for _, treasury := range slices.Sorted(maps.Keys(p.figures)) {
		unrecorded, err := p.findUnrecorded(ctx, lists, treasury, apart[treasury])
		if err != nil {
			return fmt.Errorf("looking for uncredited payments that have no record: %w", err)
		}
		p.place(treasury, apart[treasury], lists.Uncredited, unrecorded)
	}
	return nil
}

func (p *placing) readFeed(ctx context.Context) error {
	closures := p.members.Closures()
	return ledger.EachEntry(ctx, p.feed(), p.books.Head(), func(e ledger.Entry) {
		p.alive()
		p.coins.AddEntry(&e)
		p.height = max(p.height, e.Height)
		point := e.Position
		if p.Charter.OnBitcoin() {
			point = e.Height
		}
		for ; len(closures) > 0 && closures[0].From <= point; closures = closures[1:] {
			for len(p.closedAt) < closures[0].Below {
				p.closedAt = append(p.closedAt, e.Position)
			}
		}
	})
}

// uncreditedLists is what a group's signers could say of those payments.
type uncreditedLists struct {
	*Uncredited
	absent bool // they run a release that has no such lists
}

func (p *placing) readUncredited(ctx context.Context) (uncreditedLists, error) {
	if p.Committee().Wallet().Number() == 0 {
		return uncreditedLists{Uncredited: &Uncredited{}}, nil
	}
	lists, err := ReadUncredited(ctx, p.Books(p.Scope), p.alive)
	if isUnknownCall(err) {
		return uncreditedLists{&Uncredited{Unrecorded: true}, true}, nil
	}
	return uncreditedLists{Uncredited: lists}, err
}

// isUnknownCall reports whether signers have refused a read of a treasury that exists, because their release lacks it.
func isUnknownCall(err error) bool {
	no, answered := errors.AsType[*client.Error](err)
	return answered && no.Code == client.CodeNotFound
}

// sortCoins counts the unspent coins. It returns each treasury's that are in a closed wallet or have a record, oldest first.
func (p *placing) sortCoins(lists *Uncredited) (map[uint32][]audit.Coin, error) {
	apart, unspent, present := map[uint32][]audit.Coin{}, map[uint32]bitcoin.Amount{}, p.Committee().Wallet().Number()
	err := p.coins.Each(func(c audit.Coin) {
		if _, audited := p.successors[c.At.Treasury]; !audited {
			return
		}
		if !c.Abandoned {
			if p.report.Coins++; p.report.Coins%aliveEvery == 0 {
				p.alive()
			}
			unspent[c.At.Treasury] += c.Amount
		}
		if p.isClosed(c) || c.At.Wallet() < present && lists.Records[c.Text()].Coin != "" {
			apart[c.At.Treasury] = append(apart[c.At.Treasury], c)
		}
	})
	for _, treasury := range slices.Sorted(maps.Keys(p.successors)) {
		slices.SortFunc(apart[treasury], func(a, b audit.Coin) int {
			return cmp.Or(cmp.Compare(a.Position, b.Position), slices.Compare(a.TxID[:], b.TxID[:]), cmp.Compare(a.Index, b.Index))
		})
		if want := p.books[treasury].Unspent; err == nil && unspent[treasury] != want {
			p.report.Fail(audit.MoneyMismatch, "treasury %d holds %d satoshis, but the ledger's entries leave it coins of %d", treasury, want, unspent[treasury])
		}
	}
	return apart, err
}

// aliveEvery is how many coins are counted between two signs of progress.
const aliveEvery = 1 << 16

func (p *placing) isClosed(c audit.Coin) bool { return c.At.Wallet() < p.members.Open() || c.Abandoned }

// checkRecords finds each record's coin on the ledger.
func (p *placing) checkRecords(lists *Uncredited, apart map[uint32][]audit.Coin) {
	unmatched := maps.Clone(lists.Records)
	for treasury, coins := range apart {
		for _, c := range coins {
			if record := unmatched[c.Text()]; record.Treasury == treasury && record.UncreditedAmount == int64(c.Amount) {
				delete(unmatched, c.Text())
			}
		}
	}
	for _, coin := range slices.Sorted(maps.Keys(unmatched)) {
		record := unmatched[coin]
		if _, audited := p.successors[record.Treasury]; audited && !p.late.names[coin] {
			p.report.Fail(audit.MisplacedCoins, "treasury %d lists %d satoshis in %s as not credited, but the ledger has no such coin in an old wallet",
				record.Treasury, record.UncreditedAmount, coin)
		}
	}
}

// findUnrecorded returns those of a treasury's coins that plan 7 left uncredited.
func (p *placing) findUnrecorded(ctx context.Context, lists uncreditedLists, treasury uint32, coins []audit.Coin) (_ map[bitcoin.Outpoint]bool, err error) {
	found, missing := map[bitcoin.Outpoint]bool{}, p.figures[treasury].givenUp
	if !lists.Unrecorded || len(coins) == 0 {
		return found, nil
	}
	if !lists.absent {
		if missing, err = lists.Missing(ctx, p.Books(treasury), treasury); err != nil {
			return nil, err
		}
	}
	var deposits []bitcoin.Coin
	for _, c := range coins {
		wallet := c.At.Wallet()
		afterClosure := wallet < len(p.closedAt) && c.Position >= p.closedAt[wallet]
		switch {
		case !p.isClosed(c) || c.Position <= p.Charter.Opening.Position:
		case lists.absent && !afterClosure: // the sum then has the write-offs too, so it can't tell which unlisted coins are only old
		case !c.Change:
			deposits = append(deposits, c.Coin)
		case afterClosure: // a withdrawal to the treasury's own closed home
			found[c.Outpoint], missing = true, missing-c.Amount
		}
	}
	deposits, err = lists.FindUnrecorded(ctx, p.Books(treasury), missing, deposits, p.alive)
	for _, c := range deposits {
		found[c.Outpoint] = true
	}
	return found, err
}

// place adds a treasury to the report. coins are those that sortCoins has set apart.
func (p *placing) place(treasury uint32, coins []audit.Coin, lists *Uncredited, unrecorded map[bitcoin.Outpoint]bool) {
	var closed, uncredited bitcoin.Amount
	for _, c := range coins {
		if p.isClosed(c) {
			closed += c.Amount
		}
		if _, recorded := lists.Records[c.Text()]; !recorded && !unrecorded[c.Outpoint] {
			continue
		}
		if !c.Abandoned {
			uncredited += c.Amount
		}
		if p.isClosed(c) && c.From != ledger.Outside || unrecorded[c.Outpoint] {
			p.reportLost(c)
		}
	}
	f := p.figures[treasury]
	allClosed := p.members.Open() == p.Committee().Wallet().Number()
	if f.givenUp < closed || f.givenUp > closed && allClosed {
		p.report.Fail(audit.MisplacedCoins, "the ledger has %d satoshis in the closed wallets of treasury %d, which says that it has given up %d", closed, treasury, f.givenUp)
	}
	if allClosed {
		f.givenUp = closed
	}
	left := max(f.givenUp, closed) - p.coins.Abandoned[treasury]
	p.report.Credited += f.credited
	p.report.Frozen += f.frozen
	p.report.Closed += left
	p.report.Uncredited += uncredited
	p.report.WrittenOff += left - uncredited
}

func (p *placing) reportLost(c audit.Coin) {
	members := p.Committee()
	script := members.Wallet().At(c.At.Wallet()).Script()
	if deriver := members.Deriver(); deriver != nil {
		script = deriver.Script(c.At)
	}
	lost := LostCoin{
		Coin: c.Text(), Amount: c.Amount, Treasury: c.At.Treasury, Address: bitcoin.FormatAddress(p.Charter.Network, script),
		AddressIndex: c.At.Child(), Wallet: c.At.Wallet(), Origin: c.From.String(), Spent: c.Abandoned,
	}
	p.report.Lost = append(p.report.Lost, lost)
	if sender, own := senders[c.From]; own && !c.Abandoned {
		p.report.Fail(audit.OwnUncredited, "%s sent %d satoshis in %s to wallet %d of treasury %d, which has not credited them; recover them with that wallet's keys",
			sender, c.Amount, lost.Coin, lost.Wallet, lost.Treasury)
	}
}

var senders = map[ledger.Origin]string{ledger.Itself: "the group itself", ledger.Predecessor: "the predecessor"}

package node

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/chain/protocol"
)

// maxMinted keeps an account's totals far from overflow.
const maxMinted = 1000 * bitcoin.MaxAmount

// A group's signers apply its feed in order, and far more slowly than the faucet can fill it. So one treasury's flood of
// deposits would hold up all the others' confirmations. A real chain's blocks bound that. Here a group of several
// treasuries gets sharedDepositRate coins a second, and its callers take turns of depositPart.
const sharedDepositRate, depositPart = 50_000, 250

// deposit is coins that wait for a block.
type deposit struct {
	due       time.Time
	source    protocol.Source
	binding   protocol.Binding
	script    []byte // as the call names it
	coins     []bitcoin.Coin
	labels    protocol.Labels
	single    bool  // each coin has its own key: see [singleKey]
	lots      []lot // those that are new
	confirmed chan struct{}
}

// lot is a deposit's coins that share a key, and so are all new or all known.
type lot struct {
	key        bitcoin.TxID
	start, end int
}

// deposit creates coins at a script, and returns once they are confirmed. It leaves out those
// whose txid the account knows, which makes both the faucet and transfers safe to repeat.
func (n *Node) deposit(ctx context.Context, d *deposit) error {
	a, at, err := n.enter(d.script)
	if err != nil {
		return err
	}
	defer n.letGo(a)
	if len(d.coins) == 0 {
		return nil
	}
	if err := checkDeposit(d.coins, a.state().Minted); err != nil {
		return err
	}
	if err := n.checkSpace(); err != nil && d.source != protocol.Transfer {
		return err
	}
	if d.source == protocol.Transfer && a.state().Head < n.routes.Load().openings[a.name] {
		return errors.New("the treasury's opening coins, which must come first, are not on this node yet")
	}
	if d.single = at != (protocol.Place{}); d.single {
		labels := make(protocol.Labels, len(d.coins))
		for i := range labels {
			labels[i] = protocol.Label{Place: at, Payer: d.labels.At(i).Payer}
		}
		d.labels = labels
	}
	if err := n.awaitWatched(ctx, a.script, d.labels); err != nil {
		return err
	}
	if d.due = time.Now(); d.source == protocol.Faucet {
		d.due = d.due.Add(n.Delay)
		if !sleep.For(ctx, n.Delay-n.lead()) {
			return context.Cause(ctx)
		}
	}
	return n.admitDeposit(ctx, a, d)
}

// admitDeposit queues d, in parts if it must take turns, and waits until it is confirmed.
func (n *Node) admitDeposit(ctx context.Context, a *account, d *deposit) error {
	shared := d.source != protocol.Opening && n.addresses.extent(a.script, 1, 0) > 0
	var part *deposit
	for len(d.coins) > 0 {
		count := len(d.coins)
		if shared {
			count = min(count, depositPart)
			if err := a.admitting.WaitN(ctx, count); err != nil {
				return err
			}
		}
		part = d.cut(count)
		if err := n.queue(a, part); err != nil {
			return err
		}
		n.schedule(a)
	}
	select {
	case <-part.confirmed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// cut takes the binding and the first coins from d: count of them, and the rest of the last one's lot.
func (d *deposit) cut(count int) *deposit {
	for !d.single && count < len(d.coins) && d.coins[count].TxID == d.coins[count-1].TxID {
		count++
	}
	part := *d
	part.coins, d.coins, part.confirmed, d.binding = d.coins[:count], d.coins[count:], make(chan struct{}), protocol.Binding{}
	if d.labels != nil {
		part.labels, d.labels = d.labels[:count], d.labels[count:]
	}
	return &part
}

// divide returns all of the deposit's lots.
func (d *deposit) divide() (lots []lot) {
	for i, c := range d.coins {
		switch {
		case d.single:
			lots = append(lots, lot{singleKey(c.Outpoint), i, i + 1})
		case i > 0 && c.TxID == d.coins[i-1].TxID:
			lots[len(lots)-1].end++
		default:
			lots = append(lots, lot{c.TxID, i, i + 1})
		}
	}
	return lots
}

// narrow leaves the deposit with only these lots' coins.
func (d *deposit) narrow(lots []lot) {
	coins, labels := make([]bitcoin.Coin, 0, len(d.coins)), d.labels[:0:0]
	for _, l := range lots {
		if coins = append(coins, d.coins[l.start:l.end]...); labels != nil {
			labels = append(slices.Grow(labels, len(d.labels)-l.start), d.labels[l.start:l.end]...)
		}
	}
	d.coins, d.labels, d.lots = coins, labels, lots
}

// queue lines up what is new in d. Even if that is nothing, d takes its turn, since the deposit that
// it repeats may still be ahead of it.
func (n *Node) queue(a *account, d *deposit) error {
	a.depositing.Lock()
	defer a.depositing.Unlock()
	lots := d.divide()
	n.archive.expect(a.number, lots)
	fresh, amount := lots[:0], bitcoin.Amount(0)
	for _, l := range lots {
		a.mu.Lock()
		held, head := a.holds(l.key), a.totals.Head
		a.mu.Unlock()
		if held {
			continue
		}
		known, err := n.archive.knows(a.number, head, l.key)
		if err != nil {
			return n.unreadable(err)
		}
		if !known {
			fresh, amount = append(fresh, l), amount+sum(d.coins[l.start:l.end])
		}
	}
	if err := a.checkRoom(amount); err != nil {
		return err
	}
	if d.binding != (protocol.Binding{}) {
		if err := n.bind(a, d); err != nil {
			return err
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	d.narrow(slices.DeleteFunc(fresh, func(l lot) bool { return a.holds(l.key) })) // a spend may have taken the txid meanwhile
	for _, l := range d.lots {
		a.pending[l.key] = nil
	}
	a.deposits, a.queued = append(a.deposits, d), a.queued+sum(d.coins)
	return nil
}

// checkRoom keeps an address from holding more bitcoin than exist. Its transactions could then add up
// to more than any may, and would never be accepted. The caller holds a.depositing.
func (a *account) checkRoom(fresh bitcoin.Amount) error {
	a.mu.Lock()
	held := a.tip.totals.Unspent + a.queued
	a.mu.Unlock()
	if fresh > 0 && held+fresh > bitcoin.MaxAmount {
		return refusal(fmt.Sprintf("amount: one address can hold at most %d, which is all bitcoin", bitcoin.MaxAmount))
	}
	return nil
}

func sum(coins []bitcoin.Coin) (total bitcoin.Amount) {
	for _, c := range coins {
		total += c.Amount
	}
	return total
}

func checkDeposit(coins []bitcoin.Coin, minted bitcoin.Amount) error {
	seen := map[bitcoin.TxID]bool{}
	for group := range byTxID(coins) {
		for i, c := range group {
			switch minted += c.Amount; {
			case c.Amount < 1:
				return refusal(fmt.Sprintf("amount: %d is not positive", c.Amount))
			case minted > maxMinted:
				return refusal(fmt.Sprintf("amount: one address can be given at most %d in all", maxMinted))
			case i == 0 && seen[c.TxID], i > 0 && c.Index <= group[i-1].Index:
				return refusal(fmt.Sprintf("the coins of %s do not stand together, by rising index", c.TxID))
			}
		}
		seen[group[0].TxID] = true
	}
	return nil
}

// byTxID yields each run of coins that share a txid.
func byTxID(coins []bitcoin.Coin) iter.Seq[[]bitcoin.Coin] {
	return func(yield func([]bitcoin.Coin) bool) {
		for rest := coins; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].TxID == rest[0].TxID {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

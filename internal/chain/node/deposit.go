package node

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/chain/protocol"
)

// maxMinted keeps an account's totals far from overflow.
const maxMinted = 1000 * bitcoin.MaxAmount

// deposit is coins that wait for a block.
type deposit struct {
	due       time.Time
	source    protocol.Source
	binding   protocol.Binding
	coins     []bitcoin.Coin
	confirmed chan struct{}
}

// deposit creates coins at script, and returns once they are confirmed. It leaves out those
// whose txid the account knows, which makes both the faucet and transfers safe to repeat.
func (n *Node) deposit(ctx context.Context, script []byte, source protocol.Source, coins []bitcoin.Coin) error {
	return n.depositAs(ctx, script, source, protocol.Binding{}, coins)
}

// depositAs is deposit under a binding.
func (n *Node) depositAs(ctx context.Context, script []byte, source protocol.Source, binding protocol.Binding, coins []bitcoin.Coin) error {
	a, err := n.enter(script)
	if err != nil {
		return err
	}
	defer n.letGo(a)
	if len(coins) == 0 {
		return nil
	}
	if err := checkDeposit(coins, a.state().Minted); err != nil {
		return err
	}
	if source == protocol.Transfer && a.state().Head < n.routes.Load().openings[string(script)] {
		return errors.New("the treasury's opening coins, which must come first, are not on this node yet")
	}
	d := &deposit{due: time.Now(), source: source, binding: binding, coins: coins, confirmed: make(chan struct{})}
	if source == protocol.Faucet {
		d.due = d.due.Add(n.Delay)
		if !sleep.For(ctx, n.Delay-n.lead()) {
			return context.Cause(ctx)
		}
	}
	if err := n.queue(a, d); err != nil {
		return err
	}
	n.schedule(a)
	select {
	case <-d.confirmed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// queue lines up what is new in d. Even if that is nothing, d takes its turn, since the deposit that
// it repeats may still be ahead of it.
func (n *Node) queue(a *account, d *deposit) error {
	a.depositing.Lock()
	defer a.depositing.Unlock()
	n.archive.expect(a.number, d.coins)
	var fresh [][]bitcoin.Coin
	for group := range byTxID(d.coins) {
		a.mu.Lock()
		held, head := a.holds(group[0].TxID), a.totals.Head
		a.mu.Unlock()
		if held {
			continue
		}
		known, err := n.archive.knows(a.number, head, group[0].TxID)
		if err != nil {
			return n.unreadable(err)
		}
		if !known {
			fresh = append(fresh, group)
		}
	}
	if err := a.checkRoom(fresh); err != nil {
		return err
	}
	if d.binding != (protocol.Binding{}) {
		if err := n.bind(a, d.binding, d.coins); err != nil {
			return err
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	d.coins = make([]bitcoin.Coin, 0, len(d.coins))
	for _, group := range fresh {
		if !a.holds(group[0].TxID) { // a spend may have taken the txid meanwhile
			a.pending[group[0].TxID] = nil
			d.coins = append(d.coins, group...)
		}
	}
	a.deposits, a.queued = append(a.deposits, d), a.queued+sum(d.coins)
	return nil
}

// checkRoom keeps an address from holding more bitcoin than exist. Its transactions could then add up
// to more than any may, and would never be accepted. The caller holds a.depositing.
func (a *account) checkRoom(fresh [][]bitcoin.Coin) error {
	a.mu.Lock()
	held := a.tip.totals.Unspent + a.queued
	a.mu.Unlock()
	for _, group := range fresh {
		if held += sum(group); held > bitcoin.MaxAmount {
			return refusal(fmt.Sprintf("amount: one address can hold at most %d, which is all bitcoin", bitcoin.MaxAmount))
		}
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

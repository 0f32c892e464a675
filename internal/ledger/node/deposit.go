package node

import (
	"context"
	"fmt"
	"iter"
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/ledger/protocol"
	"quorate/internal/sleep"
)

// maxMinted keeps an account's totals far from overflow. Test pools may exceed the real supply.
const maxMinted = 1000 * bitcoin.MaxAmount

// deposit is coins that wait for a block.
type deposit struct {
	due       time.Time
	source    protocol.Source
	coins     []bitcoin.Coin
	confirmed chan struct{}
}

// deposit creates coins at script, and returns once they are confirmed. The block leaves out those
// whose txid the account knows, which makes both the faucet and transfers safe to repeat.
func (n *Node) deposit(ctx context.Context, script []byte, source protocol.Source, coins []bitcoin.Coin) error {
	a, err := n.registered(script)
	if err != nil || len(coins) == 0 {
		return err
	}
	if err := checkDeposit(coins, a.state().Minted); err != nil {
		return err
	}
	d := &deposit{due: time.Now(), source: source, coins: coins, confirmed: make(chan struct{})}
	if source == protocol.Faucet {
		d.due = d.due.Add(n.Delay)
		if !sleep.For(ctx, n.Delay-n.lead()) {
			return context.Cause(ctx)
		}
	}
	if !a.queue(d) {
		return refusal(historyFull)
	}
	n.schedule(a)
	select {
	case <-d.confirmed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// queue reports false if the account has no room for more coins.
func (a *account) queue(d *deposit) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.coins.full() {
		return false
	}
	a.deposits = append(a.deposits, d)
	return true
}

func checkDeposit(coins []bitcoin.Coin, minted bitcoin.Amount) error {
	seen := map[bitcoin.TxID]bool{}
	for group := range byTxID(coins) {
		for i, c := range group {
			switch minted += c.Amount; {
			case c.Amount < 1:
				return refusal(fmt.Sprintf("amount: %d is not positive", c.Amount))
			case c.Index > maxIndex:
				return refusal(fmt.Sprintf("index: %d is above the limit of %d", c.Index, maxIndex))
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

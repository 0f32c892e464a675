package node

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/ledger"
)

const errOtherContent = refusal("this id has minted other coins; use another id")

// bind ties a deposit's id to its content, or refuses other content. The block that has the coins
// makes the tie durable. The caller holds a.depositing.
func (n *Node) bind(a *account, d *deposit) error {
	b, coins := d.binding, d.coins
	key := bindingKey(d.script, b.ID)
	bound, err := n.kv.Get(key)
	switch {
	case err != nil:
		return n.unreadable(err)
	case bound != nil && !bytes.Equal(bound, b.Content[:]):
		return errOtherContent
	case bound != nil:
		return nil
	}
	// Release 0.3.0 stored no ties, so what it minted under the id must be compared.
	minted, err := n.depositedFrom(a, coins[0].TxID, len(coins))
	last, lastErr := n.depositedFrom(a, b.Beyond.TxID, int(min(b.Beyond.Index, ledger.MaxDeposit))+1)
	if err := cmp.Or(err, lastErr); err != nil {
		return n.unreadable(err)
	}
	if minted != nil && !slices.Equal(minted, coins) || slices.ContainsFunc(last, func(c bitcoin.Coin) bool { return c.Outpoint == b.Beyond }) {
		return errOtherContent
	}
	if minted != nil { // a later call under the id may yet be refused, so this content is not known to be the id's
		return nil
	}
	var batch store.Batch
	batch.Set(key, b.Content[:])
	return n.fatal(n.kv.Write(&batch))
}

// depositedFrom returns up to count deposits in the feed's order, from the first with this txid on.
func (n *Node) depositedFrom(a *account, id bitcoin.TxID, count int) (coins []bitcoin.Coin, err error) {
	head := a.state().Head
	position, _, err := n.archive.find(a.number, head, id)
	for ; err == nil && position > 0 && position <= head && len(coins) < count; position++ {
		entry, err := loadEntry(n.kv, a.number, position)
		if err != nil {
			return nil, err
		}
		for _, c := range entry.Deposits {
			if len(coins) < count && (coins != nil || c.TxID == id) {
				coins = append(coins, c)
			}
		}
	}
	return coins, err
}

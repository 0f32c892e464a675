package node

// A stray is an account whose address the directory places on another node. It came about before
// that: the address was paid and then asked about here, or minted to at the wrong node. It has
// never spent, so its coins can follow their owner.

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/invariant"
	"quorate/internal/base/sleep"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

// forwardStrays empties the strays into the outbox, for as long as these routes hold.
func (n *Node) forwardStrays(r *routes) {
	left := slices.Collect(maps.Keys(r.elsewhere))
	for n.routes.Load() == r {
		left = slices.DeleteFunc(left, func(script string) bool { return n.forward(r, []byte(script)) })
		if len(left) == 0 || !sleep.For(n.ctx, deliveryPause) {
			return
		}
	}
}

// forward reports whether it has left nothing of script on this node.
func (n *Node) forward(r *routes, script []byte) bool {
	a, err := n.hold(script)
	if n.letGo(a); err != nil {
		return false
	}
	if a.state().Head == 0 {
		return n.drop(a, func() bool { return a.totals.Head == 0 }) && a.state().Head == 0
	}
	// A directory that names no running node, or this one under another name, must change nothing. And a
	// group that may have begun here has not, if it spends there.
	ctx, cancel := context.WithTimeout(n.ctx, deliveryTimeout)
	defer cancel()
	if there, err := r.elsewhere[string(script)].client.Totals(ctx, script); err != nil || r.rooted[string(script)] && there.Spends == 0 {
		return false
	}
	n.placing.Lock()
	defer n.placing.Unlock()
	if a, err = n.hold(script); err != nil || n.routes.Load() != r {
		n.letGo(a)
		return false
	}
	defer n.letGo(a)
	return n.retire(a)
}

// retire moves a stray's coins to the outbox and ends its account, in one write, unless a call is
// still using it. Its entries stay, out of reach. The caller holds the account, and n.placing.
func (n *Node) retire(a *account) bool {
	a.mu.Lock()
	n.mu.Lock()
	inUse, last := a.holders > 1 || len(a.pending)+len(a.deposits) > 0, n.last
	n.mu.Unlock()
	totals, made, pages := a.totals, a.tip.totals.Head, a.coins.freeze(a.totals.Head)
	a.mu.Unlock()
	if inUse {
		return false
	}
	invariant.Assert(made == totals.Head, "an account with nothing pending has shown all its blocks")
	if made == 0 {
		return true
	}
	payers := map[bitcoin.TxID]protocol.Payer{}
	for position := uint64(1); position <= totals.Head; position++ {
		entry, _ := loadEntry(n.kv, a.number, position) // the coins of a damaged one still go, from an unknown payer
		for i, label := range entry.Labels {
			payers[entry.Deposits[i].TxID] = label.Payer
		}
	}
	var batch store.Batch
	var coins []bitcoin.Coin
	for i := range pages { // a page has all of a transaction's coins
		coins = pages[i].appendUnspent(coins[:0], totals.Head)
		for group := range byTxID(coins) {
			n.outbox.stage(&batch, transfer{a.name, group, payers[group[0].TxID]})
		}
	}
	batch.Delete(accountKey(a.script))
	batch.Delete(placedKey(string(a.script)))
	batch.Set([]byte{retiredSpace}, binary.AppendUvarint(nil, uint64(last)))
	if n.commit(&batch, new(filing)) != nil {
		return false
	}
	n.mu.Lock()
	delete(n.accounts, string(a.script))
	n.mu.Unlock()
	n.Log.Info("sending coins on to the node where their treasury lives", "coins", totals.Coins, "satoshis", totals.Unspent)
	return true
}

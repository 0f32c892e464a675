package node

// A range may close wallets. The node goes on keeping their coins, and listing their deposits. But a spend that it admits from
// then on is *abandoned* if all its inputs lie in them: see [ledger.Transaction]. Its entry may list nothing.

import (
	"fmt"
	"math"
	"slices"

	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// closeWallets stores that a group's wallets below a number are closed. It reports false if that would leave none open.
// Only one call runs for a group at a time.
func (n *Node) closeWallets(w *watcher, below int) (bool, error) {
	if below >= w.wallets() {
		return false, nil
	}
	below = max(below, int(w.open.Load()))
	var batch store.Batch
	batch.Set(append([]byte{closedSpace}, w.script...), []byte{byte(below)})
	if err := n.kv.Write(&batch); err != nil {
		return false, err
	}
	if err := n.kv.Sync(); err != nil { // after a crash, a spend that came before the members' next calls would halt them
		return false, err
	}
	w.open.Store(int32(below))
	return true, nil
}

func (b *addressBook) loadClosures(kv store.Reader) error {
	return scan(kv, []byte{closedSpace}, []byte{closedSpace + 1}, func(key, below []byte) error {
		w := b.watchers[string(key[1:])]
		if w == nil || len(below) != 1 || int(below[0]) >= w.wallets() {
			return fmt.Errorf("the closed wallets of %x lack their group, or a later wallet", key[1:])
		}
		w.open.Store(int32(below[0]))
		return nil
	})
}

// openOf returns the number of a group's oldest wallet that is not closed.
func (b *addressBook) openOf(group []byte) int {
	if w, _ := b.watcherOf(group); w != nil {
		return int(w.open.Load())
	}
	return 0
}

func (s *spend) liesBelow(wallet int) bool {
	return !slices.ContainsFunc(s.inputs, func(in input) bool { return in.at.Wallet() >= wallet })
}

// noTreasury made an abandoned spend. So a successor knows whose coins it was paid, as on Bitcoin, and the group takes none for its own.
const noTreasury = math.MaxUint32

// addAbandoned is [maker.addSpend] for a spend of closed wallets.
func (m *maker) addAbandoned(b *block, sp *spend) {
	t := ledger.Transaction{Position: m.position(), Fee: sp.fee, Treasury: sp.inputs[0].at.Treasury, Raw: sp.raw}
	for _, in := range sp.inputs {
		m.post(in.at.Treasury, ledger.Totals{Coins: math.MaxUint64, Unspent: -in.amount, Paid: in.amount})
		t.Abandoned = append(t.Abandoned, ledger.Input{Treasury: in.at.Treasury, Amount: in.amount})
	}
	m.post(t.Treasury, ledger.Totals{Spends: 1})
	m.moveCoins(b, sp, protocol.Payer{Group: m.account.name, Treasury: noTreasury})
	m.bodies = protocol.AppendTransaction(m.bodies, t)
	m.abandoned = append(m.abandoned, sp.id)
	m.closeFullEntry()
	for _, out := range sp.change {
		m.receive(sp, out, protocol.Payer{})
	}
}

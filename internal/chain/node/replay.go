package node

import (
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

// A migration writes after this many entries, or this many txids.
const migrationBatch, migrationIDs = 4096, 1 << 16

// replay works out from an account's entries and their spends all else that is stored of it: the
// hashes, the coins and the archive's part.
func replay(kv store.KV, x *archive, stored *account) error {
	a := newAccount(stored.number, stored.script)
	var (
		batch store.Batch
		f     filing
	)
	for position := uint64(1); position <= stored.totals.Head; position++ {
		entry, err := loadEntry(kv, a.number, position)
		if err != nil {
			return err
		}
		if len(entry.Spends) > 0 {
			if err := a.replaySpends(kv, position, entry.Spends); err != nil {
				return err
			}
		}
		for _, c := range entry.Deposits {
			a.coins.add(position, c.TxID, c.Index, c.Amount)
		}
		entry.Link(a.tip.hash)
		a.tip.hash, a.tip.totals.Head, a.totals.Head = entry.Hash, position, position
		batch.Set(positionKey(hashSpace, a.number, position), entry.Hash[:])
		f.add(a.number, position, entry.Spends, entry.Deposits)
		if len(f.entries) < migrationBatch && len(f.hashes) < migrationIDs && position < stored.totals.Head {
			continue
		}
		a.saveCoins(&batch)
		if err := x.write(&batch, &f); err != nil {
			return err
		}
		batch.Reset()
		f = filing{}
	}
	a.totals = stored.totals
	return a.checkCoins()
}

func (a *account) replaySpends(kv store.Reader, position uint64, ids []bitcoin.TxID) error {
	bodies, err := kv.Get(positionKey(bodySpace, a.number, position))
	if err != nil {
		return err
	}
	in := codec.NewReader(bodies)
	for _, id := range ids {
		tx, err := bitcoin.ParseTx(protocol.ReadTransaction(in).Raw)
		if err != nil || tx.TxID != id {
			return fmt.Errorf("%w: entry %d lacks %s", store.ErrCorrupt, position, id)
		}
		for _, input := range tx.Inputs {
			c, ok := a.coins.find(&input.Outpoint)
			if !ok || !a.coins.free(c.ref) {
				return fmt.Errorf("%w: %s spends %s:%d, which is not there", store.ErrCorrupt, id, input.TxID, input.Index)
			}
			a.coins.spends = append(a.coins.spends, c.ref)
			a.coins.setTaken(c.ref, true)
			a.coins.markSpent(c.ref)
		}
		for _, out := range changeOf(tx, a.script) {
			a.coins.add(position, id, out.index, out.amount)
		}
	}
	return nil
}

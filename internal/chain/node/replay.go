package node

import (
	"encoding/binary"
	"fmt"
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

// A migration writes after this many entries, or this many txids.
const migrationBatch, migrationIDs = 4096, 1 << 16

// replay works out from the entries and coins of format 1 all else that is stored of an account: the hashes, the
// pages of coins and the archive's part. It reads no transaction, so a damaged one doesn't stop it.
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
		if err := a.replayCoins(kv, &entry); err != nil {
			return err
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

// replayCoins adds the coins that an entry made, and that are still unspent.
func (a *account) replayCoins(kv store.Reader, entry *protocol.Entry) error {
	add := func(id bitcoin.TxID, first, last uint32) error {
		value, err := kv.Get(oldCoinKey(a.number, id))
		if err != nil {
			return err
		}
		in := codec.NewReader(value)
		for in.Uvarint(); in.Len() > 0; { // past the position
			if index, amount := uint32(in.Int(math.MaxUint32)), bitcoin.ReadAmount(in); first <= index && index <= last && in.Err() == nil {
				a.coins.add(entry.Position, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id, Index: index}, Amount: amount}, protocol.Place{}, false)
			}
		}
		if err := in.Close(); err != nil {
			return fmt.Errorf("%w: the coins of %s: %w", store.ErrCorrupt, id, err)
		}
		return nil
	}
	for _, id := range entry.Spends {
		if err := add(id, 0, math.MaxUint32); err != nil {
			return err
		}
	}
	for group := range byTxID(entry.Deposits) { // one deposit can straddle entries
		if err := add(group[0].TxID, group[0].Index, group[len(group)-1].Index); err != nil {
			return err
		}
	}
	return nil
}

func oldCoinKey(account uint32, id bitcoin.TxID) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{oldCoinSpace}, account), id[:]...)
}

package node

import (
	"encoding/binary"
	"errors"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// Release 0.1.0 took a deposit with any output index.
func TestAnOldFolderWithAHighOutputIndexOpens(t *testing.T) {
	tr, disk := newTreasury(t, 1), memstore.New()
	coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}, Index: lowIndex + 1}, Amount: testCoin}
	var batch store.Batch
	batch.Set([]byte{formatSpace}, []byte(formatWithoutHashes))
	batch.Set(accountKey(tr.Script()), protocol.AppendTotals(nil, 1, ledger.Totals{Head: 1, Coins: 1, Minted: testCoin, Unspent: testCoin}))
	setOldDeposit(&batch, coin)
	must(t, errors.Join(disk.State.Write(&batch), disk.State.Sync()))

	r := runOn(t, Config{}, disk.State)
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, coin)))
}

// setOldDeposit stores one transaction's coins as the first account's first entry, as format 1 did.
func setOldDeposit(batch *store.Batch, coins ...bitcoin.Coin) {
	batch.Set(positionKey(entrySpace, 1, 1), protocol.AppendEntry(nil, &protocol.Entry{Position: 1, Deposits: coins}))
	record := []byte{1}
	for _, c := range coins {
		record = binary.AppendUvarint(binary.AppendUvarint(record, uint64(c.Index)), uint64(c.Amount))
	}
	batch.Set(oldCoinKey(1, coins[0].TxID), record)
}

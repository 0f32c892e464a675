package node

import (
	"fmt"

	"quorate/internal/bitcoin"
	"quorate/internal/codec"
	"quorate/internal/ledger/protocol"
	"quorate/internal/store"
)

// replay works out an account's coins from its stored history, and checks them against its totals.
func replay(kv store.Reader, a *account) error {
	r := replayer{account: a}
	each := func(space byte, read func(*codec.Reader)) error {
		from, to := positionKey(space, a.number, 1), positionKey(space, a.number, a.totals.Head+1)
		return scan(kv, from, to, func(key, value []byte) error {
			in := codec.NewReader(value)
			for in.Len() > 0 && in.Err() == nil {
				read(in)
			}
			if err := in.Close(); err != nil {
				return fmt.Errorf("%w: entry %d: %w", store.ErrCorrupt, sequenceOf(key), err)
			}
			return nil
		})
	}
	if err := each(entrySpace, r.readDeposits); err != nil {
		return err
	}
	if err := each(bodySpace, r.readSpend); err != nil {
		return err
	}
	if t := a.totals; r.spends != t.Spends || r.unspent != t.Unspent {
		return fmt.Errorf("%w: %d spends leave %d satoshis, but the totals have %d and %d", store.ErrCorrupt, r.spends, r.unspent, t.Spends, t.Unspent)
	}
	return nil
}

type replayer struct {
	*account
	spends  uint64
	unspent bitcoin.Amount
	change  []bitcoin.Coin
}

func (r *replayer) readDeposits(in *codec.Reader) {
	entry := protocol.ReadEntry(in)
	for group := range byTxID(entry.Deposits) {
		if last := group[len(group)-1]; last.Index > maxIndex {
			in.Fail("the index of deposit %s:%d is above %d", last.TxID, last.Index, maxIndex)
			return
		}
		begun, straddles := r.coins.records[group[0].TxID] // the entry before was full
		if !straddles {
			begun = record{position: uint32(entry.Position), deposit: true}
		}
		r.add(group[0].TxID, begun, group)
	}
}

func (r *replayer) readSpend(in *codec.Reader) {
	stored := protocol.ReadTransaction(in)
	tx, err := bitcoin.ParseTx(stored.Raw)
	if err != nil {
		in.Fail("%v", err)
		return
	}
	for _, input := range tx.Inputs {
		number, _, found := r.spendable(input.Outpoint)
		if !found {
			in.Fail("%s spends %s:%d, which is not there", tx.TxID, input.TxID, input.Index)
			return
		}
		r.coins.taken.Set(uint(number))
		r.unspent -= r.coins.coin(number).amount()
	}
	r.spends++
	r.change = appendChange(r.change[:0], tx, r.script)
	r.add(tx.TxID, record{position: uint32(stored.Position)}, r.change)
}

func (r *replayer) add(id bitcoin.TxID, begun record, coins []bitcoin.Coin) {
	r.coins.add(id, begun, coins)
	for _, c := range coins {
		r.unspent += c.Amount
	}
}

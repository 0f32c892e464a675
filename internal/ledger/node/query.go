package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/bitcoin"
	"quorate/internal/codec"
	"quorate/internal/ledger"
	"quorate/internal/ledger/protocol"
	"quorate/internal/store"
)

var errNotFound = errors.New("no such transaction spends this address's coins")

// listCoins sends a frame for each entry up to upTo, with the coins that it made and that are
// unspent when the listing starts: its spends' change, and then its deposits.
func (n *Node) listCoins(a *account, upTo uint64, send func([]byte) error) error {
	head, spent := a.spent()
	if upTo > head {
		return refusal(fmt.Sprintf("upto: position %d is beyond the head, %d", upTo, head))
	}
	var (
		frames []byte
		coins  []bitcoin.Coin
	)
	return n.readPositions(entrySpace, a, 0, upTo, func(page []byte) error {
		frames = frames[:0]
		for r := codec.NewReader(page); r.Len() > 0; {
			entry := protocol.ReadEntry(r)
			if r.Err() != nil {
				return n.fatal(r.Err())
			}
			coins = a.appendUnspent(coins[:0], entry, spent)
			for chunk := range slices.Chunk(coins, ledger.MaxEntryEvents) {
				frames = protocol.AppendFrame(frames, func(b []byte) []byte { return bitcoin.AppendCoins(b, chunk) })
			}
		}
		if len(frames) == 0 { // an empty frame shows that the listing is alive
			frames = protocol.AppendFrame(frames, func(b []byte) []byte { return bitcoin.AppendCoins(b, nil) })
		}
		return send(frames)
	})
}

// spent returns the account's head, and the numbers of the coins that are spent by then.
func (a *account) spent() (head uint64, spent *bitset.BitSet) {
	a.mu.Lock()
	defer a.mu.Unlock()
	spent = a.coins.taken.Clone()
	for _, s := range a.mempool {
		for _, number := range s.inputs {
			spent.Clear(uint(number))
		}
	}
	return a.totals.Head, spent
}

func (a *account) appendUnspent(dst []bitcoin.Coin, entry ledger.Entry, spent *bitset.BitSet) []bitcoin.Coin {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, id := range entry.Spends {
		r := a.coins.records[id]
		for number := r.first; number < r.first+uint32(r.count); number++ {
			if c := a.coins.coin(number); !spent.Test(uint(number)) {
				dst = append(dst, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id, Index: c.index()}, Amount: c.amount()})
			}
		}
	}
	for group := range byTxID(entry.Deposits) {
		r := a.coins.records[group[0].TxID]
		for _, c := range group {
			if number, _ := a.coins.find(r, c.Index); !spent.Test(uint(number)) {
				dst = append(dst, c)
			}
		}
	}
	return dst
}

// listTransactions sends the spends that confirmed at positions in (after, upTo].
func (n *Node) listTransactions(a *account, after, upTo uint64, send func([]byte) error) error {
	var frame []byte
	return n.readPositions(bodySpace, a, after, min(upTo, a.state().Head), func(page []byte) error {
		frame = protocol.AppendFrame(frame[:0], func(b []byte) []byte { return append(b, page...) })
		return send(frame)
	})
}

// lookUp finds a transaction that spends the account's coins.
func (n *Node) lookUp(a *account, id bitcoin.TxID) (ledger.Transaction, error) {
	waiting, position := a.locate(id)
	if waiting != nil {
		return ledger.Transaction{Fee: waiting.fee, Raw: waiting.raw}, nil
	}
	if position == 0 {
		return ledger.Transaction{}, errNotFound
	}
	bodies, err := n.kv.Get(positionKey(bodySpace, a.number, position))
	if err != nil {
		return ledger.Transaction{}, n.fatal(err)
	}
	for r := codec.NewReader(bodies); r.Len() > 0; {
		found := protocol.ReadTransaction(r)
		if tx, err := bitcoin.ParseTx(found.Raw); err != nil || tx.TxID == id {
			return found, n.fatal(err)
		}
	}
	return ledger.Transaction{}, n.fatal(fmt.Errorf("%w: entry %d lacks %s", store.ErrCorrupt, position, id))
}

// locate returns a spend's place in the mempool, or else its position, or neither.
func (a *account) locate(id bitcoin.TxID) (waiting *spend, position uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch r, known := a.coins.records[id]; {
	case !known || r.deposit:
		return nil, 0
	case a.confirmed(r):
		return nil, uint64(r.position)
	}
	return a.mempool[slices.IndexFunc(a.mempool, func(s *spend) bool { return s.id == id })], 0
}

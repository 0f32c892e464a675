package node

import (
	"errors"
	"fmt"
	"slices"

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
	if head := a.state().Head; upTo > head {
		return refusal(fmt.Sprintf("upto: position %d is beyond the head, %d", upTo, head))
	}
	snapshot := n.kv.Snapshot()
	defer func() { _ = snapshot.Close() }()
	// The snapshot may hold a block that is written and not yet durable.
	if err := n.fatal(n.kv.Sync()); err != nil {
		return err
	}
	var (
		frames []byte
		coins  []bitcoin.Coin
	)
	return n.readPositions(entrySpace, a, 0, upTo, func(page []byte) (err error) {
		frames = frames[:0]
		for r := codec.NewReader(page); r.Len() > 0; {
			entry := protocol.ReadEntry(r)
			if coins, err = appendUnspent(coins[:0], snapshot, a.number, entry); err != nil || r.Err() != nil {
				return n.fatal(errors.Join(err, r.Err()))
			}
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

func appendUnspent(dst []bitcoin.Coin, kv store.Reader, account uint32, entry ledger.Entry) ([]bitcoin.Coin, error) {
	load := func(id bitcoin.TxID) (*record, error) {
		r, err := loadRecord(kv, account, id)
		if r == nil && err == nil {
			err = fmt.Errorf("%w: entry %d names %s, which has no record", store.ErrCorrupt, entry.Position, id)
		}
		return r, err
	}
	for _, id := range entry.Spends {
		r, err := load(id)
		if err != nil {
			return nil, err
		}
		for _, c := range r.coins {
			dst = append(dst, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id, Index: c.index}, Amount: c.amount})
		}
	}
	for group := range byTxID(entry.Deposits) {
		r, err := load(group[0].TxID)
		if err != nil {
			return nil, err
		}
		for _, c := range group {
			if r.coin(c.Index) != nil {
				dst = append(dst, c)
			}
		}
	}
	return dst, nil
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
	waiting, position, err := n.locate(a, id)
	if waiting != nil {
		return ledger.Transaction{Fee: waiting.fee, Raw: waiting.raw}, nil
	}
	if err != nil {
		return ledger.Transaction{}, err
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
	return ledger.Transaction{}, errNotFound // it is a deposit's txid
}

// locate returns id's place in the mempool, or else its durable position.
func (n *Node) locate(a *account, id bitcoin.TxID) (waiting *spend, position uint64, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r, err := a.record(n.kv, id)
	switch {
	case err != nil:
		return nil, 0, n.fatal(err)
	case r == nil:
		return nil, 0, errNotFound
	case r.position > 0 && r.position <= a.totals.Head:
		return nil, r.position, nil
	}
	if i := slices.IndexFunc(a.mempool, func(s *spend) bool { return s.record == r }); i >= 0 {
		return a.mempool[i], 0, nil
	}
	return nil, 0, errNotFound
}

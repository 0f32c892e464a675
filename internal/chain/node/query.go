package node

import (
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// What a listing of coins holds: a page in two forms, and a copy of each page's marks.
const listingBytes, frozenPageBytes = 100 * pageSlots, 256 + pageSlots/8

var errNotFound = errors.New("no such transaction spends this address's coins")

// listCoins sends the coins that entries up to upTo made, and that are unspent when the listing
// starts. Each entry has its spends' change, and then its deposits.
func (n *Node) listCoins(a *account, upTo uint64, memory *share, send func([]byte) error) error {
	a.mu.Lock()
	head, pages := a.totals.Head, a.coins.freeze(upTo)
	a.mu.Unlock()
	if upTo > head {
		return refusal(fmt.Sprintf("upto: position %d is beyond the head, %d", upTo, head))
	}
	if err := memory.await(listingBytes + len(pages)*frozenPageBytes); err != nil {
		return err
	}
	var (
		frames []byte
		coins  []bitcoin.Coin
	)
	for _, p := range pages {
		frames, coins = frames[:0], p.appendUnspent(coins[:0], upTo)
		for chunk := range slices.Chunk(coins, ledger.MaxEntryEvents) {
			frames = protocol.AppendFrame(frames, func(b []byte) []byte { return bitcoin.AppendCoins(b, chunk) })
		}
		if err := send(frames); err != nil {
			return err
		}
	}
	return nil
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
	a.mu.Lock()
	waiting, head := a.pending[id], a.totals.Head
	a.mu.Unlock()
	if waiting != nil {
		return ledger.Transaction{Fee: waiting.fee, Raw: waiting.raw}, nil
	}
	position, spend, err := n.archive.find(a.number, head, id)
	if err != nil {
		return ledger.Transaction{}, n.unreadable(err)
	}
	found, stored, err := findSpend(n.kv, a.number, position, id)
	switch {
	case err != nil || stored:
		return found, n.unreadable(err)
	case spend:
		return found, n.unreadable(fmt.Errorf("%w: entry %d lacks %s", store.ErrCorrupt, position, id))
	}
	return found, errNotFound
}

// findSpend looks among the spends of an entry, which has the abandoned ones too.
func findSpend(kv store.Reader, account uint32, position uint64, id bitcoin.TxID) (_ ledger.Transaction, found bool, _ error) {
	bodies, err := kv.Get(positionKey(bodySpace, account, position))
	for r := codec.NewReader(bodies); err == nil && r.Len() > 0; {
		t := protocol.ReadTransaction(r)
		var tx *bitcoin.Tx
		if tx, err = bitcoin.ParseTx(t.Raw); err == nil && tx.TxID == id {
			return t, true, nil
		}
	}
	return ledger.Transaction{}, false, err
}

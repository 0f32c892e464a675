package btc

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
)

func TestANewCandidateReopensOnlyItsDescendants(t *testing.T) {
	const fresh, child, grandchild, stranger, strangersChild = 1, 2, 3, 4, 5
	u := &unburied{candidates: map[bitcoin.TxID]*candidate{}, fresh: []bitcoin.TxID{{fresh}}}
	for id, parent := range map[byte]byte{fresh: 0, child: fresh, grandchild: child, stranger: 0, strangersChild: stranger} {
		tx := &wire.MsgTx{TxIn: []*wire.TxIn{{PreviousOutPoint: wire.OutPoint{Hash: chainhash.Hash{parent}}}}}
		u.candidates[bitcoin.TxID{id}] = &candidate{tx: tx, judged: id != fresh, partial: true}
	}
	u.reopenDescendants()
	for id, c := range u.candidates {
		if c.judged != (id[0] >= stranger) {
			t.Errorf("candidate %d keeps its verdict: %v", id[0], c.judged)
		}
	}
}

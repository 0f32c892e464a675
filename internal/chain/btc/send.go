package btc

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
	"quorate/internal/chain/btc/relay"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
)

// sender offers transactions to the node: alone, and failing that with a parent that pays too little. It may be called concurrently.
type sender struct {
	rpc *rpc.Client

	mu    sync.Mutex
	pairs relay.Pairs[*wire.MsgTx]
}

// send returns a result for each transaction, and all that the node took, which may include parents from earlier calls.
// After an error it returns those so far.
func (s *sender) send(ctx context.Context, txs [][]byte) (results []ledger.Result, taken []*wire.MsgTx, err error) {
	results, err = s.rpc.Send(ctx, txs)
	for i := range results {
		tx := new(wire.MsgTx)
		if tx.Deserialize(bytes.NewReader(txs[i])) != nil || len(tx.TxIn) == 0 {
			continue
		}
		if parent, paired := s.note(tx, results[i].Verdict); paired && err == nil {
			// If this call fails, the child keeps its own verdict, and is offered again.
			if both, _ := s.rpc.SendPackage(ctx, index.Serialize(parent), txs[i]); both {
				s.note(parent, ledger.Accepted)
				results[i], taken = ledger.Result{}, append(taken, parent)
			}
		}
		if results[i].Verdict == ledger.Accepted {
			taken = append(taken, tx)
		}
	}
	return results, taken, err
}

func (s *sender) note(tx *wire.MsgTx, verdict ledger.Verdict) (parent *wire.MsgTx, paired bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pairs.Note(time.Now(), bitcoin.TxID(tx.TxHash()), index.OutpointOf(tx.TxIn[0]).TxID, tx, verdict)
}

package btc

import (
	"context"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
	"quorate/internal/chain/btc/rpc"
)

const (
	// Asking about an output takes about a sixth of the bytes of reading an ordinary transaction. So it pays up to
	// outputsPerSuspect, even when it is repeated. Few suspects may be large ones, and fewOutputs are soon asked about.
	outputsPerSuspect = 2
	fewOutputs        = 20_000
)

// chainState is all that decides which outputs can be the group's, beside the mempool.
type chainState struct {
	tip  rpc.Block
	head index.Head
}

func (u *unburied) chainState() chainState { return chainState{u.tip, u.index.Head()} }

// clearSuspects reads the suspects that spend any output on which [unburied.judge] could rest, and clears the others.
// It leaves all to the readers if there are too many such outputs, or the node doesn't tell their spenders.
func (u *unburied) clearSuspects(ctx context.Context) error {
	m := &u.mempool
	outputs, all, err := u.index.Outpoints(max(fewOutputs, outputsPerSuspect*len(m.suspects)))
	if err != nil || !all {
		return err
	}
	for _, c := range u.candidates {
		outputs = appendOutputs(outputs, c.tx)
	}
	for len(outputs) > 0 {
		spenders, err := u.rpc.Spenders(ctx, outputs)
		if err != nil {
			return nil
		}
		var r reading
		for some := range slices.Chunk(slices.DeleteFunc(spenders, func(id bitcoin.TxID) bool { return !m.isUnread(id) }), txsInCall) {
			txs, err := u.rpc.Transactions(ctx, some)
			if err != nil {
				return err
			}
			r.add(u.key, some, txs, nil)
		}
		u.apply(r)
		outputs = appendOutputs(nil, r.candidates...)
	}
	// A spend that was mined meanwhile would have hidden its children.
	if err := u.checkTip(ctx); err != nil {
		return err
	}
	m.cleared, m.suspects, m.clearedAt = slices.Concat(m.cleared, m.suspects), nil, u.chainState()
	m.change(m.cleared, suspect, cleared)
	return nil
}

// suspectCleared withdraws the clearing, and has the node asked again at once.
func (m *mempool) suspectCleared() {
	m.suspects, m.cleared = slices.Concat(m.suspects, m.cleared), nil
	m.change(m.suspects, cleared, suspect)
	m.askAt = time.Now()
}

func (m *mempool) change(ids []bitcoin.TxID, from, to standing) {
	for _, id := range ids {
		if m.has[id] == from {
			m.has[id] = to
		}
	}
}

// appendOutputs appends those that can pay an address of the group's.
func appendOutputs(outputs []bitcoin.Outpoint, txs ...*wire.MsgTx) []bitcoin.Outpoint {
	for _, tx := range txs {
		id := bitcoin.TxID(tx.TxHash())
		for i, out := range tx.TxOut {
			if bitcoin.IsP2WSH(out.PkScript) {
				outputs = append(outputs, bitcoin.Outpoint{TxID: id, Index: uint32(i)})
			}
		}
	}
	return outputs
}

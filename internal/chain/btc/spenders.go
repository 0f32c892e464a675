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

// clearSuspects has the node search its mempool, reads the suspects that it finds, and clears the others. It leaves all
// to the readers if the node can't be asked.
func (u *unburied) clearSuspects(ctx context.Context) error {
	m := &u.mempool
	limit := max(fewOutputs, outputsPerSuspect*len(m.suspects))
	found, err := u.findByOutputs(ctx, limit)
	if err == nil && !found {
		found, err = u.findByChange(ctx, limit)
	}
	if err != nil || !found {
		return err
	}
	// A spend that was mined meanwhile would have hidden its children.
	if err := u.checkTip(ctx); err != nil {
		return err
	}
	m.cleared, m.suspects, m.clearedAt = slices.Concat(m.cleared, m.suspects), nil, u.chainState()
	m.change(m.cleared, suspect, cleared)
	return nil
}

// findByOutputs reads the suspects that spend any output on which [unburied.judge] could rest. It reports false if there
// are over limit such outputs, or the node doesn't tell their spenders.
func (u *unburied) findByOutputs(ctx context.Context, limit int) (found bool, _ error) {
	outputs, all, err := u.index.Outpoints(limit)
	if err != nil || !all {
		return false, err
	}
	for _, c := range u.candidates {
		outputs = appendOutputs(outputs, c.tx)
	}
	for len(outputs) > 0 {
		spenders, err := u.rpc.Spenders(ctx, outputs)
		if err != nil {
			return false, nil
		}
		candidates, err := u.readSome(ctx, spenders)
		if err != nil {
			return false, err
		}
		outputs = appendOutputs(nil, candidates...)
	}
	return true, nil
}

// findByChange reads the suspects that pay or spend a treasury's home, which costs the same with an index of any size.
// It reports false if there are over limit treasuries, or the node can't search by script.
//
// On Bitcoin every payment has change, so this finds each that the group could make a second time, whatever coins it
// spends. A treasury that was forgotten too pays nothing until it is made again, which moves the index. Other spends,
// such as a thief's, may show only when the cleared transactions are read.
func (u *unburied) findByChange(ctx context.Context, limit int) (found bool, _ error) {
	homes, all, err := u.index.Homes(limit)
	if err != nil || !all {
		return false, err
	}
	ids, err := u.rpc.Touching(ctx, homes)
	if err != nil {
		return false, nil
	}
	_, err = u.readSome(ctx, ids)
	return true, err
}

// readSome reads those of some transactions that are unread, and returns the candidates among them.
func (u *unburied) readSome(ctx context.Context, ids []bitcoin.TxID) ([]*wire.MsgTx, error) {
	r := reading{keys: u.keys}
	for some := range slices.Chunk(slices.DeleteFunc(ids, func(id bitcoin.TxID) bool { return !u.mempool.isUnread(id) }), txsInCall) {
		txs, err := u.rpc.Transactions(ctx, some)
		if err != nil {
			return nil, err
		}
		r.add(some, txs, nil)
	}
	u.apply(r)
	return r.candidates, nil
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

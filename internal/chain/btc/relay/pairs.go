// Package relay finds the packages to offer a Bitcoin node.
//
// A node refuses a transaction that pays less than its floor, and then refuses that one's child for lack of the parent.
// It takes them only together. They reach a signer's node in different calls, but a signer offers whatever the node
// lacks every few seconds. So it is enough to keep each refused transaction until its child comes by.
package relay

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

const (
	// keptFor is longer than any pause between two offers of a transaction.
	keptFor = 2 * time.Minute
	// maxKept is several blocks' worth. Beyond it, parents wait until there is room.
	maxKept = 1 << 15
)

// Pairs keeps refused transactions, each as a T. The zero value is ready for use.
type Pairs[T any] struct {
	recent, older map[bitcoin.TxID]T
	since         time.Time
}

// Note takes the node's verdict on a transaction, whose first input spends an output of parent. It returns that
// parent, if the two should be offered together.
func (p *Pairs[T]) Note(now time.Time, id, parent bitcoin.TxID, tx T, verdict ledger.Verdict) (with T, ok bool) {
	if p.recent == nil || now.Sub(p.since) >= keptFor {
		p.recent, p.older, p.since = map[bitcoin.TxID]T{}, p.recent, now
	}
	p.Forget(id)
	switch {
	case verdict == ledger.Rejected && len(p.recent) < maxKept:
		p.recent[id] = tx
	case verdict == ledger.MissingInput:
		if with, ok = p.recent[parent]; !ok {
			with, ok = p.older[parent]
		}
	}
	return with, ok
}

// Forget drops a transaction that the node has taken.
func (p *Pairs[T]) Forget(id bitcoin.TxID) {
	delete(p.recent, id)
	delete(p.older, id)
}

package cosign

import (
	"quorate/internal/charter"
	"quorate/internal/order"
	"quorate/internal/treasury"
)

// Chain is the signer's own hash chain over what it derived. *treasury.Treasury is one.
type Chain interface {
	Committed() treasury.Mark
	Mark(epoch uint64) (treasury.Mark, bool)
}

// Tally counts votes as they arrive, three rounds sooner than the order would.
type Tally struct {
	quorum    int
	dissenter int             // how many must differ before the signer blames itself
	latest    []treasury.Vote // by signer
	unchecked order.Set       // whose latest vote is on an epoch that may not be executed here yet
	matched   []uint64        // by signer: the highest epoch on which it agrees
	differs   []uint64        // by signer: the epoch of its last checked vote, if that disagrees
	committed treasury.Mark
}

// NewTally returns an empty tally for a group that tolerates the given number of liars.
func NewTally(size, quorum, liars int) *Tally {
	return &Tally{
		quorum: quorum,
		// With this signer they would be a quorum, so of two camps at most one gives way.
		dissenter: max(quorum-1, liars+1),
		latest:    make([]treasury.Vote, size),
		matched:   make([]uint64, size),
		differs:   make([]uint64, size),
	}
}

// Add records a signer's vote.
func (t *Tally) Add(signer int, v treasury.Vote) {
	t.latest[signer], t.unchecked = v, t.unchecked.With(signer)
}

// Count compares the votes on epochs before next with the signer's own chain, and returns the
// commit point. A vote that matches covers all earlier epochs.
func (t *Tally) Count(own Chain, next uint64) treasury.Mark {
	if ordered := own.Committed(); ordered.Epoch >= t.committed.Epoch {
		t.committed = ordered
	}
	for signer := range t.unchecked.All() {
		v := t.latest[signer]
		if v.Epoch >= next {
			continue
		}
		t.unchecked, t.differs[signer] = t.unchecked.Without(signer), v.Epoch
		if mark, ok := own.Mark(v.Epoch); ok && mark.Vote == v {
			t.matched[signer], t.differs[signer] = max(t.matched[signer], v.Epoch), 0
		}
	}
	if epoch := charter.NthHighest(t.matched, t.quorum); epoch > t.committed.Epoch {
		if mark, ok := own.Mark(epoch); ok {
			t.committed = mark
		}
	}
	return t.committed
}

// Diverged reports whether so many signers derive something else that this one must be wrong.
// Dissent on a committed epoch doesn't count: a quorum has sided with this signer. If it did, peers
// that went wrong one after another would add up, and talk a sound signer out of its disk.
func (t *Tally) Diverged() bool {
	differing := 0
	for _, epoch := range t.differs {
		if epoch > t.committed.Epoch {
			differing++
		}
	}
	return differing >= t.dissenter
}

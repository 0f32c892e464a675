package cosign

import (
	"slices"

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
	unchecked []treasury.Vote // by signer: a vote on an epoch that may not be executed here yet
	matched   []uint64        // by signer: the highest epoch on which it agrees
	differing order.Set
	committed treasury.Mark
}

// NewTally returns an empty tally for a group that tolerates the given number of liars.
func NewTally(size, quorum, liars int) *Tally {
	return &Tally{
		quorum: quorum,
		// With this signer they would be a quorum, so of two camps at most one gives way.
		dissenter: max(quorum-1, liars+1),
		unchecked: make([]treasury.Vote, size),
		matched:   make([]uint64, size),
	}
}

// Add records a signer's vote.
func (t *Tally) Add(signer int, v treasury.Vote) {
	if v.Epoch > t.matched[signer] {
		t.unchecked[signer] = v
	}
}

// Count compares the votes on epochs before next with the signer's own chain, and returns the
// commit point. A vote that matches covers all earlier epochs.
func (t *Tally) Count(own Chain, next uint64) treasury.Mark {
	ordered := own.Committed()
	if ordered.Epoch >= t.committed.Epoch {
		t.committed = ordered
	}
	for signer, v := range t.unchecked {
		if v.Epoch <= ordered.Epoch || v.Epoch >= next {
			continue
		}
		t.unchecked[signer] = treasury.Vote{}
		if mark, ok := own.Mark(v.Epoch); ok && mark.Vote == v {
			t.matched[signer], t.differing = v.Epoch, t.differing.Without(signer)
		} else {
			t.differing = t.differing.With(signer)
		}
	}
	epochs := slices.Clone(t.matched)
	slices.Sort(epochs)
	if epoch := epochs[len(epochs)-t.quorum]; epoch > t.committed.Epoch {
		if mark, ok := own.Mark(epoch); ok {
			t.committed = mark
		}
	}
	return t.committed
}

// Diverged reports whether so many signers derive something else that this one must be wrong.
func (t *Tally) Diverged() bool { return t.differing.Len() >= t.dissenter }

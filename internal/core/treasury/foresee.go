package treasury

import (
	"slices"

	"quorate/internal/core/treasury/paged"
)

// foreseen is the last trial.
type foreseen struct {
	epoch uint64
	in    []Input
	out   Outcome
}

// Foresee returns what [Treasury.Vote] would be after the next epoch, if that had these inputs, and
// leaves the treasury as it was. It reports false for a few rare kinds of epoch, and if the disk fails.
//
// It runs the very code of [Treasury.Apply] as a trial: see [paged.Store.Try]. Plain fields and the small
// lists are kept here. Any other change to memory must first say how it is undone.
//
// If Apply next gets the same inputs, with the very same payloads, it only redoes the trial's changes.
func (t *Treasury) Foresee(epoch uint64, in []Input) (vote Vote, ok bool) {
	if t.failed != nil || t.group.gate.version != t.group.gate.agreed {
		return vote, false
	}
	defer paged.Catch(&t.failed)
	s := t.store
	var out Outcome
	ok = s.Try(func() {
		paged.Keep(s, t)
		paged.KeepElements(s, &t.group.gate.speaks)
		paged.KeepElements(s, &t.group.market.heard)
		paged.KeepElements(s, &t.group.market.clocks)
		paged.KeepElements(s, &t.group.market.rates)
		paged.KeepElements(s, &t.group.chain.marks)
		paged.KeepElements(s, &t.group.chain.votes)
		paged.KeepElements(s, &t.group.doubts.authors)
		paged.Keep(s, t.account.pool)
		t.account.rules.Keep()
		out = t.apply(epoch, in)
		vote = t.Vote()
	})
	t.foreseen = foreseen{epoch, slices.Clone(in), out}
	return vote, ok
}

// redo applies an epoch if it is the one that was foreseen, and nothing has changed since.
func (t *Treasury) redo(epoch uint64, in []Input) (out Outcome, ok bool) {
	// Reads change the index of txids in place, so the trial's copy of it is out of date.
	last, byID := t.foreseen, t.group.flights.byID
	ok = last.epoch == epoch && slices.Equal(last.in, in) && t.store.Redo()
	t.foreseen, t.group.flights.byID = foreseen{}, byID
	return last.out, ok
}

// Err returns the disk error, if any, that has ended the planning. A forecast can meet one too.
func (t *Treasury) Err() error { return t.failed }

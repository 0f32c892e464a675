package treasury

import "quorate/internal/core/treasury/paged"

// Foresee returns what [Treasury.Vote] would be after the next epoch, if that had these inputs, and
// leaves the treasury as it was. It reports false for a few rare kinds of epoch, and if the disk fails.
//
// It runs the very code of [Treasury.Apply] as a trial: see [paged.Store.Try]. Plain fields and the small
// lists are kept here. Any other change to memory must first say how it is undone.
func (t *Treasury) Foresee(epoch uint64, in []Input) (vote Vote, ok bool) {
	if t.failed != nil || t.gate.version != t.gate.agreed {
		return vote, false
	}
	defer paged.Catch(&t.failed)
	s := t.store
	ok = s.Try(func() {
		paged.Keep(s, t)
		paged.KeepElements(s, &t.gate.speaks)
		paged.KeepElements(s, &t.gate.heard)
		paged.KeepElements(s, &t.market.clocks)
		paged.KeepElements(s, &t.market.rates)
		paged.KeepElements(s, &t.chain.marks)
		paged.KeepElements(s, &t.chain.votes)
		paged.KeepElements(s, &t.doubts.authors)
		paged.Keep(s, t.pool)
		t.rules.Keep()
		t.apply(epoch, in)
		vote = t.Vote()
	})
	return vote, ok
}

// Err returns the disk error, if any, that has ended the planning. A forecast can meet one too.
func (t *Treasury) Err() error { return t.failed }

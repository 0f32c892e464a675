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
// leaves the treasury as it was. It reports false for an epoch that begins a later plan or fills the
// table of ids, and if the disk fails.
//
// It runs the very code of [Treasury.Apply] as a trial: see [paged.Store.Try]. All state is in boxes, so no
// step needs to know of that.
//
// If Apply next gets the same inputs, with the very same payloads, it only redoes the trial's changes.
func (t *Treasury) Foresee(epoch uint64, in []Input) (vote Vote, ok bool) {
	if t.failed != nil || t.group().gate.version != t.group().gate.agreed {
		return vote, false
	}
	defer paged.Catch(&t.failed)
	var out Outcome
	ok = t.store.Try(func() {
		out = t.apply(epoch, in)
		vote = t.Vote()
	})
	t.foreseen = foreseen{epoch, slices.Clone(in), out}
	return vote, ok
}

// Active returns about how many treasuries the last few epochs woke. It differs between signers.
func (t *Treasury) Active() (n int) {
	for _, roused := range t.accounts.roused {
		n += roused
	}
	return n
}

// redo applies an epoch if it is the one that was foreseen, and nothing has changed since.
func (t *Treasury) redo(epoch uint64, in []Input) (out Outcome, ok bool) {
	last := t.foreseen
	ok = last.epoch == epoch && slices.Equal(last.in, in) && t.store.Redo()
	t.foreseen = foreseen{}
	return last.out, ok
}

// Err returns the disk error, if any, that has ended the planning. A forecast can meet one too.
func (t *Treasury) Err() error { return t.failed }

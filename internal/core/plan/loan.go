package plan

import (
	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury"
)

// A Loan is the plan, lent out to apply one epoch. One goroutine may use it while another goes on with the [Runner].
// It shares nothing with that but the payloads and the templates, which never change.
type Loan struct {
	treasury *treasury.Treasury
	trail    *trail
	members  int
	epoch    uint64
	in       []treasury.Input

	result Result
	err    error
}

// Lend begins a loan, which lasts until [Runner.TakeBack].
func (r *Runner) Lend(epoch uint64, in []treasury.Input) *Loan {
	r.loan = &Loan{treasury: r.home(), trail: r.trail, members: r.members, epoch: epoch, in: in}
	return r.loan
}

// Lent reports whether a loan is under way.
func (r *Runner) Lent() bool { return r.loan != nil }

// Apply plans the epoch.
func (l *Loan) Apply() { l.result, l.err = apply(l.treasury, l.trail, l.members, l.epoch, l.in) }

// Flush may follow [Loan.Apply]. It leaves little for a [Runner.Flush] of the same state to do.
func (l *Loan) Flush() {
	if l.err == nil {
		l.err = flush(l.treasury, new(store.Batch))
	}
}

// Presave may follow [Loan.Apply]. It is [Runner.Presave].
func (l *Loan) Presave() {
	if l.err == nil {
		l.err = l.treasury.Presave()
	}
}

// TakeBack ends a loan whose work is done, and returns its result. The caller then passes that on, and calls [Runner.RunWaiting].
func (r *Runner) TakeBack() (Result, error) {
	l := r.loan
	invariant.Assert(l.result.Status != nil || l.err != nil, "a loan ends only after its epoch")
	r.loan = nil
	if l.err != nil {
		return Result{}, l.err
	}
	if err := r.keys.Follow(r.treasury, &l.result.Outcome); err != nil {
		return Result{}, err
	}
	r.status = l.result.Status
	r.flights.Follow(l.result.Flights)
	r.lines.follow(l.result.Woken)
	return l.result, nil
}

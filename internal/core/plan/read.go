package plan

import (
	"errors"
	"time"

	"quorate/internal/core/treasury"
)

// ErrLent is the error of [Runner.ReadNow] during a [Loan].
var ErrLent = errors.New("the plan is applying an epoch")

// read is a job that waits for the end of a loan.
type read struct {
	job     Job
	done    func(time.Time, error)
	askedAt time.Time
}

// Read runs a job, and then calls done with its error. During a [Loan], both wait for [Runner.RunWaiting].
//
// The job sees the state of the call, or a later one. While done runs, [Runner.Status] is of the very state that the
// job saw. If the runner is closed first, done gets the cause instead, and the job never runs.
func (r *Runner) Read(now time.Time, job Job, done func(now time.Time, err error)) {
	switch {
	case r.closed != nil:
		done(now, r.closed)
	case r.Lent():
		r.waiting = append(r.waiting, read{job, done, now})
	default:
		done(now, r.ReadNow(job))
	}
}

// ReadNow runs a job at once, or returns [ErrLent]. It is for a caller that asks again in each turn: the plan is at home
// for the whole turn in which a loan ends.
func (r *Runner) ReadNow(job Job) error {
	if r.Lent() {
		return ErrLent
	}
	return Look(r.treasury, job)
}

// RunWaiting runs the reads that a loan has held up, in the order in which they were asked for.
func (r *Runner) RunWaiting(now time.Time) {
	for len(r.waiting) > 0 && !r.Lent() {
		next := r.waiting[0]
		r.waiting[0], r.waiting = read{}, r.waiting[1:]
		next.done(now, r.ReadNow(next.job))
	}
}

// Close ends the reads that wait, and all later ones, with a cause. The plan can still be flushed, and read at once.
func (r *Runner) Close(cause error) {
	ended := r.waiting
	r.waiting, r.closed = nil, cause
	for _, waiting := range ended {
		waiting.done(waiting.askedAt, cause)
	}
}

// Expect has the disk begin the reads that an epoch with this payload will need. It changes nothing, and waits for nothing.
func (r *Runner) Expect(p *treasury.Payload) {
	if len(p.Batches) == 0 {
		return
	}
	expect := func(*View) error {
		r.home().Expect(p)
		return nil
	}
	r.Read(time.Time{}, expect, func(time.Time, error) {})
}

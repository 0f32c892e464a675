package plan

import (
	"slices"
	"time"

	"quorate/internal/core/treasury"
)

// Schedule has run called later, once, by the goroutine that uses the runner. Epochs and other reads may come between.
type Schedule func(run func(now time.Time))

// read is a job that has yet to run.
type read struct {
	job     Job
	done    func(time.Time, error)
	askedAt time.Time
}

// SetSchedule has reads wait for s. Without one, each is over before [Runner.Read] returns.
func (r *Runner) SetSchedule(s Schedule) { r.schedule = s }

// Read runs a job, at once or later, and then calls done with its error. The caller must be right either way.
//
// The job sees the state of the call, or a later one. While done runs, [Runner.Status] is of the very state that the
// job saw. If the runner is closed first, done gets the cause instead, and the job never runs.
func (r *Runner) Read(now time.Time, job Job, done func(now time.Time, err error)) {
	switch {
	case r.closed != nil:
		done(now, r.closed)
	case r.schedule == nil:
		done(now, Look(r.treasury, job))
	default:
		waiting := &read{job, done, now}
		r.waiting = append(r.waiting, waiting)
		r.schedule(func(now time.Time) { r.run(now, waiting) })
	}
}

func (r *Runner) run(now time.Time, due *read) {
	if i := slices.Index(r.waiting, due); i >= 0 {
		r.waiting = slices.Delete(r.waiting, i, i+1)
		due.done(now, Look(r.treasury, due.job))
	}
}

// Close ends the reads that wait, and all later ones, with a cause. The plan can still be flushed.
func (r *Runner) Close(cause error) {
	ended := r.waiting
	r.waiting, r.closed = nil, cause
	for _, waiting := range ended {
		waiting.done(waiting.askedAt, cause)
	}
}

// Expect has the disk begin the reads that an epoch with this payload will need. It changes nothing, and waits for nothing.
func (r *Runner) Expect(p *treasury.Payload) { r.treasury.Expect(p) }

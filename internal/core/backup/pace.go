package backup

import "sync/atomic"

// A save writes each segment that has changed. Among thousands of treasuries that is much of the state, however soon it
// follows the last. So the work on the state is tied to the log: it gets a fixed amount for each byte that is logged, and
// spends that evenly. Its share of the CPU then follows the load, and not the size of the state. In return the log that
// a restore replays grows with a save. See journal/ten-minutes-at-ten-thousand.md.

// Work is counted in bytes of a save.
const (
	// These are what it takes, beside the bytes, to write or read an object, to add a part to a pack, and to delete an object.
	objectWork, partWork, deleteWork = 32 << 10, 8 << 10, 4 << 10
	// workPerByte is the work for each byte that is logged. New pages take about a third of it.
	workPerByte = 1.5
)

// pace says whether a job may rest. The job and its stream use it from their own goroutines.
type pace struct {
	done, due atomic.Int64
	from      int // the run's logged, when the job began
}

// never is due while something waits for a job.
const never = 1 << 62

func (p *pace) ahead() bool { return p.done.Load() >= p.due.Load() }

// stepper returns what a job calls after each step, with the work that it took.
func (p *pace) stepper(rest func()) func(work int) {
	return func(work int) {
		p.done.Add(int64(work))
		rest()
	}
}

// setPace has a job on the state keep up with the log, after a head start in which a small one ends.
func (s *Stream) setPace(j *Job) {
	r, due := s.run, int64(never)
	if j.run == r && r.whole {
		due = int64(workPerByte * float64(r.logged-j.pace.from-s.logBytes/2))
	}
	j.pace.due.Store(due)
}

// saveAfter returns the cost of the entries from the start of one save to that of the next. A small state is saved
// more seldom than its work calls for, since that costs a restore little.
func (s *Stream) saveAfter() int {
	last := s.run.checkpoint
	most := max(4*s.logBytes, int(float64(last.work)/workPerByte))
	return min(max(4*last.written, s.logBytes), most)
}

package backup

import (
	"context"
	"time"
)

// headEvery is the least time from the end of one write of a bucket's head to the next. Some servers take no more, and
// no round should wait for a second write. Readers find the later entries by their numbers.
const headEvery = time.Second

// nextHead is a run's last whole entry.
type nextHead struct {
	hash   [32]byte
	sealed []byte // nil once the store has it as the head
}

// noteWhole takes a whole entry that the store has.
func (s *Stream) noteWhole(now time.Time, e *entry, sealed []byte, headed bool) {
	r := s.run
	r.head = nextHead{e.hash, sealed}
	if headed {
		r.head.sealed, r.headed, s.headAt, s.problems[headLane] = nil, true, now, nil
	}
}

func (s *Stream) headJob(now time.Time, src Source) *Job {
	r := s.run
	if r == nil || r.head.sealed == nil || !src.Reached(now, s.headAt.Add(headEvery)) {
		return nil
	}
	head, to := r.head, s.place.Store
	return &Job{
		work: func(ctx context.Context, _ func()) error { return to.Put(ctx, headName, head.sealed) },
		done: func(time.Time) {
			s.problems[headLane] = nil
			if r.head.hash == head.hash {
				r.head.sealed = nil
			}
		},
	}
}

package backup

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// A write succeeds though the store has lost all that came before it. So a stream looks for losses, and begins a new
// run after one. Every checkEvery it reads one small object, which shows a store that was emptied or replaced: the
// head if it is idle, and otherwise the checkpoint's root. Every listEvery it lists all that a restore needs.
const checkEvery, listEvery = 5 * time.Second, time.Minute

// checkJob has a lane of its own, so that no round waits for it, and it waits for no save. It looks at the latest
// checkpoint, of which the sweep that follows it deletes nothing. A later one's sweep waits for the check.
func (s *Stream) checkJob(now time.Time, src Source) *Job {
	r := s.run
	if !s.Whole() || !src.Reached(now, s.failedAt.Add(s.rest)) {
		return nil
	}
	first, last, state := r.first, r.written, r.checkpoint
	switch {
	case s.problems[checkLane] != nil || src.Reached(now, r.listedAt.Add(listEvery)):
		return &Job{
			work: func(ctx context.Context, _ func()) error {
				_, err := s.place.checkAll(ctx, first, last, state.needs)
				return err
			},
			done: func(now time.Time) { r.listedAt, s.problems[checkLane] = now, nil },
		}
	case r.checked < last && src.Reached(now, r.checkedAt.Add(checkEvery)):
		return &Job{
			work: func(ctx context.Context, _ func()) error {
				_, err := s.place.readHashed(ctx, checkpointKind, state.hash)
				return err
			},
			done: func(now time.Time) { r.checked, r.checkedAt = last, now },
		}
	}
	return nil
}

// checkAll makes sure that some entries and the objects of a state exist. It returns the numbers of all entries.
func (p Place) checkAll(ctx context.Context, first, last uint64, state []string) ([]uint64, error) {
	if err := p.checkState(ctx, state); err != nil {
		return nil, err
	}
	return p.entriesIncluding(ctx, first, last)
}

func (p Place) checkState(ctx context.Context, state []string) error {
	held, err := p.stateNames(ctx)
	if err != nil {
		return err
	}
	slices.Sort(held)
	for _, name := range state {
		if _, found := slices.BinarySearch(held, name); !found {
			return missing(name)
		}
	}
	return nil
}

// entriesIncluding returns the numbers of all entries. It fails unless those from first to last are among them.
func (p Place) entriesIncluding(ctx context.Context, first, last uint64) ([]uint64, error) {
	numbers, err := p.entryNumbers(ctx)
	for number := first; err == nil && number <= last; number++ {
		if _, found := slices.BinarySearch(numbers, number); !found {
			err = missing(entryName(number))
		}
	}
	return numbers, err
}

func missing(name string) error { return fmt.Errorf("%w: %s is missing", ErrCut, name) }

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

// checkJob is for the state's lane, so that no round waits for it.
func (s *Stream) checkJob(now time.Time, r *run, src Source) *Job {
	first, last, state := r.first, r.written, r.checkpoint
	switch {
	case src.Reached(now, r.listedAt.Add(listEvery)):
		return &Job{
			work: func(ctx context.Context, _ func()) error { return s.place.checkAll(ctx, first, last, state.needs) },
			done: func(now time.Time) { r.listedAt = now },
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

// checkAll makes sure that some entries and the objects of a state exist.
func (p Place) checkAll(ctx context.Context, first, last uint64, state []string) error {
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
	_, err = p.entriesIncluding(ctx, first, last)
	return err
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

package api

import (
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// fullRun is the size from which lines are sent without waiting for the next.
const fullRun = 128 << 10

// confirmations streams lines of [wire.Confirmations].
func confirmations(s *stream) error {
	scope, err := s.ownOrNamed()
	if err != nil {
		return err
	}
	after, err := s.start((*plan.View).Position)
	if err != nil {
		return err
	}
	// The check takes some rounds, and runs beside the stream so that a change of signer is quick. The
	// first line waits for it, unless an entry after the start shows that the group has come so far.
	// The check sends no line of its own, which could get ahead of the group's first entry or error.
	var writing sync.Mutex
	var checked, held bool // held: the first line waits
	work, ctx := errgroup.WithContext(s.ctx)
	work.Go(func() error {
		err := s.checkStart(after, (*plan.View).Position)
		writing.Lock()
		defer writing.Unlock()
		checked = err == nil
		if !checked || !held || s.begun || ctx.Err() != nil {
			return err
		}
		return s.entry(after, nil, false)
	})
	work.Go(func() error {
		return s.group.Confirmations(ctx, after, scope, func(position uint64, records []request.Record, more bool) error {
			writing.Lock()
			defer writing.Unlock()
			if !s.begun && !checked && position == after {
				held = true
				return nil
			}
			return s.entry(position, records, more)
		})
	})
	return work.Wait()
}

// entry sends one entry's confirmations, in lines of bounded length. If more are at hand, they share a write.
func (s *stream) entry(position uint64, records []request.Record, more bool) error {
	for len(records) > wire.MaxPage {
		if err := s.confirmed(position-1, records[:wire.MaxPage], true); err != nil { // the entry is not yet whole
			return err
		}
		records = records[wire.MaxPage:]
	}
	return s.confirmed(position, records, more)
}

func (s *stream) confirmed(position uint64, records []request.Record, more bool) error {
	s.answers = appendAnswers(s.answers[:0], records)
	out := strconv.AppendUint(append(s.buffer(len(records)), `{"position":`...), position, 10)
	if len(records) > 0 {
		out = s.appendReceipts(appendResults(append(out, ','), s.dialect(), s.answers, false), s.answers)
	}
	if s.lines = append(out, "}\n"...); more && s.begun && len(s.lines) < fullRun {
		return nil
	}
	return s.flush()
}

package signer

import (
	"context"
	"time"

	"quorate/internal/core/plan"
	"quorate/internal/core/receipt"
)

// Milestone returns the signer's latest, or nil.
func (s *Signer) Milestone() *receipt.Milestone { return s.milestone.Load() }

// Show halts the signer if its history lacks a milestone, which the caller has checked. It waits for that verdict,
// unless the signer can't answer calls anyway.
func (s *Signer) Show(ctx context.Context, m *receipt.Milestone) {
	if own := s.Milestone(); own != nil && own.Head(own.Root) == m.Head(m.Root) {
		return
	}
	ahead, _ := ask(ctx, s, func(l *loop, now time.Time, answer func(bool, error)) {
		l.replica.Show(now, m, func(ahead bool) { answer(ahead, nil) })
	})
	if ahead {
		_ = s.View(ctx, func(*plan.View) error { return nil })
	}
}

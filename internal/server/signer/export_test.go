package signer

import (
	"context"
	"testing"
	"time"

	"quorate/internal/core/plan"
)

// Presave has the plan do a part of its next flush, after a barrier as for [Signer.View].
func (s *Signer) Presave(ctx context.Context) error {
	_, err := ask(ctx, s, func(l *loop, now time.Time, answer func(struct{}, error)) {
		save := func(*plan.View) error { return l.replica.Treasury().Presave() }
		l.replica.Read(now, save, func(err error) { answer(struct{}{}, err) })
	})
	return err
}

// HasLent reports whether an epoch has left the signer's loop.
func (s *Signer) HasLent(ctx context.Context) (bool, error) {
	return ask(ctx, s, func(l *loop, _ time.Time, answer func(bool, error)) { answer(l.loans.due != nil, nil) })
}

// LendEveryEpoch holds for the signers that a test starts.
func LendEveryEpoch(t *testing.T) {
	usual := lendFrom
	t.Cleanup(func() { lendFrom = usual })
	lendFrom = 1
}

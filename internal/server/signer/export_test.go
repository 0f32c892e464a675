package signer

import (
	"context"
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

package signer

import (
	"context"
	"math/rand/v2"
	"time"

	"quorate/internal/base/background"
	"quorate/internal/base/sleep"
	"quorate/internal/core/group"
)

const (
	scrubStep  = 512 << 10              // bytes
	scrubRest  = 250 * time.Millisecond // the least between steps
	scrubEvery = 6 * time.Hour          // from the end of one pass to the next
	scrubLook  = time.Minute            // how often, on average, a signer sees whether a pass is due
)

// Scrub checks the next half MiB of the state on the disk, and has whatever is damaged there fetched
// from the peers. It rests as long as the process needs. Once all is whole, it deletes what a salvage has replaced.
func (s *Signer) Scrub(ctx context.Context) (group.Upkeep, error) {
	return ask(ctx, s, func(l *loop, now time.Time, answer func(group.Upkeep, error)) {
		step, report := l.replica.Scrub(scrubStep), l.replica.Report(now)
		whole := report.Ready && report.Intact && l.replica.Upkeep().Damaged == 0
		l.work.Go(func() {
			pacer := background.Begin(background.Scrub, l.ctx.Done())
			err := step.Run()
			if whole && err == nil && !l.keepsReplaced() {
				if err := l.folder.DropReplaced(); err != nil {
					l.cfg.Log.Warn("can't delete the files that a salvage has replaced", "error", err)
				}
			}
			pacer.Rest()
			l.postBack(func(now time.Time) {
				l.replica.Scrubbed(now, step, err)
				answer(l.replica.Upkeep(), err)
			})
		})
	})
}

// keepScrubbing sets the scrub's pace, until ctx ends.
func (s *Signer) keepScrubbing(ctx context.Context) {
	for sleep.For(ctx, scrubLook/2+rand.N(scrubLook)) {
		u, err := ask(ctx, s, func(l *loop, _ time.Time, answer func(group.Upkeep, error)) { answer(l.replica.Upkeep(), nil) })
		due := u.Scrubbing || time.Since(u.ScrubbedAt).Abs() >= scrubEvery
		for due && err == nil && sleep.For(ctx, scrubRest) {
			u, err = s.Scrub(ctx)
			due = u.Scrubbing
		}
	}
}

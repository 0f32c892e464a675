package treasury_test

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// Each of 100 treasuries pays once in every epoch, under a limit and a requester's own. An operation is one epoch.
func BenchmarkVolumeWindows(b *testing.B) {
	for name, window := range map[string]time.Duration{"empty": 1000 * time.Hour, "full": time.Second} {
		b.Run(name, func(b *testing.B) {
			w := groupUnder(treasury.Version, 100, func(c *charter.Charter) {
				c.Policy.VolumeLimit, c.Policy.VolumeWindow, c.Policy.Requesters[0].Limits.VolumeLimit = 1e13, window, 1e13
			})
			for n := range w.Treasuries() {
				depositCoins(w, n, 50, 1e9)
			}
			pay := func() {
				for n := range w.Treasuries() {
					w.Send(request.Withdrawal{Treasury: n, ID: fmt.Sprint(w.Epoch), Script: treasurytest.Payee, Amount: 9000})
				}
				if w.Step(); w.Epoch%16 == 0 {
					check(w.Flush(nil))
				}
			}
			for range 400 {
				pay()
			}
			for b.Loop() {
				pay()
			}
		})
	}
}

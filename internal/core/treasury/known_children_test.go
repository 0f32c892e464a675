package treasury_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

func TestAStuckPaymentGetsItsChildWhateverElseFillsALoweredLimit(t *testing.T) {
	for name, c := range map[string]struct {
		plan  int
		stick func(*testing.T, *bumping)
	}{
		"a confirmed payment": {8, func(t *testing.T, b *bumping) {
			b.pay("earlier", 800_000)
			b.pay("stuck", 100_000)
			confirmOnly(t, b.World, "earlier")
		}},
		"itself from plan 7": {7, func(t *testing.T, b *bumping) {
			b.pay("stuck", 900_000)
			b.Speaks = 8
			b.steps()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "it gets no child")
			b := &bumping{World: onBitcoinUnder(c.plan, func(p *charter.Policy) {
				p.VolumeLimit, p.VolumeWindow = 1_000_000, time.Hour
				p.SetChildBudget(100_000)
			})}
			b.Deposit(5e6)
			b.Deposit(5e6)
			b.steps()
			c.stick(t, b)
			require.Equal(t, 8, b.Version())
			setPolicy(b.World, func(p *charter.Policy) { p.VolumeLimit = 200_000 })
			before := b.Summary().Totals.Templates
			outbidForDays(t, b)
			require.Greater(t, b.Summary().Totals.Templates, before, "it gets no child")
		})
	}
}

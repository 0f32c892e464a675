package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/lab/knownbug"
)

// falsifySoundings has signers 5 and 6 behave well in all but their soundings, which they send alike to everyone.
func (c *calm) falsifySoundings() {
	const ms = time.Millisecond
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		s, ok := m.(order.Sounding)
		if !ok || from.member < 5 {
			return m
		}
		s.Trips = slices.Clone(s.Trips)
		s.Trips[0], s.Trips[1], s.Trips[2] = 500*ms, 255*ms, 220*ms
		return s
	})
}

func TestTwoLiarsSoundingsDoNotSlowANearGroup(t *testing.T) {
	const ms = time.Millisecond
	took := func(lie bool) (time.Duration, bool) {
		c := newCalm(t, 1, 1000)
		if lie {
			c.falsifySoundings()
		}
		for range 12 {
			c.payNew(1)
			c.play(200 * ms)
		}
		began := c.now
		c.makeRequests(1)
		for c.open() > 0 && c.now < began+20*time.Second {
			c.chase()
			c.play(5 * ms)
		}
		require.NoError(t, c.Err)
		return c.now - began, true
	}
	honest, _ := took(false)
	lied, _ := took(true)
	t.Log(honest, lied)
	require.Less(t, lied, 3*honest)
}

func TestTwoLiarsSoundingsDoNotSlowADistantGroup(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "beside liars, the longest wait is")
	longest := func(lie bool) time.Duration {
		c := newCalm(t, 1, 1000)
		c.place("uniform")
		if lie {
			c.falsifySoundings()
		}
		c.longestWait(0, 200, 20*time.Millisecond)
		return c.longestWait(0, 50, 20*time.Millisecond)
	}
	if honest, lied := longest(false), longest(true); lied > 2*honest {
		t.Errorf("beside liars, the longest wait is %v, and otherwise %v", lied, honest)
	}
}

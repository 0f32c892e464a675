package treasury_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

func TestTheBooksRecoverFromThreeFastClocks(t *testing.T) {
	w := newWorld()
	ahead(w, 24*time.Hour, 3)
	w.Step()
	answer(w, "a", 5000)
	w.Settle(100)
	if r := must(w.Lookup(requester, "a")); r.ReceivedAt > request.TimeOf(w.Time().Add(time.Hour)) {
		t.Errorf("the clocks are mended, and a new request is dated a day ahead: %d", r.ReceivedAt)
	}
}

// After each idle spell, three members report a deposit before any other is heard.
func TestTheBooksGoByMostClocks(t *testing.T) {
	for name, group := range map[string]struct{ fast, slow, down []int }{
		"all are right":              {},
		"the reporters are fast":     {fast: []int{0, 1, 2}},
		"others are fast":            {fast: []int{4, 5, 6}},
		"others are slow":            {slow: []int{4, 5, 6}},
		"two down":                   {down: []int{5, 6}},
		"two down, and two are slow": {slow: []int{3, 4}, down: []int{5, 6}},
		"one down, three are fast":   {fast: []int{0, 1, 2}, down: []int{6}},
	} {
		t.Run(name, func(t *testing.T) {
			c := &clockwork{World: groupUnder(treasury.Version, 1)}
			c.set(10*time.Hour, group.fast...)
			c.set(-10*time.Hour, group.slow...)
			c.run(5)
			for spell := range 3 {
				c.idle(time.Hour)
				c.Deposit(1e6)
				c.Send(request.Withdrawal{ID: fmt.Sprint(spell), Cancel: true})
				c.down = []int{3, 4, 5, 6}
				c.run(1)
				c.down = group.down
				c.run(70)
				now := request.TimeOf(time.UnixMilli(0).Add(time.Duration(25+spell) * time.Hour))
				s := must(c.First().Statement(treasury.Period{To: now + 120, Until: c.Cursor()}, 10))
				require.Len(t, s.Rows, spell+1)
				require.InDelta(t, int(now), int(s.Rows[spell].ConfirmedAt), 5)
				require.InDelta(t, int(now), int(must(c.Lookup(requester, fmt.Sprint(spell))).ReceivedAt), 5)
				require.False(t, s.Final || c.Busy())
			}
		})
	}
}

package treasury_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// freeze lets time pass that some members' uptimes miss. Their wall clocks are right again afterwards.
func (c *clockwork) freeze(spell time.Duration, members ...int) {
	c.idle(spell)
	c.rush(-spell, members...)
}

func TestFrozenHostsBackNoRefusalAfterTheWindow(t *testing.T) {
	for frozen := 3; frozen <= 7; frozen++ {
		underEitherLimit(t, treasury.Version, func(t *testing.T, c *clockwork) {
			c.pay()
			c.freeze(90*time.Minute, allSeven[:frozen]...)
			a := c.pay()
			require.Equal(t, request.CodeShortOfVolume, code(a))
			wantStatus(t, c.World, a.ID, request.Unknown)
			c.rest(time.Hour)
			c.want(t, "once their uptimes have gained a window", "")
			c.want(t, "within the next window", request.CodeShortOfVolume)
		})
	}
}

func TestAFreezeProlongsAWindowOnlyByItsOwnLength(t *testing.T) {
	underEitherLimit(t, treasury.Version, func(t *testing.T, c *clockwork) {
		c.pay()
		c.freeze(10*time.Minute, allSeven...)
		c.rest(49 * time.Minute)
		c.want(t, "within the window", request.CodeShortOfVolume)
		c.rest(2 * time.Minute)
		c.want(t, "after it", request.CodeShortOfVolume)
		c.rest(9 * time.Minute)
		c.want(t, "later by the freeze", "")
	})
}

func TestFreezesAddUpHoweverManyTheyAre(t *testing.T) {
	c := limitedForAnHour(treasury.Version)
	c.pay()
	for range 200 {
		c.freeze(20*time.Second, allSeven...)
		c.run(1)
	}
	c.want(t, "after the window", request.CodeShortOfVolume)
}

func TestANewAmountMakesNoneFromBeforeAFreezeBackARefusal(t *testing.T) {
	c := limitedForAnHour(treasury.Version)
	c.pay()
	c.freeze(90*time.Minute, allSeven...)
	c.run(2)
	c.idle(2100 * time.Millisecond) // past the error of a shared start, and within the same slice of the window
	c.Withdraw("small", 10_000)
	c.run(15)
	wantStatus(t, c.World, "small", request.Confirmed)
	c.want(t, "long after the first payment", request.CodeShortOfVolume)
}

// Nothing has set their wall clocks since, so they send what three hosts would send within the window.
func TestHostsWhoseClocksBothStoodStillBackNoRefusalAfterTheWindow(t *testing.T) {
	c := limitedForAnHour(treasury.Version)
	c.pay()
	c.freeze(90*time.Minute, 0, 1, 2)
	c.set(0, 0, 1, 2)
	c.want(t, "after the window", request.CodeShortOfVolume)
}

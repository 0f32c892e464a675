package gateway

import (
	"context"
	"maps"
	"slices"
	"time"

	"quorate/client"
)

// healthPatience is how long health waits for the group by default. A probe would give up before the usual timeout.
const healthPatience = 5 * time.Second

// stalls returns the causes for which more signers than may lie say that payments stand still. It waits only for
// signers that could still change that.
func stalls(ctx context.Context, c *client.Client) []string {
	size, enough := c.Charter().Size(), c.Charter().WeakQuorum()
	said := make(chan map[string]bool, size)
	for signer := range size {
		go func() {
			causes := map[string]bool{}
			if health, err := c.Health(ctx, signer); err == nil && health.Ready {
				for _, s := range health.Stalls {
					causes[s.Cause] = true
				}
			}
			said <- causes
		}()
	}
	votes := map[string]int{}
	for left := size - 1; left >= 0; left-- {
		for cause := range <-said {
			votes[cause]++
		}
		open := func(n int) bool { return n < enough && n+left >= enough }
		if !open(0) && !slices.ContainsFunc(slices.Collect(maps.Values(votes)), open) {
			break
		}
	}
	maps.DeleteFunc(votes, func(_ string, n int) bool { return n < enough })
	return slices.Sorted(maps.Keys(votes))
}

// Package fading counts what happened lately.
package fading

import "time"

// Count is an exponentially fading sum. At a steady rate it is what arrives in one span. The zero value is empty.
type Count struct {
	sum float64
	at  time.Time
}

// Add fades the count until now, adds n, and returns it.
func (c *Count) Add(now time.Time, span time.Duration, n int) int {
	if now.After(c.at) {
		// Not math.Exp, whose last digit differs between processors: the simulation must not.
		c.sum, c.at = c.sum/(1+float64(now.Sub(c.at))/float64(span)), now
	}
	c.sum += float64(n)
	return int(c.sum)
}

// Sum returns the count as the last Add left it.
func (c *Count) Sum() int { return int(c.sum) }

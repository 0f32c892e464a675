// Package uptime reads a clock that nobody can set. On Linux it counts from the host's boot, so it runs on while a
// process is down or the host is suspended. Elsewhere it counts from the start of the process.
package uptime

import (
	"math/rand/v2"
	"time"
)

// A Reading can be compared only with one of the same Boot. The zero value is no reading.
type Reading struct {
	Boot   uint32 // names the moment that the clock counts from
	Millis int64
}

// Since returns the milliseconds from an earlier reading, and reports whether one clock has run through them.
func (r Reading) Since(earlier Reading) (millis int64, ok bool) {
	return r.Millis - earlier.Millis, r.Boot != 0 && r.Boot == earlier.Boot
}

var process, started = rand.Uint32() | 1, time.Now()

// Now reads the clock.
func Now() Reading {
	if r, ok := ofHost(); ok {
		return r
	}
	return Reading{process, time.Since(started).Milliseconds()}
}

package signer

import (
	"runtime"
	"sync"
	"time"

	"quorate/internal/base/cpu"
)

const (
	// crowdedBusy is how busy the cores must be for groups to make way for each other.
	crowdedBusy = 0.85
	// overloadedPace is worth a warning: a payment then takes over a second.
	overloadedPace = 200 * time.Millisecond
	// roundRoom is the most of a core's time that is set aside for one round of another group. It allows for
	// a core that is slow or shared.
	roundRoom = 16 * time.Millisecond
	// fewGroups for each core can't fill it with rounds. If it is full, one of them floods, and the rest must stay quick.
	fewGroups = 4
)

// processCrowd is for all groups in the process.
var processCrowd = sync.OnceValue(func() *crowd { return newCrowd(cpu.NewMeter().Busy, runtime.NumCPU()) })

// crowd lengthens the rounds of groups that together fill the cores. A round costs the same whatever it carries, and
// each group paces itself by its own load alone. So a few dozen would spend all CPU on rounds, and sign almost nothing.
// See journal/crowded-host.md.
type crowd struct {
	busy  func(now time.Time) float64 // since the last call
	cores int

	mu         sync.Mutex
	measuredAt time.Time
	warnedAt   time.Time
	running    map[*Signer]struct{} // the groups that have made a round since
	others     int                  // how many had before that, beyond fewGroups
	pressure   float64              // from 0 to 1; its square is the share of roundRoom that each gets
}

func newCrowd(busy func(time.Time) float64, cores int) *crowd {
	return &crowd{busy: busy, cores: cores, running: map[*Signer]struct{}{}}
}

// pace counts a group's round, and returns what to give [replica.Replica.SetCrowdedPace].
func (c *crowd) pace(now time.Time, group *Signer) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running[group] = struct{}{}
	if now.Sub(c.measuredAt) >= measureFor {
		c.measure(now)
	}
	return time.Duration(c.pressure * c.pressure * float64(c.others) * float64(roundRoom) / float64(c.cores))
}

func (c *crowd) measure(now time.Time) {
	c.others, c.measuredAt = max(len(c.running)-fewGroups*c.cores, 0), now
	clear(c.running)
	if c.others == 0 {
		c.pressure = 0
		return
	}
	// Full cores don't show how much is lacking, so it rises quickly. A quick fall would make the pace swing.
	excess := c.busy(now) - crowdedBusy
	step := max(2*excess, excess/2)
	c.pressure = min(max(c.pressure+step, 0), 1)
}

// warns reports whether to log that rounds have such a pace, which is so at most once a minute.
func (c *crowd) warns(now time.Time, pace time.Duration) bool {
	if pace < overloadedPace {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	due := now.Sub(c.warnedAt) >= time.Minute
	if due {
		c.warnedAt = now
	}
	return due
}

// shareCores follows each round of the group.
func (l *loop) shareCores(now time.Time) {
	pace := processCrowd().pace(now, l.Signer)
	if l.replica.SetCrowdedPace(pace); processCrowd().warns(now, pace) {
		l.cfg.Log.Warn("this host has too little CPU for its groups, so all their rounds are slower; move some, or pack their treasuries onto one group")
	}
}

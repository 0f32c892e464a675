package signer

import (
	"math"
	"runtime"
	"sync"
	"time"

	"quorate/internal/base/cpu"
	"quorate/internal/core/replica"
)

const (
	// Up to spareBusy, shorter rounds may take the cores. Past it they gain little, and the hosts of some virtual machines
	// stop them. From crowdedBusy on, groups make way for each other. See journal/spare-cpu.md and journal/crowded-host.md.
	spareBusy, crowdedBusy = 0.6, 0.85
	// fewGroups for each core can't fill it with rounds. If it is full, one of them floods, and the rest must stay quick.
	fewGroups = 4
	// measureFor is long enough for a kernel that counts in hundredths of a second.
	measureFor = 250 * time.Millisecond
	// countFor is short, or a process that was idle would be swamped by rounds that nobody waits for when load begins.
	countFor = 100 * time.Millisecond
	// overloadedPace is worth a warning: a payment then takes over a second.
	overloadedPace = 200 * time.Millisecond
)

// processLoad is for all groups in the process.
var processLoad = sync.OnceValue(func() *loadMeter { return newLoadMeter(cpu.NewMeter().Busy, runtime.NumCPU()) })

// loadMeter measures what the pace of rounds rests on. It does so only when a round is made, so an idle process pays nothing.
type loadMeter struct {
	busy  func(now time.Time) float64 // since the last call
	cores float64

	mu         sync.Mutex
	load       replica.Load
	running    map[*Signer]struct{} // the groups that have made a round since measuredAt
	measuredAt time.Time
	rounds     int // of all groups, since countedAt
	countedAt  time.Time
	warnedAt   time.Time
}

func newLoadMeter(busy func(time.Time) float64, cores int) *loadMeter {
	return &loadMeter{busy: busy, cores: float64(cores), running: map[*Signer]struct{}{}}
}

// add counts a group's rounds, and returns the load.
func (m *loadMeter) add(now time.Time, group *Signer, rounds int) replica.Load {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.running[group] = struct{}{}
	m.rounds += rounds
	if elapsed := now.Sub(m.countedAt); elapsed >= countFor {
		m.load.Rounds = float64(m.rounds) / elapsed.Seconds() / m.cores
		m.rounds, m.countedAt = 0, now
	}
	if now.Sub(m.measuredAt) >= measureFor {
		m.load.Crowd = max(float64(len(m.running))/m.cores-fewGroups, 0)
		m.load.Strain, m.measuredAt = nextStrain(m.load, m.busy(now)), now
		clear(m.running)
	}
	return m.load
}

// nextStrain moves the strain towards where the cores are as busy as they should be. Between the two bounds it rests at zero.
func nextStrain(l replica.Load, busy float64) float64 {
	if l.Crowd > 0 && (l.Strain > 0 || busy > crowdedBusy) {
		// Full cores don't show how much is lacking, so it rises quickly. A quick fall would make the pace swing.
		excess := busy - crowdedBusy
		return min(max(max(l.Strain, 0)+max(2*excess, excess/2), 0), 1)
	}
	// The load goes about as the root of the number of rounds, so one step comes near the bound.
	step := 2 * math.Log(busy/spareBusy) / math.Log(replica.MaxSpeedup)
	return min(max(min(l.Strain, 0)+step, -1), 0)
}

// warns reports whether to log that rounds have such a pace, which is so at most once a minute.
func (m *loadMeter) warns(now time.Time, pace time.Duration) bool {
	if pace < overloadedPace {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	due := now.Sub(m.warnedAt) >= time.Minute
	if due {
		m.warnedAt = now
	}
	return due
}

// shareCores follows each turn that has made rounds.
func (l *loop) shareCores(now time.Time, rounds int) {
	load := processLoad().add(now, l.Signer, rounds)
	l.replica.SetLoad(load)
	if processLoad().warns(now, load.CrowdedPace()) {
		l.cfg.Log.Warn("this host has too little CPU for its groups, so all their rounds are slower; move some, or pack their treasuries onto one group")
	}
}

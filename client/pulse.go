package client

import (
	"sync"
	"time"
)

const (
	quietLimit = 250 * time.Millisecond // a healthy signer sends a cursor every 100 ms
	lull       = 20 * time.Millisecond  // a gap that is odd in a busy stream
	// A stream is busy after this many runs of events in a row, each within busyGap of the last.
	busyRuns = 3
	busyGap  = 50 * time.Millisecond
)

// pulse notices that a stream's signer has frozen. Every confirmation waits until it does.
//
// Missing heartbeats take quietLimit to be sure of. So when a busy stream falls silent, its
// signer is probed at once, and given up as soon as any call to it is late.
type pulse struct {
	router *router
	signer int
	lost   func()

	mu       sync.Mutex
	timer    *time.Timer
	deadline time.Time // zero while the client isn't listening
	streak   int       // of runs of events
	heard    time.Time
	probed   bool // in this silence
}

func startPulse(r *router, signer int, lost func()) *pulse {
	p := &pulse{router: r, signer: signer, lost: lost}
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := quietLimit + r.patience() // which allows for connecting
	p.deadline, p.timer = time.Now().Add(wait), time.AfterFunc(wait, p.check)
	return p
}

// stop suspends the watch until the next beat.
func (p *pulse) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deadline = time.Time{}
	p.timer.Stop()
}

// beat notes a sign of life: a run of events, or a bare heartbeat.
func (p *pulse) beat(events bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.streak++
	if !events || now.Sub(p.heard) > busyGap {
		p.streak = 0
	}
	p.heard, p.deadline, p.probed = now, now.Add(quietLimit), false
	if p.streak >= busyRuns {
		p.timer.Reset(lull)
	} else {
		p.timer.Reset(quietLimit)
	}
}

func (p *pulse) check() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.deadline.IsZero() {
		return
	}
	if !time.Now().Before(p.deadline) || p.router.late(p.signer) {
		p.lost()
		return
	}
	if !p.probed {
		p.probed = true
		p.router.probeNow(p.signer)
	}
	p.timer.Reset(lull / 4)
}

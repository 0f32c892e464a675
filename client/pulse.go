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
// signer is probed at once, and given up as soon as any call to it is late. In a group so busy that all its
// answers take longer than quietLimit, a stream gets as long as they do: another would be no better.
type pulse struct {
	router *router
	signer int
	lost   func()

	mu     sync.Mutex
	timer  *time.Timer
	since  time.Time // when the present silence began to count; zero while the client isn't listening
	streak int       // of runs of events
	heard  time.Time
	probed bool // in this silence

	began   time.Time
	opening *opening
}

// opening is how long a stream's first line may take beyond a quiet spell. It needs a connection and an ordered
// read, and a client that only follows events makes no other call to measure those by.
type opening struct {
	mu    sync.Mutex
	takes time.Duration
}

func (o *opening) get() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.takes
}

func (o *opening) set(takes time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.takes = min(takes, callTimeout)
}

func startPulse(r *router, o *opening, signer int, lost func()) *pulse {
	p := &pulse{router: r, signer: signer, lost: lost, began: time.Now(), opening: o}
	p.mu.Lock()
	defer p.mu.Unlock()
	connecting := max(r.patience(), o.get())
	p.since, p.timer = time.Now().Add(connecting), time.AfterFunc(connecting+quietLimit, p.check)
	return p
}

// stop suspends the watch until the next beat.
func (p *pulse) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.since = time.Time{}
	p.timer.Stop()
}

// beat notes a sign of life: a run of events, or a bare heartbeat.
func (p *pulse) beat(events bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.heard.IsZero() {
		p.opening.set(now.Sub(p.began))
	}
	p.streak++
	if !events || now.Sub(p.heard) > busyGap {
		p.streak = 0
	}
	p.heard, p.since, p.probed = now, now, false
	if p.streak >= busyRuns {
		p.timer.Reset(lull)
	} else {
		p.timer.Reset(quietLimit)
	}
}

func (p *pulse) check() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.since.IsZero() {
		return
	}
	silence, patience := time.Since(p.since), p.router.patience()
	if silence >= max(quietLimit, patience) || p.router.suspects.has(p.signer) || patience < quietLimit && p.router.late(p.signer) {
		if p.heard.IsZero() {
			p.opening.set(2 * time.Since(p.began))
		}
		p.lost()
		return
	}
	if !p.probed {
		p.probed = true
		p.router.probeNow(p.signer)
	}
	p.timer.Reset(max(lull/4, patience/16))
}

package client

import (
	"context"
	"net/http"
	"sync"
	"time"

	"quorate/internal/base/sleep"
)

const (
	// A signer is pinged after a silence of this part of the router's patience, and has as long again to
	// answer, besides its distance. In a group that answers sooner than pingFrom, a hedge is as quick.
	pingPart = 8
	pingFrom = 100 * time.Millisecond
)

// pinger tells a frozen signer from one whose group is far apart. An answer takes several trips between
// signers, and a ping only one from the client.
type pinger struct {
	ctx      context.Context
	router   *router
	endpoint *endpoint

	mu       sync.Mutex
	open     int       // calls that await an answer
	heard    time.Time // the latest answer, or when there began to be open calls
	answered time.Time // the latest answer that came from the signer, and not from a timeout
	watching bool
	took     time.Duration // the slowest of the recent pings; only watch uses it
}

// begin notes a call.
func (p *pinger) begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open++; p.open == 1 {
		p.heard = time.Now()
	}
	if !p.watching {
		p.watching = true
		go p.watch()
	}
}

// end notes a call's end.
func (p *pinger) end(answered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open, p.heard = p.open-1, time.Now()
	if answered {
		p.answered = p.heard
	}
}

func (p *pinger) answeredSince(t time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answered.After(t)
}

// silence returns how long the open calls have gone without any answer. If there are none, the watch ends.
func (p *pinger) silence() (d time.Duration, open bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watching = p.open > 0
	return time.Since(p.heard), p.watching
}

func (p *pinger) watch() {
	for wait := pingFrom / 2; sleep.For(p.ctx, wait); {
		silence, open := p.silence()
		if !open {
			return
		}
		patience := p.router.patience()
		switch gap := patience / pingPart; {
		case patience < pingFrom:
			wait = pingFrom / 2
		case silence < gap:
			wait = gap - silence
		default:
			p.ping(gap)
			wait = gap
		}
	}
}

// ping has the signer count as frozen for as long as its answer is overdue. It may need a new connection,
// which takes two more trips.
func (p *pinger) ping(allowance time.Duration) {
	signer, began, answered := p.endpoint.signer, time.Now(), make(chan struct{})
	go func() {
		defer close(answered)
		ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
		defer cancel()
		p.endpoint.ping(ctx)
	}()
	select {
	case <-answered:
	case <-time.After(allowance + max(3*p.router.distance(signer), 2*p.took)):
		p.router.suspects.setUnpinged(signer, true)
		<-answered
		p.router.suspects.setUnpinged(signer, false)
	}
	p.took = max(min(time.Since(began), allowance), p.took*7/8)
}

// ping returns once the signer's process has answered anything. Any release does so without its group.
func (e *endpoint) ping(ctx context.Context) {
	r, err := http.NewRequestWithContext(ctx, http.MethodHead, e.root+"/v1/openapi.yaml", http.NoBody)
	if err != nil {
		return
	}
	if answer, err := e.transport.RoundTrip(r); err == nil {
		_ = answer.Body.Close()
	}
}

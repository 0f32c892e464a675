package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"quorate/internal/base/infile"
	"quorate/internal/identity/tlsid"
)

// A client that has missed a change of members still trusts the leaver, who with two liars would make three. So it
// believes nothing unless a quorum of its committee has said, within rollLife, that it knows of no later era. After a
// change, the honest members who stay never say so again.
//
// Every answer over a member's pinned connection says so, unless its header names a later era. So a busy client asks
// nothing extra. Otherwise it calls the roll beside its first question, and only the belief waits.

const (
	rollLife  = time.Minute
	rollRenew = rollLife / 2 // an answer's age from which the member is asked again
	// rollRetry is the pause before a member that failed is asked again, and before addresses that are no member's are tried.
	rollRetry = 100 * time.Millisecond
)

// rollCall finds out whether a client's era is the present one.
type rollCall struct {
	group *group
	needs int

	mu     sync.Mutex    // also guards every [presence]
	news   chan struct{} // closed at the next answer; nil unless someone has had to wait since the last
	waited bool          // someone has, since there were last enough
	short  time.Time     // since when too few answers are fresh; zero while there are enough
	readAt time.Time     // when the file of eras was last read for want of answers
}

// presence is what the roll call knows of one server. A member that stays keeps its own.
type presence struct {
	heard  time.Time // when the latest call began whose answer counts
	asking bool
	askAt  time.Time
}

// age goes by both clocks, since the monotonic one stands still while a machine is suspended.
func (p *presence) age(now time.Time) time.Duration {
	return max(now.Sub(p.heard), now.Round(0).Sub(p.heard.Round(0)))
}

// hear notes that a member knew of no later era than the client's, at some time after began.
func (r *rollCall) hear(e *endpoint, began time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if began.After(e.presence.heard) {
		e.presence.heard = began
	}
	if r.news != nil {
		close(r.news)
		r.news = nil
	}
}

// tend asks whoever is due, and reports whether an era's members may be believed now.
func (r *rollCall) tend(present *era) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if present.answeredWithin(now, rollRenew) >= r.needs {
		r.short, r.waited = time.Time{}, false
		return true
	}
	if r.short.IsZero() {
		r.short = now
	}
	r.start(now, present.signers)
	if now.Sub(r.short) >= rollRetry { // all the members that it knows may have been replaced
		r.start(now, present.others)
		r.readFile(now)
	}
	return present.answeredWithin(now, rollLife) >= r.needs
}

func (e *era) answeredWithin(now time.Time, limit time.Duration) (members int) {
	for _, signer := range e.signers {
		if signer.presence.age(now) < limit {
			members++
		}
	}
	return members
}

func (r *rollCall) start(now time.Time, servers []*endpoint) {
	for _, e := range servers {
		p := e.presence
		if p.asking || now.Before(p.askAt) || p.age(now) < rollRenew {
			continue
		}
		p.asking = true
		silent := !p.heard.IsZero()
		go func() {
			if silent { // a firewall may have forgotten its connections
				e.transport.CloseIdleConnections()
			}
			r.ask(e)
			r.mu.Lock()
			defer r.mu.Unlock()
			p.asking, p.askAt = false, time.Now().Add(rollRetry)
		}()
	}
}

// readFile follows the file of eras, which an operator may have brought up to date.
func (r *rollCall) readFile(now time.Time) {
	path := r.group.follower.config.ErasFile
	if path == "" || now.Sub(r.readAt) < rollRetry {
		return
	}
	r.readAt = now
	go func() {
		if chain, err := infile.Read(path); err == nil {
			_ = r.group.follow(chain) // the calls' errors name the roll call
		}
	}()
}

// ask calls one server, and reports whether its answer counts. One that doesn't show the member's identity may be
// its successor, and is asked for the chain.
func (r *rollCall) ask(e *endpoint) bool {
	ctx, cancel := context.WithTimeout(r.group.ctx, probeTimeout)
	defer cancel()
	began := time.Now()
	level, err := e.askEras(ctx, e.transport)
	if level && e.identity != nil {
		r.hear(e, began)
		return true
	}
	if errors.Is(err, tlsid.ErrWrongKey) {
		_ = e.learnEras(ctx, e.group.unpinned)
	}
	return false
}

// await returns once an era's members may be believed. It fails if the client moves on first.
func (r *rollCall) await(ctx context.Context, of *era) error {
	for !of.ended() {
		if r.tend(of) {
			return nil
		}
		if err := r.sleep(ctx, of); err != nil {
			return err
		}
	}
	return errEraEnded
}

// sleep returns once it is worth looking again.
func (r *rollCall) sleep(ctx context.Context, of *era) error {
	r.mu.Lock()
	if r.news == nil {
		r.news = make(chan struct{})
	}
	r.waited = true
	news, enough := r.news, of.answeredWithin(time.Now(), rollLife) >= r.needs
	r.mu.Unlock()
	if enough {
		return nil
	}
	select {
	case <-news:
	case <-of.ctx.Done():
	case <-time.After(rollRetry):
	case <-ctx.Done():
		return interrupted(ctx.Err(), r.group.lastProblem())
	case <-r.group.ctx.Done():
		return errClosed
	}
	return nil
}

// problem says why answers are waiting, or returns nil.
func (r *rollCall) problem() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	var missing []string
	now, signers := time.Now(), r.group.signers()
	for _, e := range signers {
		if e.presence.age(now) >= rollLife {
			missing = append(missing, e.name)
		}
	}
	if !r.waited || len(signers)-len(missing) >= r.needs {
		return nil
	}
	return fmt.Errorf("the roll call, which needs %d members and lacks %s (a client that can't reach so many must lower Config.RollCall or --roll-call)",
		r.needs, strings.Join(missing, ", "))
}

// lastProblem returns what has gone wrong lately, or nil.
func (g *group) lastProblem() error {
	signer, roll := g.router.lastProblem(), g.roll.problem()
	if signer == nil || roll == nil {
		return cmp.Or(signer, roll)
	}
	return fmt.Errorf("%w, and at %w", signer, roll)
}

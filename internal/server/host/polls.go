package host

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/base/sleep"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/server/api/wire"
)

// A signer hears of a change of members from its peers. One that has no seat, or whose peers have too many new keys,
// has no link to hear it on. So its host asks the group's APIs for the chain of eras, which proves itself.

const (
	pollTimeout = 2 * time.Second
	// These are for all groups of the process. Each call costs both sides a handshake, and after an outage every group polls.
	pollsAtOnce, pollsPerSecond = 4, 50
	// Polls begin at shortestPoll apart, and slow down to longestPoll.
	shortestPoll, longestPoll = 250 * time.Millisecond, 2 * time.Second
)

// poller is safe for concurrent use.
type poller struct {
	client *http.Client
	places chan struct{}
	pace   *rate.Limiter
}

func newPoller() *poller {
	return &poller{NewErasClient(), make(chan struct{}, pollsAtOnce), rate.NewLimiter(pollsPerSecond, charter.MaxSize)}
}

// NewErasClient returns a client for [wire.FetchEras]. It checks no server's key, since those are what it asks for.
func NewErasClient() *http.Client {
	return &http.Client{
		Timeout:       pollTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DisableKeepAlives: true,
			TLSClientConfig:   &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // it sends no secret, and believes no answer
		},
	}
}

// A learner knows of a group's members, and takes chains that may lead to later ones.
type learner interface {
	Committee() *charter.Committee
	Learn(chain []byte) error
}

// A drifter is a learner that knows when it needs polls.
type drifter interface {
	learner
	Adrift() bool
}

// keepPolling asks the signers at some URLs whenever s has been adrift for a moment, until ctx ends.
func (p *poller) keepPolling(ctx context.Context, s drifter, urls func(*charter.Committee) []string, log *slog.Logger) {
	forked := false
	for pause, wasAdrift := shortestPoll, false; sleep.For(ctx, pause); {
		known, adrift := s.Committee(), s.Adrift()
		if adrift && wasAdrift {
			_, err := p.poll(ctx, s, urls(known))
			if errors.Is(err, charter.ErrFork) && !forked {
				forked = true
				log.Error("a signer serves a chain of eras that contradicts this one's, so retired keys may have been misused", "error", err)
			}
			pause = min(2*pause, longestPoll)
		}
		if !adrift || s.Committee() != known {
			pause = shortestPoll
		}
		wasAdrift = adrift
	}
}

// FetchCommittee returns the latest members that any of a group's signers can prove. It fails if none answers, or if two
// contradict each other.
func FetchCommittee(ctx context.Context, t *directory.Treasury) (*charter.Committee, error) {
	p, f := newPoller(), &follower{known: t.Committee()}
	for heard, asked := false, (*charter.Committee)(nil); ; {
		if asked == f.Committee() && heard {
			return asked, nil
		} else if asked == f.Committee() {
			return nil, fmt.Errorf("no signer of %s answers: %w", t.Name, context.DeadlineExceeded)
		}
		asked = f.Committee() // later members may be at other addresses
		answered, err := p.poll(ctx, f, t.URLs(asked))
		if errors.Is(err, charter.ErrFork) {
			return nil, fmt.Errorf("%s: %w", t.Name, err)
		}
		heard = heard || answered
	}
}

// follower is a [learner] that is no signer.
type follower struct {
	mu    sync.Mutex
	known *charter.Committee
}

func (f *follower) Committee() *charter.Committee {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.known
}

func (f *follower) Learn(chain []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	later, err := f.known.Follow(chain)
	f.known = cmp.Or(later, f.known)
	return err
}

// poll asks each URL once. It reports whether any answered, and what was wrong with the chains that it got.
func (p *poller) poll(ctx context.Context, s learner, urls []string) (bool, error) {
	var asking sync.WaitGroup
	var answered atomic.Bool
	errs := make([]error, len(urls))
	for i, url := range urls {
		asking.Go(func() {
			select {
			case p.places <- struct{}{}:
				defer func() { <-p.places }()
			case <-ctx.Done():
				return
			}
			if p.pace.Wait(ctx) != nil {
				return
			}
			known := s.Committee()
			eras, err := wire.FetchEras(ctx, p.client, url, known.Charter.Address(), known.Era())
			if err != nil {
				return
			}
			answered.Store(true)
			if eras.Chain != nil {
				errs[i] = s.Learn(eras.Chain)
			}
		})
	}
	asking.Wait()
	return answered.Load(), errors.Join(errs...)
}

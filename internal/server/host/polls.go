package host

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/base/sleep"
	"quorate/internal/identity/charter"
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
			err := p.poll(ctx, s, urls(known))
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

// poll asks each URL once. It reports what was wrong with the chains that it got.
func (p *poller) poll(ctx context.Context, s learner, urls []string) error {
	var asking sync.WaitGroup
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
			if eras.Chain != nil {
				errs[i] = s.Learn(eras.Chain)
			}
		})
	}
	asking.Wait()
	return errors.Join(errs...)
}

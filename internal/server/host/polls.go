package host

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// A signer hears of a change of members from its peers. One that has no seat, or whose peers have too many new keys,
// has no link to hear it on. So its host asks the group's APIs for the chain of eras, which proves itself.

const (
	pollTimeout = 2 * time.Second
	pollsAtOnce = 4 // for all groups of the process
	// Polls begin at shortestPoll apart, and slow down to longestPoll. A newcomer finds its seat within that.
	shortestPoll, longestPoll = 250 * time.Millisecond, 2 * time.Second
)

// poller is safe for concurrent use.
type poller struct {
	client *http.Client
	places chan struct{}
}

func newPoller() *poller { return &poller{NewErasClient(), make(chan struct{}, pollsAtOnce)} }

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

// learner is the part of a signer that polls serve.
type learner interface {
	Committee() *charter.Committee
	Adrift() bool
	Learn(chain []byte) error
}

// keepPolling asks the signers at some URLs whenever s has been adrift for a moment, until ctx ends.
func (p *poller) keepPolling(ctx context.Context, s learner, urls func(*charter.Committee) []string, log *slog.Logger) {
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

// poll asks each URL once. It returns what was wrong with the chains that it got.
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
			known := s.Committee()
			if eras, err := wire.FetchEras(ctx, p.client, url, known.Charter.Address(), known.Era()); err == nil && eras.Chain != nil {
				errs[i] = s.Learn(eras.Chain)
			}
		})
	}
	asking.Wait()
	return errors.Join(errs...)
}

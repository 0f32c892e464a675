package client

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

func TestOnlyFreshWordThatIncludesAnHonestSignersMakesASuspect(t *testing.T) {
	s, now := newSuspects(chartertest.New(5, 7).Charter), time.Unix(1e9, 0)
	hear := func(what string, from int, silent, want signerSet) {
		t.Helper()
		before, grown := s.now()
		s.hear(now, from, silent)
		woken := false
		select {
		case <-grown:
			woken = true
		default:
		}
		if got, _ := s.now(); got != want || woken != (want&^before != 0) {
			t.Errorf("%s: the suspects are %b, and woken is %v", what, got, woken)
		}
	}
	hear("one", 2, 0b11, 0)
	hear("the same again", 2, 0b11, 0)
	hear("two", 3, 0b11, 0)
	hear("more than a group can spare", 4, 0b1000011, 0)
	hear("three", 4, 0b01, 0b01)
	hear("three for each", 5, 0b11, 0b11)
	hear("one takes its word back", 2, 0, 0b01)
	now = now.Add(reportLife)
	hear("the others' word is old", 5, 0b11, 0)
}

// outcast is the way to a signer in a group that goes on without signers 0 and 1. Those still answer pings.
type outcast struct {
	transport
	signer int
	out    *atomic.Bool
}

func (o outcast) RoundTrip(r *http.Request) (*http.Response, error) {
	if o.out.Load() && o.signer < 2 && r.Method != http.MethodHead {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	answer, err := o.transport.RoundTrip(r)
	if err == nil && o.out.Load() && o.signer >= 2 {
		answer.Header = http.Header{wire.HeaderSilent: {wire.FormatSilent(0b11)}}
	}
	return answer, err
}

func TestSignersThatTheGroupGoesOnWithoutAreLeftBeforeTheirAnswersAreLate(t *testing.T) {
	const slow = 400 * time.Millisecond
	calmly(t, nil, func(w *world) {
		w.makeBusy(slow)
		c, out := w.client, new(atomic.Bool)
		for signer, e := range c.signers() {
			c.router.dialled(signer, time.Millisecond)
			e.transport = outcast{e.transport, signer, out}
		}
		var longest atomic.Int64
		for i := range 600 {
			out.Store(i >= 400)
			go func() {
				began := time.Now()
				if _, err := c.Withdraw(w.Context(), withdrawal(strconv.Itoa(i), 1000), Received); err != nil {
					w.Error(err)
				}
				if i >= 400 {
					longest.Store(max(longest.Load(), int64(time.Since(began))))
				}
			}()
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(10 * slow)
		// Patience alone would take two and a half times the usual wait.
		if took := time.Duration(longest.Load()); took > slow*3/2 || c.Stats().Hedged == 0 {
			w.Errorf("the longest took %v, with %+v", took, c.Stats())
		}
	})
}

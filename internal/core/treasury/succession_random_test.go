package treasury_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// A group closes and sweeps, while keys, pauses and the fee rate come and go. A twin
// gets the same epochs, but also tries each first, and restarts. A successor must then pay none of its ids.
func TestRandomSuccessions(t *testing.T) {
	for seed := range uint64(*seeds / 15) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, twin := newSaga(treasury.Version, seed), newSaga(treasury.Version, seed)
			s.SubmitAfter = 12
			var final, givenUp uint64 // how many requests there were at the close; how many are held for ever
			for s.Epoch < 700 {
				s.rob()
				s.request()
				s.demand()
				s.end(seed)
				in := s.Next()
				s.Run(in)
				twin.Next()
				vote, foreseen := twin.Foresee(twin.Epoch, in)
				if twin.Run(in); foreseen && vote != s.Vote() || twin.Vote() != s.Vote() || twin.Summary() != s.Summary() {
					t.Fatalf("the twins differ at epoch %d", s.Epoch)
				}
				if final != 0 && (s.Requests() != final || s.Summary().HeldRequests < givenUp) {
					t.Fatalf("after the close, epoch %d records or releases a request", s.Epoch)
				}
				if r := s.Rules(); r.Closed && (final == 0 || !r.Paused) { // else the pause's can still be released
					final, givenUp = s.Requests(), s.Summary().HeldRequests
				}
				if s.oneIn(4) {
					restart(twin.World)
					check(twin.CheckLines())
				}
			}
			restart(s.World)
			if restart(twin.World); !maps.Equal(dump(t, s.KV), dump(t, twin.KV)) || s.Rules().Successor == "" {
				t.Fatalf("the stores differ, or there was no sweep: %+v", s.Rules())
			}
			setPolicy(s.World, func(p *charter.Policy) { p.Requesters = keysOf(requester, "second", "third") })
			decide(s.World, charter.Resume)
			wantSameOutcomes(t, s.World, succeed(t, s.World, 4))
		})
	}
}

// end turns shared transactions on, moves the fee rate, and in time votes to close and to sweep.
func (s *saga) end(seed uint64) {
	if s.oneIn(20) {
		s.FeeRate = bitcoin.Amount(s.rng.IntN(1 << s.rng.IntN(8)))
	}
	rules := s.Rules()
	change := charter.Change{Version: rules.Version}
	switch {
	case seed%2 == 0 && rules.Policy.ShareUpTo == 0:
		change.Action, change.Policy = charter.SetPolicy, new(*rules.Policy)
		change.Policy.ShareUpTo, change.Policy.ShareWait = 10, 100*time.Millisecond
	case s.Epoch < 400 || !s.oneIn(10):
		return
	case rules.Closed:
		change.Action, change.Successor = charter.Sweep, heir.Address()
	default:
		change.Action = charter.Close
	}
	for member := range 5 {
		s.Approve(&charter.Approval{Member: member, Change: change, Expires: s.Time().Add(time.Hour)})
	}
}

// wantSameOutcomes sends all of a closed group's requests to its successor.
func wantSameOutcomes(t *testing.T, old, next *treasurytest.World) {
	t.Helper()
	for n := range old.Requests() {
		r := must(old.Request(n + 1))
		next.Send(request.Withdrawal{ID: r.ID, Script: r.Script, Amount: r.Amount})
	}
	for i, a := range next.Step().Answers[0] {
		if want := must(old.Request(uint64(i + 1))); !a.Retry || fmt.Sprint(a.Record) != fmt.Sprint(want) {
			t.Fatalf("the successor answers %+v for %+v", a, want)
		}
	}
	if !next.Settle(100) || next.Summary().Totals.Templates != 0 {
		t.Fatalf("the successor acted on old ids: %+v", next.Summary())
	}
}

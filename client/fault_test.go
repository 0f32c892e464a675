package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/apitest"
)

// TestTwoBadSigners spoils the signer that has the stream and one more, while confirmations are
// pending, and then makes them the first choice for new withdrawals.
func TestTwoBadSigners(t *testing.T) {
	refuse := func(a *request.Answer) { a.Status, a.Refusal = Refused, CodeInsufficientFunds }
	for name, bad := range map[string]*fault{
		"dead":                  nil,
		"frozen":                {frozen: true},
		"slow":                  {delay: 200 * time.Millisecond},
		"overloaded":            {submit: failing(&Error{Code: CodeOverloaded, RetryAfter: time.Hour})},
		"no quorum":             {submit: failing(&Error{Code: CodeNoQuorum})},
		"false refusal":         {submit: answering(refuse)},
		"false conflict":        {submit: answering(func(a *request.Answer) { a.Conflict, a.Amount = true, 5000 })},
		"false invalidity":      {submit: answering(func(a *request.Answer) { a.Err = &Error{Code: CodeInvalidAddress} })},
		"false stranger":        {submit: failing(&Error{Code: CodeUnknownRequester})},
		"another's answer":      {submit: answering(func(a *request.Answer) { a.Status, a.Amount = Confirmed, 5000 })},
		"false acknowledgement": {submit: answering(func(*request.Answer) {})},
		"false confirmation":    {submit: answering(func(a *request.Answer) { a.Status, a.TxID[0] = Confirmed, 1 })},
		"false old payment":     {submit: answering(func(a *request.Answer) { a.Status, a.Retry = Confirmed, true })},
		"false pause":           {submit: answering(func(a *request.Answer) { a.Status, a.Err = Unknown, &Error{Code: CodePaused} })},
		"lagging stream":        {feed: func(uint64, []request.Record) (uint64, []request.Record) { return 0, nil }},
		"gaps in stream":        {feed: func(position uint64, _ []request.Record) (uint64, []request.Record) { return position, nil }},
		"position far ahead":    {feed: func(uint64, []request.Record) (uint64, []request.Record) { return 1 << 50, nil }},
		"another's payment": {feed: func(position uint64, records []request.Record) (uint64, []request.Record) {
			for i := range records {
				records[i].TxID[0]++
			}
			return position, records
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := start(t)
			first := h.streamer()
			second := (first + 1) % 7
			h.group.Hold(true)
			pending := h.launch(200)
			h.acknowledged(pending)
			for _, f := range []*fake{h.fakes[first], h.fakes[second]} {
				if bad == nil {
					f.kill()
				} else {
					f.fault.Store(bad)
				}
			}
			h.prefer(first, second)
			h.group.Hold(false)
			h.paid(h.launch(200))
			h.paid(pending)
			if n := h.group.Totals().Confirmed; n != 400 {
				t.Errorf("%d payments for 400 withdrawals", n)
			}
			if resent := h.Stats().Resent; resent > 0 {
				t.Errorf("%d were sent again", resent)
			}
			if bad != nil && (bad.feed != nil || bad.frozen) {
				h.eventually("the stream moved", func() bool { return h.fakes[first].streams.Load() == 0 })
			}
		})
	}
}

func TestFalseRefusalInStatus(t *testing.T) {
	h := start(t)
	h.paid(h.launch(1))
	for _, f := range h.fakes[:2] {
		f.fault.Store(&fault{lookup: func(r *request.Record) { r.Status, r.Refusal = Refused, CodeVolumeLimit }})
	}
	if got, err := h.StatusVia(h.ctx, 0, "w1"); err != nil || got[0].Status != Refused {
		t.Fatalf("the liar doesn't lie: %+v, %v", got, err)
	}
	h.prefer(0, 1)
	if got, err := h.Status(h.ctx, "w1"); err != nil || got[0].Status != Confirmed {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestRemovedKeyDoesNotRefuseAnEarlierTry(t *testing.T) {
	h := start(t)
	var tries atomic.Int64
	for _, f := range h.fakes {
		f.fault.Store(&fault{submit: func(*request.Batch) ([]request.Answer, error) {
			if tries.Add(1) == 1 {
				return nil, &Error{Code: CodeTimeout}
			}
			return nil, &Error{Code: CodeUnknownRequester}
		}})
	}
	if _, err := h.Withdraw(h.ctx, withdrawal("a", 1000), Received); err == nil || finalError(err) != nil {
		t.Fatalf("got %v, want an unknown outcome", err)
	}
}

func TestQuorumLostAndRegained(t *testing.T) {
	h := start(t)
	for _, f := range h.fakes {
		f.fault.Store(&fault{submit: failing(&Error{Code: CodeNoQuorum, RetryAfter: 20 * time.Millisecond})})
	}
	flight := h.launch(1000)
	h.eventually("every signer was tried", func() bool {
		return !slices.ContainsFunc(h.fakes, func(f *fake) bool { return f.batches.Load() == 0 })
	})
	for _, f := range h.fakes {
		f.fault.Store(new(fault))
	}
	h.paid(flight)
}

// The confirmations happen while no stream runs, and their proofs are gone before one does.
func TestExpiredCursor(t *testing.T) {
	h := start(t)
	h.streamer()
	h.neverOverdue() // so only a fresh anchor can find them
	h.group.Hold(true)
	pending := h.launch(700)
	h.acknowledged(pending)
	for _, f := range h.fakes {
		f.fault.Store(&fault{feed: func(uint64, []request.Record) (uint64, []request.Record) { return 0, nil }})
	}
	h.group.Hold(false)
	h.group.Forget()
	h.paid(pending)
}

// The stream showed the confirmation before the call was made, and the acknowledgement is older.
func TestRetryOfAnOldID(t *testing.T) {
	h := start(t)
	h.streamer()
	h.paid(h.launch(1))
	h.neverOverdue()
	for _, f := range h.fakes {
		f.fault.Store(&fault{submit: answering(func(a *request.Answer) { a.Retry = true })})
	}
	h.paid(h.launchThese(withdrawal("w1", 1000)))
}

func TestEventsSurviveTheirSigner(t *testing.T) {
	h := start(t)
	writer := h.another()
	present, err := h.Balance(h.ctx)
	h.must(err)
	var got []string
	enough := errors.New("enough")
	_, err = writer.Withdraw(h.ctx, withdrawal("a", 1000), Received)
	h.must(err)
	err = h.Events(h.ctx, present.Cursor, Filter{Statuses: []Status{Confirmed}}, func(e Event) error {
		if e.Request == nil {
			return nil
		}
		if got = append(got, e.Request.ID); len(got) == 2 {
			return enough
		}
		for range 2 {
			f := h.fakes[slices.IndexFunc(h.fakes, func(f *fake) bool { return f.streams.Load() > 0 })]
			f.kill()
		}
		_, err := writer.Withdraw(h.ctx, withdrawal("b", 1000), Received)
		return err
	})
	if err != enough || !slices.Equal(got, []string{"a", "b"}) {
		t.Fatalf("got %q, %v", got, err)
	}
	h.group.Expire()
	if err := h.Events(h.ctx, 0, Filter{}, func(Event) error { return nil }); codeOf(err) != CodeCursorExpired {
		t.Fatalf("got %v", err)
	}
}

// Two liars leave events out, hold them back, or run ahead, whichever signers the client began with.
func TestEventsOutlastTwoBadStreams(t *testing.T) {
	for name, bad := range map[string]*fault{
		"frozen":    {frozen: true},
		"lagging":   {events: func([]treasury.Event, uint64) ([]treasury.Event, uint64) { return nil, 0 }},
		"gaps":      {events: func(_ []treasury.Event, cursor uint64) ([]treasury.Event, uint64) { return nil, cursor }},
		"far ahead": {events: func([]treasury.Event, uint64) ([]treasury.Event, uint64) { return nil, 1 << 50 }},
	} {
		t.Run(name, func(t *testing.T) {
			h := start(t)
			present, err := h.Balance(h.ctx)
			h.must(err)
			h.fakes[0].fault.Store(bad)
			h.fakes[1].fault.Store(bad)
			for range 20 {
				h.group.Deposit(1000, 5000)
			}
			h.prefer(0, 1)
			seen, enough := map[Deposit]bool{}, errors.New("enough")
			err = h.Events(h.ctx, present.Cursor, Filter{Deposits: true}, func(e Event) error {
				switch {
				case e.Deposit != nil && !seen[*e.Deposit]:
					seen[*e.Deposit] = true
				case e.Cursor == nil || *e.Cursor != present.Cursor+uint64(len(seen)):
					return fmt.Errorf("got %+v after %d deposits", e, len(seen))
				case len(seen) == 20_000:
					return enough
				}
				return nil
			})
			if err != enough {
				t.Fatal(err)
			}
		})
	}
}

func TestTheRouterPrefersTheShortestWayAmongTheLiving(t *testing.T) {
	r := newRouter(chartertest.New(5, 7).Committee, func(int) error { return nil })
	reaches := []int{70, 70, 133, 133, 234, 234, 234}
	for i, ms := range []int{0, 0, 67, 67, 70, 70, 158} {
		r.dialled(i, time.Duration(ms)*time.Millisecond)
		r.reaches(i, time.Duration(reaches[i])*time.Millisecond)
		r.signers[i].latency, r.signers[i].nextProbe, r.signers[i].down = 700*time.Millisecond, time.Now().Add(time.Hour), i < 2
	}
	var asked signerSet
	for range 14 {
		signer, _ := r.pick(new(kind), 0, leastBusy)
		asked = asked.with(signer)
	}
	if asked != 0b1100 || r.roundabout(2) || !r.roundabout(4) {
		t.Errorf("it asks %07b", asked)
	}
	if r.signers[0].down = false; !r.roundabout(2) {
		t.Error("a stream would stay where it is, though a nearer signer is back")
	}
}

func TestQuickProbesOfFarSignersDrawNoBatches(t *testing.T) {
	r := newRouter(chartertest.New(5, 7).Committee, func(int) error { return nil })
	const ms = time.Millisecond
	for i, way := range []int{70, 70, 200, 200, 203, 203, 450} {
		r.dialled(i, time.Duration(way)*ms)
		r.signers[i].latency, r.signers[i].nextProbe = 230*ms, time.Now().Add(time.Hour)
	}
	for latency, near := range map[time.Duration]bool{320 * ms: true, 450 * ms: false} {
		r.signers[0].latency, r.signers[1].latency = latency, latency
		if signer, _ := r.pick(new(kind), 0, leastBusy); signer < 2 != near {
			t.Errorf("the near signers take %v, and it asks signer %d", latency, signer)
		}
	}
}

func TestACloseSignerThatOnceSeemedFarIsProbedAgain(t *testing.T) {
	probed := make(chan int, 7)
	r := newRouter(chartertest.New(5, 7).Committee, func(signer int) error { probed <- signer; return nil })
	for i, ms := range []int{1, 67, 67, 67, 70, 70, 158} {
		r.dialled(i, time.Duration(ms)*time.Millisecond)
		r.signers[i].nextProbe = time.Now().Add(-time.Minute)
	}
	r.reaches(0, 400*time.Millisecond)
	if signer, _ := r.pick(new(kind), 0, leastBusy); signer == 0 {
		t.Fatal("it asks the signer with the longest way")
	}
	select {
	case signer := <-probed:
		if signer != 0 {
			t.Errorf("it probes signer %d", signer)
		}
	case <-time.After(20 * time.Second): // only turns a hang into a failure
		t.Error("it probes nobody")
	}
}

func TestTheRouterKeepsToANearSignerWhileItIsQuick(t *testing.T) {
	submitting := new(kind)
	r := newRouter(chartertest.New(5, 7).Committee, func(int) error { return nil })
	for i, ms := range []int{80, 80, 1, 80, 80, 80, 80} {
		r.dialled(i, time.Duration(ms)*time.Millisecond)
		r.signers[i].latency, r.signers[i].nextProbe = time.Duration(200+ms)*time.Millisecond, time.Now().Add(time.Hour)
	}
	for range 3 {
		if got, _ := r.pick(submitting, 0, leastBusy); got != 2 {
			t.Errorf("signer %d is asked before the near one", got)
		}
		r.begin(2, submitting, 1)
	}
	r.signers[2].calls[0] = time.Now().Add(-time.Minute)
	if got, _ := r.pick(submitting, 0, leastBusy); got == 2 {
		t.Error("the near signer is asked although it is frozen")
	}
}

func TestRouter(t *testing.T) {
	submitting := new(kind)
	r := newRouter(chartertest.New(5, 7).Committee, func(int) error { return nil })
	never := time.Now().Add(time.Hour)
	for i, ms := range []int{10, 11, 12, 200, 10, 10, 10} {
		r.signers[i].latency, r.signers[i].nextProbe = time.Duration(ms)*time.Millisecond, never
	}
	r.signers[4].calls = []time.Time{time.Now().Add(-time.Second)} // frozen
	r.begin(5, submitting, 1)(&Error{Code: CodeOverloaded, RetryAfter: time.Hour})
	r.shun(6)
	order := func(skip signerSet, n int) (picked []int) {
		for range n {
			i, _ := r.pick(submitting, skip, leastBusy)
			picked = append(picked, i)
		}
		return slices.Sorted(slices.Values(picked))
	}
	if got := order(0, 6); !slices.Equal(got, []int{0, 0, 1, 1, 2, 2}) {
		t.Errorf("the quick signers don't take turns: %v", got)
	}
	if got := order(0b111, 1); got[0] != 3 {
		t.Errorf("the least slow of the rest is not %d", got[0])
	}
	if got, ok := r.pick(&r.reads, 0b111, leastBusy); !ok || got != 5 {
		t.Error("a signer with no room for batches is not asked for reads")
	}
	if !r.slow(3) || !r.slow(4) || r.slow(2) {
		t.Error("slow is wrong")
	}
	if r.late(3) || !r.late(4) {
		t.Error("late is wrong")
	}

	for i := range r.signers {
		r.signers[i].calls = []time.Time{time.Now().Add(-time.Second)}
	}
	if r.patience() < time.Second {
		t.Error("hedges go on while the whole group is slow")
	}
	if !r.mayHedge(hedgeBudget) || r.mayHedge(hedgeBudget) {
		t.Error("the budget doesn't bound hedges")
	}
	for i := range 4 {
		r.failed(i, &Error{Code: CodeNoQuorum})
	}
	if r.patience() >= time.Second {
		t.Error("three frozen signers set the pace, so the four that lacked a quorum are never asked again")
	}
}

func TestRouterChoosesAmongQuickSigners(t *testing.T) {
	submitting := new(kind)
	r := newRouter(chartertest.New(5, 7).Committee, func(int) error {
		<-t.Context().Done()
		return nil
	})
	for i := range r.signers {
		r.signers[i].latency, r.signers[i].nextProbe = time.Hour, time.Time{}
	}
	r.signers[6].latency *= 2
	for range 3 {
		r.begin(0, submitting, 1)
	}
	answer := r.begin(4, submitting, 1)
	for range 14 {
		i, _ := r.pick(submitting, 0, leastBusy)
		r.begin(i, submitting, 1)
	}
	for i := range r.signers {
		s, slow := &r.signers[i], i == 6
		if !slow && len(s.calls) != 3 || slow && len(s.calls) > 0 || s.probing.IsZero() == slow {
			t.Errorf("signer %d has %d calls, and a probe since %v", i, len(s.calls), s.probing)
		}
	}
	r.signers[6].ahead = 3
	if got, _ := r.pick(submitting, 0, leastBusy); got != 6 {
		t.Errorf("signer %d is asked, though signer 6 was slow only for a queue that has gone", got)
	}
	answer(nil)
	r.begin(4, submitting, 1)
	r.begin(4, submitting, 1)
	if got, _ := r.pick(submitting, 0, lastHeard); got != 4 {
		t.Errorf("signer %d takes over, though only signer 4 has answered", got)
	}
}

func TestAQuietClientSeldomProbesASlowSigner(t *testing.T) {
	over := make(chan struct{})
	defer close(over)
	r := &router{probe: func(int) error { <-over; return nil }, weakQuorum: 1, suspects: new(suspects), signers: make([]standing, 2)}
	probes := 0
	for range 3 * picksPerProbe {
		r.mu.Lock()
		r.signers[1].latency, r.signers[1].nextProbe, r.signers[1].probing = time.Second, time.Time{}, time.Time{}
		r.mu.Unlock()
		r.pick(&r.reads, 0, leastBusy)
		r.mu.Lock()
		if !r.signers[1].probing.IsZero() {
			probes++
		}
		r.mu.Unlock()
	}
	if probes != 3 {
		t.Errorf("%d calls came with %d probes", 3*picksPerProbe, probes)
	}
}

func TestRemovedKeyDoesNotRefuseWhatWasAcknowledged(t *testing.T) {
	h := start(t)
	h.group.Hold(true)
	for _, f := range h.fakes {
		f.fault.Store(&fault{lookupFails: &Error{Code: CodeUnknownRequester}})
	}
	for _, until := range []Status{Submitted, Confirmed} {
		r, err := h.Withdraw(h.ctx, withdrawal(until.String(), 1000), until)
		if err == nil || finalError(err) != nil || r.Status == Unknown {
			t.Errorf("until %v: got %v, %v, want an unknown outcome", until, r.Status, err)
		}
	}
}

// Operators build on the rules that they are shown, and send no vote for a pause that is in force.
func TestTwoLiarsCannotMisstateTheRules(t *testing.T) {
	h := start(t)
	forged := apitest.New(0, func(c *charter.Charter) { c.Policy.Requesters[0].Name = "thief" })
	for _, f := range h.fakes[:2] {
		f.fault.Store(&fault{viewed: forged})
	}
	h.prefer(0, 1)
	if rules, err := h.Rules(h.ctx); err != nil || rules.Policy.Requesters[0].Name == "thief" {
		t.Fatalf("got %+v, %v", rules, err)
	}
}

// While operators vote, each signer may be read at another moment. A pause must not wait for that to end.
func TestTheRulesInForceNeedNoAgreementOnVotes(t *testing.T) {
	h := start(t)
	for member, f := range h.fakes {
		own := apitest.New(0)
		vote, err := h.Committee().Approve(own.Secrets.Keys[member].Identity, charter.Change{Action: charter.Pause}, time.Now().Add(time.Hour))
		h.must(errors.Join(err, own.Approve(h.ctx, vote)))
		f.fault.Store(&fault{viewed: own})
	}
	ctx, cancel := context.WithTimeout(h.ctx, 300*time.Millisecond)
	defer cancel()
	if rules, err := h.Rules(ctx); err == nil {
		t.Fatalf("the signers agree on %+v", rules)
	}
	if rules, err := h.RulesInForce(h.ctx); err != nil || rules.Paused || len(rules.Policy.Requesters) == 0 || rules.Pending != nil {
		t.Errorf("got %+v, %v", rules, err)
	}
}

// Calls to a dead signer fail one after another, and must not put off asking the others again.
func TestSignersThatDisagreedAreAskedAgainBesideDeadOnes(t *testing.T) {
	for _, slowly := range []time.Duration{0, 150 * time.Millisecond} {
		t.Run(slowly.String(), func(t *testing.T) {
			h := start(t)
			var asked [7]atomic.Int64
			enough := false
			ctx, cancel := context.WithTimeout(h.ctx, 10*time.Second)
			defer cancel()
			err := consult(ctx, h.Client, question[int64]{
				instant: true,
				try: func() try[int64] {
					return func(_ context.Context, e *endpoint) (int64, error) {
						if signer := e.signer; signer >= 2 {
							return asked[signer].Add(1), nil
						}
						time.Sleep(slowly)
						return 0, broken(errors.New("connection refused"))
					}
				},
				heard: func(_ int, times int64) { enough = enough || times == 10 },
				need: func() int {
					if enough {
						return 0
					}
					return 1
				},
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestTwoNearSignersThatAreAlwaysFullHoldUpNoRead(t *testing.T) {
	h := start(t)
	h.router.mu.Lock()
	for i := 2; i < len(h.signers()); i++ {
		h.router.signers[i].shunUntil = time.Now().Add(time.Minute) // so they rank last, as far ones do
	}
	h.router.mu.Unlock()
	ctx, cancel := context.WithTimeout(h.ctx, 5*time.Second)
	defer cancel()
	need := 1
	err := consult(ctx, h.Client, question[struct{}]{
		instant: true,
		try: func() try[struct{}] {
			return func(_ context.Context, e *endpoint) (none struct{}, _ error) {
				if e.signer >= 2 {
					return none, nil
				}
				time.Sleep(20 * time.Millisecond)
				return none, &Error{Code: CodeOverloaded, RetryAfter: time.Millisecond}
			}
		},
		heard: func(int, struct{}) { need = 0 },
		need:  func() int { return need },
	})
	if err != nil {
		t.Error(err)
	}
}

package treasury_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

var coldScript = append([]byte{0, 20}, bytes.Repeat([]byte{7}, 20)...)

func publicOf(label string) []byte { return chartertest.Key(label)[32:] }

// reviewing has requests above 10,000 satoshis wait for two of ann, bob and the requester itself, or for any delay.
func reviewing(delay time.Duration) func(*charter.Charter) {
	return func(c *charter.Charter) {
		c.Policy.Controls = charter.Controls{ReviewAbove: 10_000, Approvals: 2, Delay: delay}
		for _, name := range []string{"ann", "bob", requester} {
			c.Policy.Approvers = append(c.Policy.Approvers, charter.Approver{Name: name, Key: publicOf(name)})
		}
	}
}

func exempting(c *charter.Charter) {
	c.Policy.Exempt = []string{bitcoin.FormatAddress(bitcoin.Regtest, coldScript)}
}

// sendAs orders an item under a key, twice if it is undecided at first.
func sendAs(w *treasurytest.World, label string, item request.Withdrawal) (a request.Answer) {
	for range 2 {
		w.Send(item)
		in := w.Next()
		in[0].Payload.Batches[0].Key = [32]byte(publicOf(label))
		in[0].Payload.MarkSecondLook(0, 0)
		if a = w.Run(in).Answers[0][0]; !undecided(a) {
			break
		}
	}
	return a
}

func approval(id string, amount bitcoin.Amount) request.Withdrawal {
	return request.Withdrawal{ID: id, Script: treasurytest.Payee, Amount: amount, Reviews: requester}
}

func cancelOwn(w *treasurytest.World, id string) request.Answer {
	return sendAs(w, requester, request.Withdrawal{ID: id, Cancel: true})
}

func wantAnswer(t *testing.T, a request.Answer, status request.Status, why request.Code) {
	t.Helper()
	if a.Status != status || code(a) != why {
		t.Fatalf("got %v %q, want %v %q: %+v", a.Status, code(a), status, why, a)
	}
}

func wantStory(t *testing.T, w *treasurytest.World, id string, want ...request.Status) {
	t.Helper()
	events, _, err := w.Events(0, w.Cursor(), treasury.Filter{Statuses: 0xff}, 1000)
	var story []request.Status
	for _, e := range events {
		if e.Record.ID == id {
			story = append(story, e.Record.Status)
		}
	}
	if err != nil || !slices.Equal(story, want) {
		t.Fatalf("the events of %q are %v: %v", id, story, err)
	}
}

// ahead runs an epoch in which the first so many members' clocks are further on.
func ahead(w *treasurytest.World, by time.Duration, members int) {
	must(step(w, func(member int, p *treasury.Payload) bool {
		if member < members {
			p.Clock += by.Milliseconds()
		}
		return true
	}))
}

func TestOnlyApprovalsOfThatVeryContentCount(t *testing.T) {
	w := newWorld(reviewing(0))
	wantAnswer(t, sendAs(w, "bob", approval("large", 10_001)), request.Unknown, request.CodeNotFound)
	wantAnswer(t, answer(w, "small", 10_000), request.Received, "")
	wantAnswer(t, answer(w, "large", 10_001), request.Pending, "")
	wantAnswer(t, sendAs(w, "ann", approval("large", 10_001)), request.Pending, "")
	wantAnswer(t, sendAs(w, "ann", approval("large", 10_001)), request.Pending, "")
	wantAnswer(t, sendAs(w, requester, approval("large", 10_001)), request.Unknown, request.CodeForbidden)
	wantAnswer(t, sendAs(w, "stranger", approval("large", 10_001)), request.Unknown, request.CodeForbidden)
	wantAnswer(t, sendAs(w, "bob", request.Withdrawal{ID: "large", Cancel: true}), request.Unknown, request.CodeKeyNotListed)
	if a := sendAs(w, "bob", approval("large", 10_002)); !a.Conflict || a.Status != request.Pending {
		t.Fatalf("%+v", a)
	}
	settled, listed := w.Settle(2000), list(t, w.Treasury, request.Pending)
	if s := w.Summary(); !settled || s.InReview != 10_001 || s.Owed != 0 || !slices.Equal(listed, []string{"large"}) {
		t.Fatalf("settled: %v; %q are pending: %+v", settled, listed, s)
	}
	restart(w)
	wantAnswer(t, sendAs(w, "bob", approval("large", 10_001)), request.Received, "")
	wantAllPaid(t, w)
	wantStory(t, w, "large", request.Pending, request.Received, request.Committed, request.Submitted, request.Confirmed)
}

func TestARemovedApproverNoLongerCounts(t *testing.T) {
	w := newWorld(reviewing(0))
	answer(w, "a", 20_000)
	sendAs(w, "ann", approval("a", 20_000))
	setPolicy(w, func(p *charter.Policy) { p.Approvers = p.Approvers[1:] })
	wantAnswer(t, sendAs(w, "bob", approval("a", 20_000)), request.Pending, "")
}

func TestOnlyThePresentOperatorsReview(t *testing.T) {
	w := newWorld(func(c *charter.Charter) { c.Policy.Controls = charter.Controls{ReviewAbove: 10_000, Approvals: 2} })
	answer(w, "a", 20_000)
	wantAnswer(t, sendAs(w, "signer6", approval("a", 20_000)), request.Pending, "")
	w.Group = w.Group.Replacing(6, "hal")
	restart(w)
	wantAnswer(t, sendAs(w, "signer6", approval("a", 20_000)), request.Unknown, request.CodeKeyNotListed)
	wantAnswer(t, sendAs(w, "hal", approval("a", 20_000)), request.Pending, "") // the leaver's word has lapsed
	wantAnswer(t, sendAs(w, "signer0", approval("a", 20_000)), request.Received, "")
}

func TestAnApprovedRequestWaitsForARefill(t *testing.T) {
	w := newWorld(reviewing(0))
	answer(w, "a", 2e9)
	sendAs(w, "ann", approval("a", 2e9))
	sendAs(w, "bob", approval("a", 2e9))
	wantHeld(t, w, "a", "insufficient_funds")
	w.Deposit(2e9)
	wantAllPaid(t, w)
}

func TestAWaitEndsByAQuorumsClocks(t *testing.T) {
	for delay, want := range map[time.Duration]request.Status{0: request.Refused, charter.DefaultExpiry: request.Received} {
		w := newWorld(reviewing(delay))
		answer(w, "a", 20_000)
		w.Settle(10)
		restart(w)
		at, awaited := w.BlockDue(0)
		if w.Step(); !awaited || at.Sub(w.Time()) > 24*time.Hour || at.Sub(w.Time()) < 23*time.Hour || w.Woken() > 0 {
			t.Fatalf("a block is due at %v (%v), and %d treasuries are awake", at, awaited, w.Woken())
		}
		ahead(w, 23*time.Hour, 7)
		ahead(w, 24*time.Hour, 4)
		wantStatus(t, w, "a", request.Pending)
		if _, awaited := w.BlockDue(0); awaited {
			t.Fatal("a member with a fast clock would make blocks without end")
		}
		ahead(w, 24*time.Hour, 5)
		wantStory(t, w, "a", request.Pending, want)
		if delay == 0 {
			wantAnswer(t, sendAs(w, "ann", approval("a", 20_000)), request.Refused, request.CodeExpired)
		}
	}
}

func TestLiarsCannotSkipADelayAfterAnIdleSpell(t *testing.T) {
	w := newWorld(reviewing(time.Minute))
	w.Step()
	w.Withdraw("a", 20_000)
	afterIdling(w)
	for range 5 {
		ahead(w, time.Hour, 7)
	}
	wantStatus(t, w, "a", request.Pending)
}

func TestClocksThatWereAYearAheadDoNotBlockReviews(t *testing.T) {
	w := newWorld(reviewing(time.Minute))
	w.Withdraw("a", 20_000)
	ahead(w, 9000*time.Hour, 7)
	ahead(w, 9000*time.Hour, 7)
	answer(w, "b", 20_000)
	w.Step()
	ahead(w, time.Minute, 7)
	wantStatus(t, w, "a", request.Received)
	wantStatus(t, w, "b", request.Received)
}

func TestAPolicyMustSayWhichPendingRequestsItLetsThrough(t *testing.T) {
	for name, ease := range map[string]func(*charter.Policy){
		"no review": func(p *charter.Policy) { p.Controls = charter.Controls{} },
		"fewer":     func(p *charter.Policy) { p.Approvals = 1 },
		"delay":     func(p *charter.Policy) { p.Delay = time.Second },
		"exempt": func(p *charter.Policy) {
			p.Exempt = []string{bitcoin.FormatAddress(bitcoin.Regtest, treasurytest.Payee)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(reviewing(0))
			answer(w, "a", 20_000)
			sendAs(w, "ann", approval("a", 20_000))
			eased := *w.Policy()
			ease(&eased)
			approveAsItIs(w, charter.Change{Action: charter.SetPolicy, Policy: &eased}, 1000, 0, 1, 2, 3, 4)
			for range 300 {
				w.Step()
			}
			wantStatus(t, w, "a", request.Pending)
			setPolicy(w, ease)
			wantAllPaid(t, w)
		})
	}
}

func TestARequestersCancel(t *testing.T) {
	w := newWorld(reviewing(0))
	answer(w, "planned", 5000)
	wantAnswer(t, cancelOwn(w, "planned"), request.Committed, "")
	w.Withdraw("same epoch", 5000)
	w.Send(request.Withdrawal{ID: "same epoch", Cancel: true})
	w.Step()
	wantStory(t, w, "same epoch", request.Received, request.Refused)
	answer(w, "pending", 20_000)
	decide(w, charter.Pause)
	for _, id := range []string{"pending", "pending", "unsent", "unsent"} {
		wantAnswer(t, cancelOwn(w, id), request.Refused, request.CodeCancelled)
	}
	decide(w, charter.Resume)
	wantCancelled(t, w, "unsent", 5000)
	wantStory(t, w, "unsent", request.Refused)
	wantStory(t, w, "pending", request.Pending, request.Refused)
	if wantAllPaid(t, w); w.Summary().Totals.Paid != 5000 {
		t.Fatalf("%+v", w.Summary())
	}
}

func TestASuccessorKnowsBarredAndExpiredIDs(t *testing.T) {
	w := newWorld(reviewing(time.Hour))
	answer(w, "pending", 20_000)
	cancelOwn(w, "unsent")
	file, predecessor := closeAndExport(t, w)
	wantAnswer(t, cancelOwn(w, "late"), request.Unknown, request.CodeClosed)
	next := treasurytest.Successor(memstore.New().State, treasurytest.Coins(1, 1e8), bytes.NewReader(file), func(c *charter.Charter) {
		c.Threshold, c.Predecessor = 4, predecessor
	})
	wantCancelled(t, next, "unsent", 5000)
	wantAnswer(t, ask(next, "pending", 20_000), request.Refused, request.CodeExpired)
}

func TestEachRequesterHasItsOwnLimits(t *testing.T) {
	w := newWorld(exempting, func(c *charter.Charter) {
		c.Policy.VolumeWindow, c.Policy.Requesters[0].Limits = time.Hour, charter.Limits{MaxAmount: 6000, VolumeLimit: 10_000}
		c.Policy.Requesters = append(c.Policy.Requesters,
			charter.Requester{Name: "free", Key: publicOf("free")},
			charter.Requester{Name: "vault", Key: publicOf("vault"), Limits: charter.Limits{Allow: c.Policy.Exempt}})
	})
	wantAnswer(t, answer(w, "a", 6001), request.Refused, request.CodeAmountLimit)
	wantAnswer(t, answer(w, "b", 6000), request.Received, "")
	restart(w)
	wantAnswer(t, answer(w, "c", 4001), request.Unknown, request.CodeShortOfVolume)
	hot, cold := request.Withdrawal{ID: "hot", Script: treasurytest.Payee, Amount: 1e6}, request.Withdrawal{ID: "cold", Script: coldScript, Amount: 1e6}
	wantAnswer(t, sendAs(w, "free", hot), request.Received, "")
	wantAnswer(t, sendAs(w, "vault", hot), request.Refused, request.CodeAddressDenied)
	wantAnswer(t, sendAs(w, "vault", cold), request.Received, "")
	wantAnswer(t, sendAs(w, requester, cold), request.Received, "")
	wantAnswer(t, answer(w, "d", 4000), request.Received, "")
	w.Settle(2000)
	w.Withdraw("e", 6000)
	wantAnswer(t, afterIdling(w).Answers[0][0], request.Unknown, request.CodeUndecided)
	w.Withdraw("e", 6000)
	wantAnswer(t, must(step(w, anHourOn)).Answers[0][0], request.Received, "")
}

func TestAnExemptPaymentUsesVolumeOnlyForItsFees(t *testing.T) {
	w := newWorld(reviewing(0), exempting, limitTo(20_000, time.Hour), func(c *charter.Charter) { c.Policy.MaxAmount = 15_000 })
	w.Send(request.Withdrawal{ID: "cold", Script: coldScript, Amount: 5e8})
	w.Withdraw("beside it", 5000)
	wantAllPaid(t, w)
	if s := w.Summary(); s.Totals.Paid != 5e8+5000 || s.Volume != 5000+s.Totals.Fees {
		t.Fatalf("%+v", s)
	}
}

func TestALackOfFundsCanRecordNothing(t *testing.T) {
	for _, byPolicy := range []bool{false, true} {
		w := newWorld(func(c *charter.Charter) { c.Policy.RetryIfShort = byPolicy })
		item := request.Withdrawal{ID: "a", Script: treasurytest.Payee, Amount: 2e9, RetryIfShort: !byPolicy}
		wantAnswer(t, sendAs(w, requester, item), request.Unknown, request.CodeShortOfFunds)
		w.Deposit(2e9)
		wantAnswer(t, sendAs(w, requester, item), request.Received, "")
	}
}

package treasury_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

// sendOneTooMany runs an epoch with one request more than may wait, and returns that one's id.
func sendOneTooMany(w *treasurytest.World) string {
	for i := range treasury.MaxWaiting + 1 {
		w.Withdraw(strconv.Itoa(i), 5000)
	}
	in := w.Next()
	in[0].Answer = false
	w.Run(in)
	return strconv.Itoa(treasury.MaxWaiting)
}

// There the epoch that fills the line also pays some of it, so the line is never full for a second look.
func TestOnTheSimulatedLedgerAnEpochAdmitsNoMoreThanMayWait(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e12), latestPlan)
	last := sendOneTooMany(w)
	if w.Requests() != treasury.MaxWaiting {
		t.Fatalf("%d requests are recorded", w.Requests())
	}
	if a := ask(w, last, 5000); code(a) != "" || a.Retry {
		t.Errorf("once some are paid: %+v", a)
	}
}

func TestPastTheMostThatMayWaitAnIDIsLeftOpen(t *testing.T) {
	whereRequestsWait(t, func(t *testing.T, found founder) {
		w := found(memstore.New().State, treasurytest.Coins(1, 1e12))
		last := sendOneTooMany(w)
		if a := ask(w, last, 5000); !undecided(a) || w.Requests() != treasury.MaxWaiting || !ask(w, "0", 5000).Retry {
			t.Fatalf("with %d requests: %+v", w.Requests(), a)
		}
		for w.Waiting() == treasury.MaxWaiting {
			w.Step()
		}
		if a := ask(w, last, 5000); code(a) != "" || a.Retry {
			t.Errorf("once some are paid: %+v", a)
		}
	})
}

// A deposit funds two held requests with little to spare, at any point of a backlog's fan-outs.
func TestUpkeepSpendsNothingThatAHeldRequestNeeds(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 5))
		first, second := bitcoin.Amount(49e6+rng.IntN(5e6)), bitcoin.Amount(49e6+rng.IntN(5e6))
		w := heldBesideABacklog(t, 200+rng.IntN(300), max(first, second)+1e6, first, second)
		w.SubmitAfter, w.ConfirmAfter = 20, 25
		setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 0, 0 })
		for range rng.IntN(40) {
			w.Step()
		}
		s := w.Summary()
		w.Deposit(s.Held - s.Spendable + 3000)
		for range 10 * perSecond {
			w.Step()
		}
		if unpaid := list(t, w.Treasury, request.Received); unpaid != nil {
			t.Errorf("seed %d: %s", seed, fmt.Sprint(unpaid, must(w.Lookup(requester, unpaid[0])).Waiting))
		}
	}
}

func TestAnEmptiedLineLeavesNoTraceOfWhenItWasSaved(t *testing.T) {
	wantNoTraceOfASave(t, treasury.Version)
}

func TestAnEmptiedLineLeavesNoTraceUnderPlan6(t *testing.T) {
	knownbug.Expect(t, `an early save changes what is stored`)
	wantNoTraceOfASave(t, 6)
}

// From request 2^28 on, the end of a line can be too large for its treasury's head.
func wantNoTraceOfASave(t *testing.T, plan treasurytest.Speaking) {
	stored := func(savesEarly bool) map[string]string {
		w := plan.New(memstore.New().State, treasurytest.Coins(1, 1e9))
		setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 100, time.Second })
		w.Settle(10)
		w.SkipRequests(1 << 28)
		for i := range 60 {
			w.Withdraw(strconv.Itoa(i), 5000)
		}
		w.Step()
		require.EqualValues(t, 60, w.First().Line().Parked)
		if savesEarly {
			check(w.Flush(nil))
		}
		for range 2 * perSecond {
			w.Step()
		}
		require.Zero(t, w.First().Line().Parked)
		check(w.Flush(nil))
		return dump(t, w.KV)
	}
	require.True(t, maps.Equal(stored(false), stored(true)), "an early save changes what is stored")
}

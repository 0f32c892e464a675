package treasury_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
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

func sharing(upTo int, wait time.Duration) func(*charter.Charter) {
	return func(c *charter.Charter) { c.Policy.ShareUpTo, c.Policy.ShareWait = upTo, wait }
}

// shareSomehow draws a setting, which now and then is off.
func shareSomehow(rng *rand.Rand, p *charter.Policy) {
	p.ShareUpTo, p.ShareWait = []int{0, 2, 3, 10, 100, charter.MaxShare}[rng.IntN(6)], 0
	if p.ShareUpTo > 0 {
		p.ShareWait = time.Duration(rng.IntN(3)*40) * time.Millisecond
	}
	if p.ShareBacklog = 0; p.ShareUpTo == 10 && p.ShareWait == 0 {
		p.ShareBacklog = 5
	}
}

func sharingIf(wanted bool, rng *rand.Rand) func(*charter.Charter) {
	return func(c *charter.Charter) {
		for wanted && c.Policy.ShareUpTo == 0 {
			shareSomehow(rng, &c.Policy)
		}
		c.Policy.ShareBacklog = 0 // which the charter of an earlier plan can't have
	}
}

// planned returns the numbers of the requests in each payment of an epoch.
func planned(w *treasurytest.World, out treasury.Outcome) (payments [][]uint64) {
	for n := out.Planned.From; n < out.Planned.To; n++ {
		var numbers []uint64
		for _, number := range w.Pays(n) {
			numbers = append(numbers, number)
		}
		if numbers != nil {
			payments = append(payments, numbers)
		}
	}
	return payments
}

func wantPlanned(t *testing.T, w *treasurytest.World, out treasury.Outcome, want string) {
	t.Helper()
	if got := fmt.Sprint(planned(w, out)); got != want {
		t.Fatalf("epoch %d pays %s, not %s", w.Epoch, got, want)
	}
}

func withdrawMany(w *treasurytest.World, n int, amount bitcoin.Amount) {
	for i := range n {
		w.Withdraw(fmt.Sprint(w.Epoch, " ", i), amount)
	}
}

func TestLikeRequestsEachHaveAnOutput(t *testing.T) {
	w := newWorld(sharing(3, 0))
	withdrawMany(w, 4, 5000)
	out := w.Step()
	wantPlanned(t, w, out, "[[1 2 3] [4]]")
	template, _ := w.Template(out.Planned.To - 2)
	if len(template.Outputs) != 4 || !template.Outputs[3].Pays(w.Group.Charter.Wallet().Script()) {
		t.Errorf("%+v", template)
	}
	for range 2 { // in flight, and then confirmed
		w.Step()
		restart(w)
		for vout := range uint32(3) {
			if r := must(w.Request(uint64(1 + vout))); r.TxID != template.ID() || r.Vout != vout {
				t.Errorf("%+v", r)
			}
		}
		wantAllPaid(t, w)
	}
}

func TestRequestersAndOddAddressesShareNothing(t *testing.T) {
	other := chartertest.Key("other").Public().(ed25519.PublicKey)
	w := newWorld(sharing(100, 0), func(c *charter.Charter) {
		c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "other", Key: other})
	})
	w.Withdraw("a", 5000)
	in := w.Next()
	own := in[0].Payload.Batches[0].Key
	add := func(key [32]byte, script []byte) {
		batches := &in[0].Payload.Batches
		*batches = append(*batches, &request.Batch{Key: key, Items: []request.Withdrawal{{ID: fmt.Sprint(len(*batches)), Script: script, Amount: 5000}}})
	}
	add([32]byte(other), treasurytest.Payee)
	add(own, w.Group.Charter.Wallet().Script())
	add(own, append([]byte{0x51, 32}, make([]byte, 32)...)) // taproot
	add(own, append([]byte{0x52, 32}, make([]byte, 32)...))
	add(own, []byte{0x51, 2, 0x4e, 0x73})
	add([32]byte(other), treasurytest.Payee)
	wantPlanned(t, w, w.Run(in), "[[3] [5] [6] [1 4] [2 7]]")
	wantAllPaid(t, w)
}

func TestRequestsGatherUntilTheCountOrTheWait(t *testing.T) {
	const wait = 20 // epochs
	w := newWorld(sharing(3, wait*treasurytest.EpochMillis*time.Millisecond))
	withdrawMany(w, 2, 5000)
	wantPlanned(t, w, w.Step(), "[]")
	if r := must(w.Request(1)); r.Waiting == "" || w.First().Holdup() != "" || w.Waiting() != 0 {
		t.Errorf("%+v, held up by %q", r, w.First().Holdup())
	}
	withdrawMany(w, 3, 5000)
	wantPlanned(t, w, w.Step(), "[[1 2 3]]")
	for range wait {
		wantPlanned(t, w, w.Step(), "[]")
		restart(w)
	}
	now := time.UnixMilli(int64(w.Epoch) * treasurytest.EpochMillis)
	if at, ok := w.Gathering(0).Ends(now); !ok || at.Sub(now) != treasurytest.EpochMillis*time.Millisecond {
		t.Errorf("a block is due in %v: %v", at.Sub(now), ok)
	}
	wantPlanned(t, w, w.Step(), "[[4 5]]")
	if _, ok := w.Gathering(0).Ends(now); ok {
		t.Error("a block is still wanted")
	}
}

// Two liars' clocks leap or stand still. The others are hours apart, and two were idle for an hour.
func TestNoClocksChangeHowLongRequestsGather(t *testing.T) {
	const wait, hour = 20, 3_600_000
	for _, leap := range []int64{0, hour} {
		w := newWorld(sharing(3, wait*treasurytest.EpochMillis*time.Millisecond))
		w.Withdraw("a", 5000)
		for epoch := range int64(wait + 2) {
			out := must(step(w, func(member int, p *treasury.Payload) bool {
				if p.Clock += int64(member) * hour; member < 2 {
					p.Clock = epoch * leap
				} else if member > 4 && epoch == 0 {
					p.Clock -= hour
				}
				return true
			}))
			if paid := planned(w, out) != nil; paid != (epoch == wait+1) {
				t.Fatalf("with leaps of %d, in epoch %d, paid: %v", leap, epoch, paid)
			}
		}
	}
}

func TestTurningSharingOffPaysWhatHasGathered(t *testing.T) {
	w := newWorld(sharing(3, time.Hour))
	withdrawMany(w, 2, 5000)
	w.Step()
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 0, 0 })
	if wantAllPaid(t, w); w.Summary().Totals.Templates < 2 {
		t.Errorf("%+v", w.Summary())
	}
}

// The handover waits for these, and meanwhile no treasury of the group admits anything.
func TestACloseEndsTheWaitForASharedTransaction(t *testing.T) {
	w := newWorld(sharing(3, time.Hour))
	withdrawMany(w, 2, 5000)
	w.Step()
	decide(w, charter.Close)
	wantAllPaid(t, w)
}

// Nothing that a later request waits for depends on the ledger's taking an earlier transaction.
func TestARejectedTemplateHoldsUpNoOther(t *testing.T) {
	w := newWorld(sharing(3, 50*time.Millisecond))
	w.SubmitAfter, w.ConfirmAfter = 1e9, 1e9
	for _, want := range []string{"[[1 2]]", "[[3 4]]"} {
		withdrawMany(w, 2, 5000)
		for range 11 {
			w.Step()
		}
		wantPlanned(t, w, w.Step(), want)
	}
}

func TestRequestsThatTheCoinsCannotPayTogetherAreSplit(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1000, 10_000), sharing(100, 0))
	withdrawMany(w, 2, 500_000) // 53 coins each
	w.Withdraw("large", 2e6)    // more than a transaction of them
	w.Withdraw("late", 500_000) // so it starts the next
	w.Withdraw("later", 500_000)
	w.Withdraw("latest", 500_000) // and it would be the 129th input
	wantPlanned(t, w, w.Step(), "[[1 2] [4 5] [6]]")
	wantAllPaid(t, w)
}

func TestTheLargestSharedTransactionIsStandard(t *testing.T) {
	longest := bitcoin.Output{Script: bytes.Repeat([]byte{0}, bitcoin.MaxScript)}
	wallet := chartertest.New(charter.MaxSize, charter.MaxSize).Charter.Wallet()
	if size := wallet.VSize(128, slices.Repeat([]bitcoin.Output{longest}, charter.MaxShare+1)); size > bitcoin.MaxVSize {
		t.Errorf("%d vbytes", size)
	}
	// The plan checks each fee itself. From 253 outputs on, their count takes two more bytes.
	for _, n := range []int{251, 252, 253, charter.MaxShare} {
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e7), sharing(charter.MaxShare, 0))
		withdrawMany(w, n, 5000)
		if wantAllPaid(t, w); w.Summary().Totals.Fees > 2*bitcoin.Amount(31*n+2000) {
			t.Errorf("%d requests: %+v", n, w.Summary())
		}
	}
}

func TestABurstForAllTheMoneyIsPaidInSharedTransactions(t *testing.T) {
	const burst, amount = 20_000, 100_000
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, burst*(amount+1000)), sharing(100, 0))
	withdrawMany(w, burst, amount)
	for w.Step(); w.Summary().Waiting > 0 && w.Epoch < perSecond; {
		w.Step()
	}
	s := w.Summary()
	if s.Waiting > 0 || s.Totals.Refused > 0 || s.Totals.Fees > burst*2*280/5 {
		t.Errorf("after %d epochs: %+v", w.Epoch, s)
	}
	wantAllPaid(t, w)
}

func TestRequestsShareOnlyWhileTheBacklogLasts(t *testing.T) {
	w := newWorld(sharing(3, 0), func(c *charter.Charter) { c.PlanVersion, c.Policy.ShareBacklog = treasury.Version, 4 })
	withdrawMany(w, 4, 5000)
	wantPlanned(t, w, w.Step(), "[[1] [2] [3] [4]]")
	restart(w)
	withdrawMany(w, 4, 5000)
	wantPlanned(t, w, w.Step(), "[[5 6 7] [8]]")
	if !w.Settle(1000) {
		t.Fatalf("the backlog is not paid: %+v", w.Overview())
	}
	withdrawMany(w, 2, 5000)
	wantPlanned(t, w, w.Step(), "[[9] [10]]")
}

package treasury_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

func poorWorld() *treasurytest.World {
	return treasurytest.New(memstore.New().State, treasurytest.Coins(1, 10_000))
}

func TestNoRefusalForFundsWhileTheLedgerIsOutOfReach(t *testing.T) {
	w := poorWorld()
	answer(w, "earlier", 500_000) // so every signer has given a view
	w.Deposit(1e6)
	w.LedgerDown = true
	first := w.Epoch + 1
	for range 100 {
		w.Withdraw("a", 500_000)
		out := must(step(w, func(member int, p *treasury.Payload) bool {
			if member >= 5 {
				p.View = treasury.View{Epoch: w.Epoch - 1}
			}
			return true
		}))
		if a := out.Answers[0][0]; !undecided(a) || a.Err.Final() || w.Learnt().Decidable(first, out.Answers[0]) {
			t.Fatalf("at epoch %d: %+v", w.Epoch, a)
		}
		restart(w)
	}
	wantStatus(t, w, "a", request.Unknown)
	w.LedgerDown = false
	if a := ask(w, "a", 500_000); a.Status != request.Received {
		t.Errorf("%+v", a)
	}
}

// Two members lie, and the feed always trails the others' latest views.
func TestRefusalForFundsWaitsForTheHeadOfAView(t *testing.T) {
	const lag = 5
	w := poorWorld()
	var first []request.Answer
	for turn := range lag + 2 {
		w.Withdraw("a", 500_000)
		w.Deposit(1)
		out := must(step(w, func(member int, p *treasury.Payload) bool {
			p.View.Head += lag
			if member >= 5 {
				p.View.Head = math.MaxUint64
			}
			return true
		}))
		if turn == 0 {
			first = out.Answers[0]
		}
		a, due := out.Answers[0][0], turn == lag+1
		if undecided(a) == due || w.Learnt().Decidable(w.Epoch-uint64(turn), first) != due || due && a.Refusal != request.CodeInsufficientFunds {
			t.Fatalf("turn %d: %+v", turn, a)
		}
		restart(w)
	}
}

func TestAnOldSightingCountsForNothing(t *testing.T) {
	w := poorWorld()
	ask(w, "a", 500_000)
	w.Step()
	w.Deposit(1e6)
	w.LedgerDown = true
	w.Withdraw("a", 500_000)
	if a := must(step(w, anHourOn)).Answers[0][0]; !undecided(a) {
		t.Errorf("%+v", a)
	}
}

// Each batch is ordered again some epochs later, while more come than can be remembered, and a
// liar orders batches of its own.
func TestAFloodWithoutFundsGetsFinalAnswers(t *testing.T) {
	const batches, trip = 30_000, 24
	w := poorWorld()
	batch := func(id string) *request.Batch {
		items := []request.Withdrawal{{ID: id, Script: treasurytest.Payee, Amount: 1e6}}
		return &request.Batch{Key: [32]byte(w.Group.Requester[32:]), Items: items}
	}
	var waiting []*request.Batch
	for i := range batches {
		waiting = append(waiting, batch(fmt.Sprint(i)))
	}
	var onTheirWay [trip][]*request.Batch
	for turn := 0; w.Requests() < batches; turn++ {
		due := &onTheirWay[turn%trip]
		n := min(len(waiting), treasury.MaxBatches-len(*due))
		sent := slices.Concat(*due, waiting[:n])
		*due, waiting = nil, waiting[n:]
		out := must(step(w, func(member int, p *treasury.Payload) bool {
			if member == 0 {
				p.Batches = sent
				for i := range len(sent) - n {
					p.MarkSecondLook(i, 0)
				}
			}
			for i := 0; member == 6 && i < treasury.MaxBatches; i++ {
				p.Batches = append(p.Batches, batch(fmt.Sprint("liar", turn, " ", i)))
			}
			return true
		}))
		for i, answers := range out.Answers {
			if undecided(answers[0]) {
				*due = append(*due, sent[i])
			}
		}
		if turn > 5*batches/treasury.MaxBatches {
			t.Fatalf("only %d are refused", w.Requests())
		}
	}
	check(w.Flush(nil))
	size := 0
	for key, page := range dump(t, w.KV) {
		if key[0] == 0x10 {
			size += len(page)
		}
	}
	if size > 256<<10 {
		t.Errorf("the sightings take %d bytes", size)
	}
}

func TestOfOneIDTwiceInABatchTheFirstStands(t *testing.T) {
	w := poorWorld()
	var answers []request.Answer
	for len(answers) == 0 || slices.ContainsFunc(answers, undecided) {
		w.Withdraw("a", 1e12)
		w.Withdraw("a", 1000)
		answers = w.Step().Answers[0]
	}
	if answers[0].Refusal != request.CodeInsufficientFunds || answers[0].Conflict || !answers[1].Conflict {
		t.Errorf("%+v", answers)
	}
}

// The first call gave up while the ledger was out of reach. The views that it asked for came later.
func TestANewCallIsNotJudgedByTheViewsOfAnOldOne(t *testing.T) {
	w := poorWorld()
	w.NewCalls = true
	ask(w, "a", 500_000)
	w.Step()
	w.Step()
	w.Deposit(1e6)
	w.LedgerDown = true
	first := w.Epoch + 1
	look := func() request.Answer {
		w.Withdraw("a", 500_000)
		in := w.Next()
		if w.Epoch > first {
			in[0].Payload.MarkSecondLook(0, first)
		}
		return w.Run(in).Answers[0][0]
	}
	for range 3 {
		if a := look(); !undecided(a) {
			t.Fatalf("after a top-up that the signers have yet to see: %+v", a)
		}
	}
	w.LedgerDown = false
	if a := look(); a.Status != request.Received {
		t.Errorf("%+v", a)
	}
}

func TestNoRefusalForVolumeRestsOnOldCoins(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(200, 10_000), limitTo(1e6, time.Hour))
	w.Deposit(5e6)
	w.LedgerDown = true
	for range 10 {
		if a := ask(w, "a", 990_000); !undecided(a) || w.Learnt().Decidable(w.Epoch-1, []request.Answer{a}) {
			t.Fatalf("with a large coin that the signers have yet to see: %+v", a)
		}
	}
	if a := answer(w, "over the limit with any coin", 1_000_001); a.Refusal != request.CodeVolumeLimit {
		t.Errorf("%+v", a)
	}
	w.LedgerDown = false
	if a := ask(w, "a", 990_000); a.Status != request.Received {
		t.Errorf("%+v", a)
	}
}

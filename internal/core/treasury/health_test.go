package treasury_test

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// These tests count time in epochs of 5 ms, so ten withdrawals an epoch are 2,000 a second.
const (
	peak      = 10
	perSecond = 1000 / treasurytest.EpochMillis
)

// watched is a world that notes how long each request waits for its template.
type watched struct {
	*treasurytest.World
	sent     []uint64 // by request number, less one: its epoch
	waits    []uint64 // likewise
	internal []*bitcoin.Template
	inputs   []bitcoin.Amount
}

func watch(opening iter.Seq[bitcoin.Amount], edits ...func(*charter.Charter)) *watched {
	w := &watched{World: treasurytest.New(memstore.New().State, opening, edits...)}
	w.SubmitAfter = 8
	w.Planned = func(n uint64, t *bitcoin.Template) {
		if r, ok := w.Payment(n, 0); ok {
			w.waits[r.Number-1] = w.Epoch - w.sent[r.Number-1]
		} else {
			w.internal = append(w.internal, t)
		}
		for _, c := range t.Inputs {
			w.inputs = append(w.inputs, c.Amount)
		}
	}
	return w
}

// withdraw returns the request's index in waits.
func (w *watched) withdraw(amount bitcoin.Amount) int {
	w.Withdraw(fmt.Sprint(len(w.sent)), amount)
	w.sent, w.waits = append(w.sent, w.Epoch+1), append(w.waits, 0)
	return len(w.sent) - 1
}

func (w *watched) run(epochs, each int, amount func() bitcoin.Amount) {
	for range epochs {
		for range each {
			w.withdraw(amount())
		}
		w.Step()
	}
}

func (w *watched) settle(t *testing.T) {
	t.Helper()
	if !w.Settle(50_000) {
		t.Fatalf("not settled: %+v", w.Summary())
	}
	if s := w.Summary().Totals; s.Confirmed != uint64(len(w.sent)) {
		t.Fatalf("of %d requests: %+v", len(w.sent), s)
	}
}

func always(amount bitcoin.Amount) func() bitcoin.Amount {
	return func() bitcoin.Amount { return amount }
}

func p99(waits []uint64) uint64 { return slices.Sorted(slices.Values(waits))[len(waits)*99/100] }

func TestFewLargeCoinsReachPeakAndRunDownToNothing(t *testing.T) {
	for _, delay := range []uint64{10, perSecond, 100 * perSecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			const funds = 5 * 2e11
			w, load := watch(treasurytest.Coins(5, funds/5), anyFees), treasurytest.NewLoad(1)
			w.ConfirmAfter = delay
			amount := func() bitcoin.Amount { return load.Next(func(bitcoin.Amount) {}) }
			w.run(5*perSecond, peak, amount)
			early := len(w.sent)
			for w.Summary().Spendable > 3e9*peak {
				w.run(1, peak, amount)
			}
			for w.Summary().Spendable >= 1000 {
				w.run(1, 1, always(min(amount(), w.Summary().Spendable)))
			}
			w.settle(t)
			s := w.Summary()
			first, later := slices.Max(w.waits[:peak*perSecond]), p99(w.waits[peak*perSecond:early])
			t.Logf("longest wait in the first second %d epochs, p99 in the next four %d, p99 overall %d; %d payments, %d internal, %.3f inputs each; %d satoshis left",
				first, later, p99(w.waits), len(w.sent), len(w.internal), float64(s.Totals.Inputs)/float64(s.Totals.Templates), s.Balance)
			if first > perSecond/4 || later > 0 || s.Balance > funds/1e6 {
				t.Fail()
			}
		})
	}
}

// A burst that claims all the money leaves nothing to pay for splitting coins but the reserves.
func TestBurstForAllTheMoneyOfOneCoin(t *testing.T) {
	const burst, amount = 20_000, 100_000
	w := watch(treasurytest.Coins(1, burst*(amount+1000)))
	w.run(1, burst, always(amount))
	w.settle(t)
	if t.Logf("longest wait %d epochs", slices.Max(w.waits)); slices.Max(w.waits) > 4*perSecond {
		t.Fail()
	}
}

func TestOnePaymentAtATimeSplitsNothing(t *testing.T) {
	w := watch(treasurytest.Coins(1, 1e10))
	for range 20 {
		w.withdraw(50_000)
		w.settle(t)
	}
	if len(w.internal) != 0 || slices.Max(w.waits) != 0 {
		t.Errorf("%d internal transactions, and waits of %v", len(w.internal), w.waits)
	}
}

func TestConsolidationDoesNotDelaySmallPayments(t *testing.T) {
	w := watch(treasurytest.Coins(60_000, 100_000))
	w.run(20, peak, always(20_000))
	watching, last := w.Planned, uint64(0)
	w.Planned = func(n uint64, tx *bitcoin.Template) {
		if watching(n, tx); len(tx.Inputs) > 10 && len(tx.Outputs) == 1 {
			if w.Epoch-last < w.SubmitAfter {
				t.Errorf("two consolidations are being signed at epoch %d", w.Epoch)
			}
			last = w.Epoch
		}
	}
	large := w.withdraw(500_000_000) // 5,000 coins
	w.run(4*perSecond, peak, always(20_000))
	w.settle(t)
	waited := w.waits[large]
	small := slices.Delete(w.waits, large, large+1)
	t.Logf("%d consolidations in %d epochs; the longest wait of a small payment is %d", len(w.internal), waited, slices.Max(small))
	if len(w.internal) > 80 || waited > 4*perSecond || slices.Max(small) > 0 {
		t.Fail()
	}
	for _, tx := range w.internal {
		if len(tx.Outputs) != 1 || !bytes.Equal(tx.Outputs[0].Script, w.Group.Charter.Wallet().Script()) {
			t.Fatalf("a consolidation pays %v", tx.Outputs)
		}
	}
}

// A request for nearly everything needs coins that a stream of small ones keeps in flight: the same
// few with a quick ledger, and so many with a slow one that they have to be consolidated too.
func TestLargeRequestIsNotStarved(t *testing.T) {
	for _, c := range []struct{ each, delay int }{{1, 10}, {peak, perSecond}} {
		w := watch(treasurytest.Coins(4, 1e9))
		w.ConfirmAfter = uint64(c.delay)
		w.run(perSecond, c.each, always(10_000))
		large := w.withdraw(w.Summary().Spendable - bitcoin.Amount(c.each)*8e6) // the rest is for the stream
		w.run(1, 0, nil)
		if r := must(w.Lookup(requester, fmt.Sprint(large))); r.Status != request.Received || r.Waiting == "" {
			t.Errorf("%+v: it should say why it waits: %+v", c, r)
		}
		w.run(3*perSecond, c.each, always(10_000))
		if r := must(w.Lookup(requester, fmt.Sprint(large))); r.Status == request.Received {
			t.Errorf("%+v: it still waits: %+v", c, r)
		}
		w.settle(t)
		t.Logf("%+v: it waited %d epochs, and the others %d at p99", c, w.waits[large], p99(w.waits))
	}
}

func TestFloodOfTinyDeposits(t *testing.T) {
	w := watch(treasurytest.Coins(5, 1e9))
	var uneconomic bitcoin.Amount
	for range 3 * perSecond {
		for i := range bitcoin.Amount(200) {
			w.Deposit(1 + i)
			w.Deposit(400 + i) // worth spending, but only just
			uneconomic += 1 + i
		}
		w.run(1, peak, always(50_000))
	}
	w.settle(t)
	s := w.Summary()
	inputs, later := float64(s.Totals.Inputs)/float64(s.Totals.Templates), slices.Max(w.waits[peak*perSecond:])
	t.Logf("%.3f inputs each, the smallest of %d; longest wait after the first second %d", inputs, slices.Min(w.inputs), later)
	inputFee := s.FeeRate * bitcoin.Amount(w.Group.Charter.Wallet().InputVSize())
	if inputs > 1.01 || slices.Min(w.inputs) <= inputFee || later > 0 || s.Uneconomic < uneconomic {
		t.Fail()
	}
}

// An hour at peak makes 7.2 million payments from 30 million coins. This is a hundredth of both.
func TestPeakDoesNotGrindThePool(t *testing.T) {
	w, load := watch(treasurytest.MoneyPotCoins(300_000)), treasurytest.NewLoad(1)
	amount := func() bitcoin.Amount { return load.Next(w.Deposit) }
	w.run(6480, peak, amount)
	before := w.Summary().Totals
	w.run(720, peak, amount)
	w.settle(t)
	after := w.Summary().Totals
	inputs := float64(after.Inputs-before.Inputs) / float64(after.Templates-before.Templates)
	if t.Logf("%.3f inputs each in the last tenth", inputs); inputs > 1.02 || slices.Max(w.waits) > 0 {
		t.Fail()
	}
}

package treasury_test

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func quote(estimate, floor bitcoin.Amount) bitcoin.Amount {
	return treasury.Quote(treasury.Version, estimate, floor)
}

func onlyFloor(floor bitcoin.Amount) bitcoin.Amount { return quote(0, floor) }

// quotes has one for each member.
type quotes [7]bitcoin.Amount

func (q quotes) run(w *treasurytest.World) {
	must(step(w, func(member int, p *treasury.Payload) bool { p.FeeRate = q[member]; return true }))
}

func TestNodesWithoutAnEstimateCountOnlyByTheirFloors(t *testing.T) {
	const last = 10
	floor := onlyFloor
	for name, c := range map[string]struct {
		said quotes
		want bitcoin.Amount
	}{
		"three estimates rise":    {quotes{60, 60, 60, floor(1), floor(1), floor(1), floor(1)}, 60},
		"three estimates fall":    {quotes{3, 3, 3, floor(1), floor(1), floor(1), floor(1)}, 3},
		"but not below the floor": {quotes{3, 3, 3, floor(7), floor(7), floor(7), floor(7)}, 7},
		"low floors":              {quotes{floor(1), floor(1), floor(1), floor(1), floor(1), floor(1), floor(1)}, last},
		"high floors":             {quotes{floor(20), floor(20), floor(20), floor(20), floor(20)}, 20},
		"only three nodes":        {quotes{quote(60, 25), floor(20), floor(30)}, 20},
		"two lie low":             {quotes{1, floor(1), floor(20), floor(20), floor(20)}, 20},
		"two lie high":            {quotes{floor(400), floor(400), floor(1)}, last},
		"two say nonsense":        {quotes{math.MinInt64, -math.MaxInt64, floor(20), floor(20), floor(20)}, 20},
	} {
		w := newWorld()
		w.FeeRate = last
		w.Step()
		for range 2 {
			c.said.run(w)
			if rate := w.Summary().FeeRate; rate != c.want {
				t.Errorf("%s: templates pay %d, not %d", name, rate, c.want)
			}
		}
	}
}

func TestARateThatAFloorRaisedFallsWithIt(t *testing.T) {
	w := newWorld()
	for _, c := range []struct{ said, want bitcoin.Amount }{{10, 10}, {onlyFloor(50), 50}, {onlyFloor(20), 20}, {0, 20}, {onlyFloor(1), 10}} {
		w.FeeRate = c.said
		w.Step()
		restart(w)
		if rate := w.Summary().FeeRate; rate != c.want {
			t.Fatalf("after %d, templates pay %d, not %d", c.said, rate, c.want)
		}
	}
}

// floorMask takes the mark of [treasury.QuoteDust] off a floor.
const floorMask = 1<<31 - 1

// watchFloor fails if a template pays less than the floor that all members quote.
func watchFloor(t *testing.T, w *treasurytest.World) {
	w.Planned = func(n uint64, tx *bitcoin.Template) {
		var fee bitcoin.Amount
		for _, in := range tx.Inputs {
			fee += in.Amount
		}
		for _, out := range tx.Outputs {
			fee -= out.Amount
		}
		size := bitcoin.Amount(w.Group.Charter.Wallet().VSize(len(tx.Inputs), tx.Outputs))
		if _, floor := treasury.Unquote(w.FeeRate); fee < (floor&floorMask)*size {
			t.Errorf("template %d pays %d for %d vbytes, under a floor of %d", n, fee, size, floor)
		}
	}
}

// underFloor admits "a" at a rate of 2, and lets it go on only once the market is at 60 and the floor at 40.
func underFloor(t *testing.T, amount bitcoin.Amount, edit func(*charter.Policy)) *treasurytest.World {
	w := newWorld(latestPlan)
	watchFloor(t, w)
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait = 100, time.Second
		edit(p)
	})
	if amount == 0 {
		amount = w.Summary().Admissible
	}
	if a := answer(w, "a", amount); code(a) != "" {
		t.Fatal(a)
	}
	w.FeeRate = quote(60, 40)
	for range 2 * time.Second / (treasurytest.EpochMillis * time.Millisecond) {
		w.Step()
	}
	return w
}

func TestWorkBelowTheFloorWaitsUnsigned(t *testing.T) {
	vote := func(edit func(*charter.Policy)) func(*treasurytest.World) {
		return func(w *treasurytest.World) { setPolicy(w, edit) }
	}
	for _, c := range []struct {
		why    string
		amount bitcoin.Amount // 0 for the most
		policy func(*charter.Policy)
		cure   func(*treasurytest.World)
	}{
		{"max_fee_rate", 1e7, func(p *charter.Policy) { p.MaxFeeRate = 30 }, vote(func(p *charter.Policy) { p.MaxFeeRate = 40 })},
		{"bound on fees", 20_000, func(*charter.Policy) {}, vote(func(p *charter.Policy) { p.MaxFee = charter.MaxFeeCeiling })},
		{"the funds", 0, func(*charter.Policy) {}, func(w *treasurytest.World) { w.Deposit(1e7) }},
		{"the volume limit", 0, func(p *charter.Policy) { p.VolumeLimit, p.VolumeWindow = 1e7, time.Hour }, vote(func(p *charter.Policy) { p.VolumeLimit = 2e7 })},
	} {
		for name, cure := range map[string]func(*treasurytest.World){
			"its own cure":  c.cure,
			"a lower floor": func(w *treasurytest.World) { w.FeeRate = quote(60, 2) },
		} {
			t.Run(c.why+"/"+name, func(t *testing.T) {
				w := underFloor(t, c.amount, c.policy)
				restart(w)
				quotes{}.run(w) // all nodes are out of reach
				got, health := must(w.Lookup(requester, "a")), w.First().BelowFloor()
				for _, told := range []string{got.Waiting, health} {
					if !strings.Contains(told, c.why) || !strings.Contains(told, "below 40") {
						t.Errorf("it says %q", told)
					}
				}
				if s := w.Summary(); s.Totals.Templates != 0 || w.Busy() {
					t.Fatalf("busy: %v, %+v", w.Busy(), s)
				}
				cure(w)
				for w.Step(); w.Busy(); { // an idle group makes no more epochs
					w.Step()
				}
				if got := must(w.Lookup(requester, "a")); got.Status == request.Received && !strings.Contains(got.Waiting, "share its") {
					t.Fatalf("it still waits: %s", got.Waiting)
				}
				wantAllPaid(t, w)
				if health := w.First().BelowFloor(); health != "" {
					t.Error(health)
				}
			})
		}
	}
}

func TestARequestBelowTheFloorHoldsUpNoOtherAndKeepsItsFunds(t *testing.T) {
	w := underFloor(t, 20_000, func(*charter.Policy) {})
	answer(w, "rest", w.Summary().Spendable)
	wantHeld(t, w, "a", "below 40")
	wantStatus(t, w, "rest", request.Confirmed)
	w.FeeRate = 2
	wantAllPaid(t, w)
}

func TestARequestBelowTheFloorCanBeCancelled(t *testing.T) {
	for amount, most := range map[bitcoin.Amount]bitcoin.Amount{20_000: 500, 1e7: 30} {
		w := underFloor(t, amount, func(p *charter.Policy) { p.MaxFeeRate = most })
		cancel(w, requester, "a")
		wantCancelled(t, w, "a", amount)
	}
}

func TestABacklogThatCannotBearTheMarketPaysTheFloor(t *testing.T) {
	w := underFloor(t, 0, func(*charter.Policy) {})
	w.FeeRate = quote(400, 40)
	w.Deposit(300_000)
	wantAllPaid(t, w)
}

func TestConsolidationsWaitForTheFloor(t *testing.T) {
	w := smallCoins(2)
	watchFloor(t, w)
	answer(w, "a", 60_000_000)
	w.FeeRate = quote(130, 130)
	wantHeld(t, w, "a", "below 130")
	held := w.Summary().Totals.Templates
	w.FeeRate = quote(5, 5)
	wantAllPaid(t, w)
	if paid := w.Summary().Totals.Templates; held != 0 || paid < 2 {
		t.Errorf("it had %d templates while it was held, and %d in the end", held, paid)
	}
}

func TestTwoHighFloorsStopNoPayment(t *testing.T) {
	high := quote(400, 400)
	for _, said := range []quotes{{high, high, 2, 2, 2, 2, 2}, {high, high, 2, 2, 2}, {onlyFloor(400), math.MinInt64 + 1, onlyFloor(1), onlyFloor(1), onlyFloor(1)}} {
		w := underFloor(t, 1e7, func(p *charter.Policy) { p.MaxFeeRate = 30 })
		w.Planned = nil
		said.run(w)
		if w.Summary().Totals.Templates == 0 {
			t.Errorf("%v: %s", said, w.First().BelowFloor())
		}
	}
}

func TestASweepWaitsForTheFloor(t *testing.T) {
	w := newWorld(latestPlan, func(c *charter.Charter) { c.Policy.MaxFeeRate = 30 })
	watchFloor(t, w)
	w.FeeRate = quote(60, 40)
	decide(w, charter.Close)
	w.Settle(1000)
	heir := succeed(t, w, 4)
	enact(w, charter.Change{Action: charter.Sweep, Successor: heir.Group.Charter.Address()})
	w.Settle(1000)
	if w.Summary().Totals.Templates != 0 || w.First().BelowFloor() == "" {
		t.Fatalf("%+v", w.Summary())
	}
	w.FeeRate = quote(60, 30)
	w.Settle(1000)
	if w.Summary().Balance != 0 {
		t.Fatalf("%+v", w.Summary())
	}
}

// Floors come and go under load, beside a twin that is tried and restarted. Once they are gone, every request is paid.
func TestRandomFloors(t *testing.T) {
	var held, stopped int
	for seed := range uint64(*seeds * 3 / 5) {
		edit := func(p *charter.Policy) {
			p.ShareUpTo, p.MaxFeeRate = []int{0, 0, 7}[seed%3], []bitcoin.Amount{100, 500}[seed%2]
			if seed%5 == 0 {
				p.VolumeLimit, p.VolumeWindow = 30_000_000, time.Hour
			}
		}
		rng, count := rand.New(rand.NewPCG(seed, 1)), []uint32{2, 6, 25, 64}[seed/2%4]
		w, twin := onBitcoin(count, edit), onBitcoin(count, edit)
		likeBtcd, scale := seed%36 >= 24, bitcoin.Amount(1)
		watchFloor(t, w)
		watchDust(t, w, &scale)
		for w.ConfirmAfter = 20; w.Epoch < 600; {
			stirOnBitcoin(w, rng)
			if estimate, _ := treasury.Unquote(w.FeeRate); rng.IntN(20) == 0 {
				floor := []bitcoin.Amount{1, 5, 20, 150}[rng.IntN(4)]
				w.FeeRate = quote(max(estimate, floor)*bitcoin.Amount(rng.IntN(2)), floor)
				if likeBtcd {
					w.FeeRate = treasury.QuoteDust(treasury.Version, w.FeeRate)
				}
			}
			if _, floor := treasury.Unquote(w.FeeRate); likeBtcd {
				scale = max(floor&floorMask, 1)
			}
			in := w.Next()
			twin.Next()
			if w.Epoch%10 == 0 {
				tellBlocks(in, 100+w.Epoch/10, w.Summary().Totals.Templates/2, rng)
			}
			if rng.IntN(5) == 0 {
				twin.Foresee(w.Epoch, in[rng.IntN(3):])
			} else if rng.IntN(10) == 0 {
				restart(twin)
			}
			if !reflect.DeepEqual(w.Run(in), twin.Run(in)) || twin.Vote() != w.Vote() || twin.Summary() != w.Summary() {
				t.Fatalf("seed %d: the twins differ at epoch %d", seed, w.Epoch)
			}
			if why := w.First().BelowFloor(); strings.Contains(why, "held") {
				held++
			} else if why != "" {
				stopped++
			}
		}
		check(errors.Join(w.Flush(nil), twin.Flush(nil), w.CheckLines()))
		if !maps.Equal(dump(t, w.KV), dump(t, twin.KV)) {
			t.Fatalf("seed %d: the stores differ", seed)
		}
		for range 400 {
			w.Step()
		}
		if w.Busy() {
			t.Errorf("seed %d: it never rests under the floor: %+v", seed, w.Summary())
		}
		w.FeeRate, scale = 1, 1
		if w.Settle(4000) && strings.Contains(w.First().BelowFloor(), "the funds no longer cover") { // others' fees have taken them
			w.Deposit(w.Summary().Totals.Fees)
		}
		if !w.Settle(4000) || w.Summary().HeldRequests > 0 && seed%5 != 0 {
			t.Errorf("seed %d: %+v", seed, w.Summary())
		}
	}
	if held == 0 || stopped == 0 {
		t.Errorf("requests were held in %d epochs, and treasuries stopped in %d", held, stopped)
	}
}

func TestUnderPlan6AFloorNeverHidesAnEstimate(t *testing.T) {
	if with, without := treasury.Quote(6, 60, 40), treasury.Quote(6, 0, 40); with != 60 || without != -40 {
		t.Errorf("the quotes are %d and %d", with, without)
	}
}

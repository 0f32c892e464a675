package treasury_test

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func newWorld(edits ...func(*charter.Charter)) *treasurytest.World {
	return treasurytest.New(memstore.New().State, treasurytest.Coins(10, 1e8), edits...)
}

// latestPlan spares a group the switch from plan 5 in its second epoch.
func latestPlan(c *charter.Charter) { c.PlanVersion = treasury.Version }

// A founder makes a group that has some coins.
type founder func(kv store.KV, coins iter.Seq[bitcoin.Amount]) *treasurytest.World

// whereRequestsWait runs a test in each kind of group whose requests wait for the ledger to have their coins. On the
// simulated ledger, under plans after 6, a request does so only if it needs many.
func whereRequestsWait(t *testing.T, test func(*testing.T, founder)) {
	t.Run("under plan 6", func(t *testing.T) {
		test(t, func(kv store.KV, coins iter.Seq[bitcoin.Amount]) *treasurytest.World {
			return treasurytest.Speaking(6).New(kv, coins)
		})
	})
	t.Run("on Bitcoin", func(t *testing.T) { test(t, treasurytest.OnBitcoin) })
}

// underEveryPlan adds the newest plan on the simulated ledger. Something else must keep the requests waiting there, such as the edits.
func underEveryPlan(t *testing.T, test func(*testing.T, founder), edits ...func(*charter.Charter)) {
	whereRequestsWait(t, test)
	t.Run("on the simulated ledger", func(t *testing.T) {
		test(t, func(kv store.KV, coins iter.Seq[bitcoin.Amount]) *treasurytest.World {
			return treasurytest.New(kv, coins, append(edits, latestPlan)...)
		})
	})
}

// sharedBy has requests wait for a transaction until there are so many, or for a time.
func sharedBy(count int, wait time.Duration) func(*charter.Charter) {
	return func(c *charter.Charter) { c.Policy.ShareUpTo, c.Policy.ShareWait = count, wait }
}

// ask runs an epoch with one withdrawal.
func ask(w *treasurytest.World, id string, amount bitcoin.Amount) request.Answer {
	w.Withdraw(id, amount)
	return w.Step().Answers[0][0]
}

// answer asks, and once more if the first look decides nothing.
func answer(w *treasurytest.World, id string, amount bitcoin.Amount) request.Answer {
	a := ask(w, id, amount)
	if undecided(a) {
		return ask(w, id, amount)
	}
	return a
}

func undecided(a request.Answer) bool { return code(a) == request.CodeUndecided }

// code returns an answer's error or refusal, or "" for a request that will be paid.
func code(a request.Answer) request.Code {
	if a.Err != nil {
		return a.Err.Code
	}
	return a.Refusal
}

// say runs an epoch in which each of the authors sends p, and nobody else anything.
func say(w *treasurytest.World, p treasury.Payload, authors ...int) treasury.Outcome {
	w.Next()
	var in []treasury.Input
	for _, author := range authors {
		in = append(in, treasury.Input{Author: author, Payload: &p})
	}
	return w.Run(in)
}

func wantStatus(t *testing.T, w *treasurytest.World, id string, want request.Status) {
	t.Helper()
	if got := must(w.Lookup(requester, id)); got.Status != want {
		t.Fatalf("at epoch %d, %q is %v instead of %v", w.Epoch, id, got.Status, want)
	}
}

func TestCommitTakesAQuorumOfMatchingVotes(t *testing.T) {
	w := newWorld()
	answer(w, "a", 5000)
	first := w.Vote()
	say(w, treasury.Payload{Vote: first}, 0, 1, 2, 3, 3)
	say(w, treasury.Payload{Vote: treasury.Vote{Epoch: first.Epoch}}, 4, 5, 6)
	if wantStatus(t, w, "a", request.Received); !w.Busy() || w.Cursor() != 1 || w.Vote() != first {
		t.Fatalf("busy %v, with %d events and the vote %v", w.Busy(), w.Cursor(), w.Vote())
	}

	// A conflict extends the chain, and a vote for that covers the request.
	conflict := request.Withdrawal{ID: "a", Script: treasurytest.Payee, Amount: 6000}
	say(w, treasury.Payload{Batches: []*request.Batch{{Key: [32]byte(w.Group.Requester[32:]), Items: []request.Withdrawal{conflict}}}}, 0)
	second := w.Vote()
	say(w, treasury.Payload{Vote: second}, 4)
	if wantStatus(t, w, "a", request.Committed); w.Committed().Vote != first || second == first {
		t.Fatalf("committed %v of %v and %v", w.Committed(), first, second)
	}
	say(w, treasury.Payload{Vote: second}, 0, 1, 2, 3)
	if _, kept := w.Mark(first.Epoch); kept || w.Busy() {
		t.Fatalf("the old mark is kept: %v; busy: %v", kept, w.Busy())
	}
}

func TestReportsWaitForAWeakQuorumAndVotes(t *testing.T) {
	w := newWorld()
	answer(w, "a", 5000)
	all := []treasury.Span{{From: 0, To: 1}}
	say(w, treasury.Payload{Submitted: all}, 0, 1, 2)
	wantStatus(t, w, "a", request.Received)
	say(w, treasury.Payload{Vote: w.Vote()}, 0, 1, 2, 3, 4)
	wantStatus(t, w, "a", request.Submitted)

	confirmed := treasury.Payload{Reports: []treasury.Report{{Position: 2, Confirmed: all}}}
	say(w, confirmed, 0, 1, 1, 1)
	wantStatus(t, w, "a", request.Submitted)
	if out := say(w, confirmed, 2, 3, 4, 5, 6); !slices.Equal(out.Confirmed, all) {
		t.Fatalf("confirmed %v", out.Confirmed)
	}
	wantStatus(t, w, "a", request.Confirmed)
}

func TestLiarsReportsTakeLittleRoom(t *testing.T) {
	w := newWorld(latestPlan)
	deposits := make([]bitcoin.Coin, 1000)
	for i := range deposits {
		deposits[i].TxID = bitcoin.TxID{byte(i), byte(i >> 8)}
	}
	var p treasury.Payload
	for position := uint64(treasury.ReportWindow - 100); position < treasury.ReportWindow+100; position++ {
		p.Reports = append(p.Reports, treasury.Report{Position: position, Deposits: bitcoin.PackCoins(deposits...)})
	}
	p.Submitted = slices.Repeat([]treasury.Span{{From: 0, To: math.MaxUint64}}, treasury.MaxSpans)
	say(w, p, 0, 1)
	var b store.Batch
	if check(w.Flush(&b)); b.Len() > 200*100 || w.Busy() {
		t.Errorf("%d bytes were written; busy: %v", b.Len(), w.Busy())
	}
}

func TestAdmittedRequestsOutliveAFeeSpike(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1000, 2000), anyFees)
	w.Step()
	all := w.Summary().Spendable
	if a := answer(w, "too much", all+1); a.Refusal != request.CodeInsufficientFunds {
		t.Fatalf("%+v", a)
	}
	answer(w, "all", all)
	w.FeeRate = 100 // no coin is worth spending now
	w.Deposit(50_000)
	if a := answer(w, "late", 1000); a.Refusal != request.CodeInsufficientFunds {
		t.Fatalf("%+v", a)
	}
	w.Settle(1000)
	wantStatus(t, w, "all", request.Confirmed)

	// A refusal is final, though there is money now.
	w.Deposit(1e8)
	if a := answer(w, "late", 1000); !a.Retry || a.Status != request.Refused || w.Summary().FeeRate != 100 {
		t.Fatalf("%+v at a rate of %d", a, w.Summary().FeeRate)
	}
}

func TestEventsFilter(t *testing.T) {
	w := newWorld()
	w.Deposit(777)
	answer(w, "paid", 5000)
	answer(w, "refused", 1e12)
	w.Settle(1000)
	for _, c := range []struct {
		filter treasury.Filter
		want   string
	}{
		{treasury.Filter{Statuses: 0xff, Deposits: true}, "777 paid:received paid:committed refused:refused paid:submitted paid:confirmed"},
		{treasury.Filter{Statuses: 1 << request.Refused, Requester: requester}, "refused:refused"},
		{treasury.Filter{Statuses: 1<<request.Received | 1<<request.Confirmed}, "paid:received paid:confirmed"},
		{treasury.Filter{Statuses: 0xff, Requester: "other", Deposits: true}, "777"},
	} {
		events, next, err := w.Events(0, w.Cursor(), c.filter, 100)
		var got []string
		for _, e := range events {
			if e.Deposit != nil {
				got = append(got, fmt.Sprint(int64(e.Deposit.Amount)))
			} else {
				got = append(got, fmt.Sprintf("%s:%v", e.Record.ID, e.Record.Status))
			}
		}
		if strings.Join(got, " ") != c.want || next != w.Cursor() || err != nil {
			t.Errorf("%+v gives %q up to %d: %v", c.filter, got, next, err)
		}
	}
	for until := range w.Cursor() {
		for _, filter := range []treasury.Filter{{Statuses: 0xff, Deposits: true, Transactions: true}, {}} {
			events, next, err := w.Events(0, until, filter, 100)
			if next != until || filter.Deposits && len(events) != int(until) || err != nil {
				t.Errorf("until %d, %+v gives %d events up to %d: %v", until, filter, len(events), next, err)
			}
		}
	}
	if events, next, err := w.Events(99, 200, treasury.Filter{Statuses: 0xff}, 100); events != nil || next != 99 || err != nil {
		t.Errorf("a cursor that is ahead gives %v, %d, %v", events, next, err)
	}
}

// This goes past what the random histories reach: the caches overflow, and ids leave their table.
func TestLongHistoryIsTheSameWithRestarts(t *testing.T) {
	var stores [2]map[string]string
	for run := range stores {
		w, load := treasurytest.New(memstore.New().State, treasurytest.MoneyPotCoins(50_000)), treasurytest.NewLoad(1)
		answer(w, "first", 5000)
		for i := range 700 {
			load.Add(w, 100)
			if w.Step(); run == 1 && i%37 == 0 {
				if check(w.Flush(nil)); i%3 == 0 {
					w.Reopen()
				}
			}
		}
		if a := answer(w, "first", 5000); !a.Retry || a.Status != request.Confirmed {
			t.Fatalf("%+v", a)
		}
		check(w.Flush(nil))
		stores[run] = dump(t, w.KV)
	}
	if !reflect.DeepEqual(stores[0], stores[1]) {
		t.Error("the stores differ")
	}
}

func TestBytesKeptForEachRequest(t *testing.T) {
	const requests = 20_000
	for _, idSize := range []int{36, request.MaxID} {
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(1000, 1e9))
		w.ConfirmAfter = 20
		size := func() (bytes int) {
			check(w.Flush(nil))
			for key, value := range dump(t, w.KV) {
				bytes += len(key) + len(value)
			}
			return bytes
		}
		before := size()
		for i := range requests {
			if w.Withdraw(fmt.Sprintf("%0*d", idSize, i), 1e6); i%peak == 0 {
				w.Step()
			}
		}
		w.Settle(1000)
		each := (size() - before) / requests
		if t.Logf("%d bytes with ids of %d", each, idSize); each > 250 {
			t.Fail()
		}
	}
}

func TestIdleTreasuryIsSmall(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.MoneyPotCoins(100_000))
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	before, open := heap(), make([]*treasury.Treasury, 200)
	for i := range open {
		open[i] = must(treasury.Open(w.KV, w.Group.Committee))
	}
	each := (heap() - before) / uint64(len(open))
	if t.Logf("%d bytes each", each); each > 256<<10 {
		t.Fail()
	}
	runtime.KeepAlive(open)
}

func TestReplayedBatchReadsLittle(t *testing.T) {
	disk := memstore.New()
	w := treasurytest.New(disk.State, treasurytest.Coins(0, 0), func(c *charter.Charter) { c.Policy.MaxAmount = 1000 })
	send := func(n int) []request.Answer {
		for i := range n {
			w.Withdraw(fmt.Sprint(i), 5000)
		}
		return w.Step().Answers[0]
	}
	send(70_000) // the first of them are no longer in memory
	check(w.Flush(nil))
	reads := 0
	disk.Hook = func(string) error { reads++; return nil }
	for i, a := range send(request.MaxBatch) {
		if !a.Retry || a.Number != uint64(i+1) {
			t.Fatalf("item %d: %+v", i, a)
		}
	}
	if reads > request.MaxBatch/50 {
		t.Errorf("%d reads", reads)
	}
}

func TestFound(t *testing.T) {
	coins := func(amount bitcoin.Amount) treasury.Coins {
		return func(each func([]bitcoin.Coin) error) error {
			chunk := make([]bitcoin.Coin, 50_000) // enough to be written before the digest is known
			for i := range chunk {
				chunk[i] = bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{byte(i), byte(i >> 8)}}, Amount: amount}
			}
			return each(chunk)
		}
	}
	c := chartertest.New(5, 7, func(c *charter.Charter) {
		c.Opening = charter.Opening{Position: 9, Digest: must(treasury.Digest(coins(5000)))}
	}).Charter
	kv, clean := memstore.New().State, memstore.New().State
	for _, wrong := range []treasury.Coins{nil, coins(9000)} {
		if treasury.Found(kv, c, wrong, nil) == nil {
			t.Fatal("the wrong coins were imported")
		}
	}
	if _, err := treasury.Open(kv, c.Founding()); !errors.Is(err, treasury.ErrNotFounded) {
		t.Fatal(err)
	}
	check(treasury.Found(kv, c, coins(5000), nil))
	check(treasury.Found(clean, c, coins(5000), nil))
	if s := must(treasury.Open(kv, c.Founding())).Summary(); s.Available != 50_000*5000 || s.Position != 9 || !reflect.DeepEqual(dump(t, kv), dump(t, clean)) {
		t.Errorf("a second try leaves another store: %+v", s)
	}
	if err := treasury.Found(kv, c, coins(5000), nil); !errors.Is(err, treasury.ErrFounded) {
		t.Errorf("founding again: %v", err)
	}
	if _, err := treasury.Open(kv, chartertest.New(5, 7).Committee); err == nil || !strings.Contains(err.Error(), "charter") {
		t.Errorf("opening with another charter: %v", err)
	}
	for key, head := range dump(t, kv) {
		if key[0] == 0x10 {
			put(kv, key, "\x05"+head[1:])
		}
	}
	if _, err := treasury.Open(kv, c.Founding()); !errors.Is(err, treasury.ErrUpgrade) || !strings.Contains(err.Error(), "format 5") {
		t.Errorf("opening a later format: %v", err)
	}
}

func put(kv store.KV, key, value string) {
	var b store.Batch
	b.Set([]byte(key), []byte(value))
	check(kv.Write(&b))
}

func TestFailedReadEndsTheTreasury(t *testing.T) {
	disk, broken := memstore.New(), errors.New("broken")
	w := treasurytest.New(disk.State, treasurytest.Coins(10, 1e8))
	before := dump(t, w.KV)
	w.Withdraw("a", 5000)
	in := w.Next()
	disk.Hook = func(string) error { return broken }
	_, err := w.Apply(w.Epoch+1, in)
	disk.Hook = nil
	_, again := w.Apply(w.Epoch+2, nil)
	if flush := w.Flush(nil); !errors.Is(err, broken) || !errors.Is(again, broken) || !errors.Is(flush, broken) {
		t.Fatal(err, again, flush)
	}
	if !reflect.DeepEqual(before, dump(t, w.KV)) {
		t.Error("half an epoch was written")
	}
}

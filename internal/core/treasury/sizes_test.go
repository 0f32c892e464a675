package treasury_test

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// A block wakes every treasury that has an unmined payment. None may go through the whole group's.
func TestABlockCostsManyTreasuriesLittle(t *testing.T) {
	const count = 2000
	w := onBitcoin(25, func(*charter.Policy) {})
	for range count / 1000 {
		w.Create(1000, w.Policy())
	}
	for n := range uint32(count) {
		w.DepositTo(n, 1_000_000)
	}
	block := func(tip uint64) {
		must(step(w, func(_ int, p *treasury.Payload) bool {
			p.Blocks = &treasury.Blocks{Tip: tip, Searched: true}
			return true
		}))
	}
	runFor(w, 10)
	block(100)
	w.ConfirmAfter = 1000

	for n := range uint32(count) {
		if w.Send(request.Withdrawal{Treasury: n, ID: "a", Script: treasurytest.Payee, Amount: 900_000}); n%1000 == 999 {
			w.Step()
		}
	}
	runFor(w, 10)
	require.EqualValues(t, count, w.Overview().InFlight)

	block(101)
	block(102)
	visits := w.CountVisits()
	block(103)
	if *visits > 3*count {
		t.Errorf("a block that changes nothing takes %d visits to %d templates", *visits, count)
	}
}

// A signer is to stay under 1 GiB, of which the collector leaves half for what is in use.
func TestTenThousandTreasuriesWithOneLongPolicyFitInMemory(t *testing.T) {
	const sample = 500
	if all := memoryOfPolicies(t, sample, 1) * 10_000 / sample; all > 512<<20 {
		t.Errorf("10,000 would take %d MiB", all>>20)
	}
}

func TestLongPoliciesThatAllDifferFitInMemory(t *testing.T) {
	if all := memoryOfPolicies(t, 1200, 1200); all > 128<<20 {
		t.Errorf("they take %d MiB", all>>20)
	}
}

// memoryOfPolicies returns what it takes to read treasuries that each deny 1,000 addresses, from so many lists.
func memoryOfPolicies(t *testing.T, treasuries, lists int) int64 {
	inUse := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	denied := func(list, i int) []byte { return bitcoin.P2WSH(fmt.Append(nil, list, i)) }
	w := emptyWorld()
	for list := range lists {
		policy := *w.Policy()
		for i := range 1000 {
			policy.Deny = append(policy.Deny, bitcoin.FormatAddress(bitcoin.Regtest, denied(list, i)))
		}
		w.Create(treasuries/lists, &policy)
	}
	restart(w)
	before := inUse()
	for n := range treasuries {
		list := n / (treasuries / lists)
		items := []request.Withdrawal{{Script: denied(list, 999), Amount: 5000}, {Script: denied(list+1, 999), Amount: 5000}}
		e := must(must(w.Account(uint32(n+1))).Estimate(requester, items, treasury.Earlier{}, w.Time()))
		require.Equal(t, []request.Code{request.CodeAddressDenied, ""}, []request.Code{e[0].Refusal, e[1].Refusal})
	}
	defer runtime.KeepAlive(w)
	return inUse() - before
}

// The read begins again after each recall, and its opening balance rests on more pages than a signer keeps at once.
func TestTheBooksOfALargeBlockCanBeReadFromTheArchive(t *testing.T) {
	const payments = 140_000
	disk := memstore.New().State
	w := treasurytest.New(disk, treasurytest.Coins(2048, 1e8), latestPlan, sharing(500, 0))
	check(errors.Join(w.Flush(nil), treasury.Age(disk, w.Group.Charter, 0, payments+1000)))
	w.Reopen()
	pay := func(prefix string, count int) {
		for n := range count {
			if w.Withdraw(fmt.Sprintf("%s%099x", prefix, n), 10_000); n%1000 == 999 {
				w.Step()
			}
		}
		runFor(w, 10)
	}
	w.ConfirmAfter = 10_000
	pay("a", payments)
	w.Deposit(5000) // its entry confirms them all
	must(step(w, func(_ int, p *treasury.Payload) bool {
		if len(p.Reports) > 0 {
			p.Reports[0].Confirmed = []treasury.Span{{To: w.Summary().Totals.Templates}}
		}
		return true
	}))
	w.ConfirmAfter = 2
	require.True(t, w.Settle(100))
	require.EqualValues(t, payments, w.Summary().Totals.Confirmed)
	period := treasury.Period{Until: w.Cursor()}
	for cursor := uint64(0); cursor < period.Until; {
		events, next, err := w.Events(cursor, period.Until, treasury.Filter{Transactions: true}, 1000)
		if check(err); len(events) > 0 {
			period.After = events[len(events)-1].Cursor - 1
		}
		cursor = next
	}
	read := func() (treasury.Statement, error) { return must(w.Account(0)).Statement(period, 1) }
	want := must(read())
	require.NotEmpty(t, want.Rows)

	pay("b", payments+20_000)
	pages, archive := evictSettled(w, disk)
	recalls := map[string]int{}
	got, err := read()
	for ; err != nil; got, err = read() {
		lacked, ok := errors.AsType[*checkpoint.Absent](err)
		require.True(t, ok, err)
		if recalls[lacked.ID]++; recalls[lacked.ID] == 5 {
			t.Fatal("one row has recalled the same segment 5 times")
		}
		pages.Recalled.Supply(lacked, archive[lacked.ID])
	}
	require.NotEmpty(t, recalls)
	require.Equal(t, want.Rows, got.Rows)
}

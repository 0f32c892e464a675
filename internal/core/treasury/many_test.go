package treasury_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func emptyWorld() *treasurytest.World {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(0, 0))
	w.ConfirmAfter = 10
	return w
}

// worldOf returns a group of n treasuries with one coin each. The edit applies to all but the first.
func worldOf(n int, edit func(*charter.Policy)) *treasurytest.World {
	w := emptyWorld()
	policy := w.Group.Charter.Policy
	if edit != nil {
		edit(&policy)
	}
	w.Create(n-1, &policy)
	for i := range w.Treasuries() {
		w.DepositTo(i, 1_000_000)
	}
	w.Settle(10)
	return w
}

func homeOf(w *treasurytest.World, n uint32) []byte {
	return w.Group.Charter.Deriver().Script(bitcoin.Place{Treasury: n})
}

func listOf(w *treasurytest.World, n uint32, status request.Status) (all []request.Record) {
	for after, more := uint64(0), true; more; {
		page, next, further, err := must(w.Account(n)).List("", status, after, 50)
		check(err)
		all, after, more = append(all, page...), next, further
	}
	return all
}

// askEach sends one id to several treasuries in one batch.
func askEach(w *treasurytest.World, id string, treasuries ...uint32) (codes []request.Code) {
	for _, n := range treasuries {
		w.Send(request.Withdrawal{Treasury: n, ID: id, Script: treasurytest.Payee, Amount: bitcoin.Amount(400_000 + n)})
	}
	for _, a := range w.Step().Answers[0] {
		codes = append(codes, code(a))
	}
	return codes
}

func carry(w *treasurytest.World, change charter.Change) {
	w.Carry(change)
	w.Step()
	w.Step()
}

func wantCodes(t *testing.T, got []request.Code, want ...request.Code) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestEqualIDsInTwoTreasuriesAreDifferentRequests(t *testing.T) {
	w := worldOf(3, nil)
	wantCodes(t, askEach(w, "a", 0, 2, 3, request.All), "", "", request.CodeUnknownTreasury, request.CodeUnknownTreasury)
	w.Settle(50)
	for n, want := range []request.Status{request.Confirmed, request.Unknown, request.Confirmed, request.Unknown} {
		name := request.Qualify(uint32(n), w.Policy().Requesters[0].Name)
		if r := must(w.Lookup(name, "a")); r.Status != want || r.Requester != name || w.Requests() != 2 {
			t.Errorf("treasury %d has %+v, among %d requests", n, r, w.Requests())
		}
	}
}

func TestAPauseStopsOneTreasuryOrAll(t *testing.T) {
	w := worldOf(3, nil)
	carry(w, charter.Change{Action: charter.Pause, Treasury: 1})
	wantCodes(t, askEach(w, "a", 0, 1, 2), "", request.CodePaused, "")
	carry(w, charter.Change{Action: charter.Pause, Treasury: charter.Group})
	wantCodes(t, askEach(w, "b", 0, 1, 2), request.CodePaused, request.CodePaused, request.CodePaused)
	carry(w, charter.Change{Action: charter.Resume, Treasury: charter.Group})
	wantCodes(t, askEach(w, "b", 0, 1, 2), "", request.CodePaused, "")
}

func TestARetiredTreasurySweepsToTheLatestAddress(t *testing.T) {
	w := worldOf(3, nil)
	var swept []string
	askEach(w, "a", 1)
	w.Settle(50)
	w.Planned = func(_ uint64, t *bitcoin.Template) {
		swept = append(swept, bitcoin.FormatAddress(w.Group.Charter.Network, t.Outputs[0].Script))
	}
	carry(w, charter.Change{Action: charter.Retire, Treasury: 1, Successor: elsewhere[0]})
	carry(w, charter.Change{Action: charter.Pause, Treasury: 1})
	w.DepositTo(1, 500_000)
	carry(w, charter.Change{Action: charter.Retire, Treasury: 1, Successor: elsewhere[1]})
	sweep := slices.Collect(w.InFlight())[0]
	before, _ := w.TemplateID(sweep)
	restart(w)
	if after, _ := w.TemplateID(sweep); after != before || len(swept) != 1 {
		t.Errorf("the sweep %v became %v, and %d were planned in the pause", before, after, len(swept)-1)
	}
	if carry(w, charter.Change{Action: charter.Resume, Treasury: 1}); !slices.Equal(swept, elsewhere) {
		t.Errorf("the coins went to %v", swept)
	}
	wantCodes(t, askEach(w, "a", 1), "")
	wantCodes(t, askEach(w, "b", 1, 2), request.CodeClosed, "")
}

func TestChangesThatAGroupOfTreasuriesRefuses(t *testing.T) {
	w := worldOf(2, func(p *charter.Policy) { p.Addresses = charter.MaxAddresses })
	wider, late := *w.Policy(), w.Creation(1, w.Policy())
	wider.Addresses, late.Creates.First = 1, 1
	for want, change := range map[string]charter.Change{
		"as a whole":        {Action: charter.Close},
		"no treasury":       {Action: charter.Pause, Treasury: 2},
		"number 2, not 1":   late,
		"100000001 deposit": w.Creation(1, &wider),
		"addresses in all":  {Action: charter.SetPolicy, Policy: &wider},
		"its own address":   {Action: charter.Retire, Treasury: 1, Successor: bitcoin.FormatAddress(w.Group.Charter.Network, homeOf(w, 1))},
	} {
		before := w.Vote()
		_, err := w.Preview(change)
		if carry(w, change); err == nil || !strings.Contains(err.Error(), want) || w.Vote() != before {
			t.Errorf("%v: got %v, want %q and no effect", change.Action, err, want)
		}
	}
	if h := must(w.Remains().Header(0)); h.Treasuries != w.Treasuries() {
		t.Error("a salvage would leave a treasury out")
	}
}

func TestOfACloseAndACreationOnlyOneTakesEffect(t *testing.T) {
	for lead := range 3 {
		w := emptyWorld()
		w.Carry(charter.Change{Action: charter.Close})
		for range lead {
			w.Step()
		}
		if w.Create(1, w.Policy()); w.Rules().Closed == (w.Treasuries() == 2) {
			t.Errorf("with a lead of %d, closed is %v with %d treasuries", lead, w.Rules().Closed, w.Treasuries())
		}
	}
}

func TestRangesListEachWidening(t *testing.T) {
	w := worldOf(100, func(p *charter.Policy) { p.Addresses = 5 })
	wider := *w.Policy()
	wider.Addresses = 9
	carry(w, charter.Change{Action: charter.SetPolicy, Treasury: 7, Policy: &wider})
	restart(w)
	want := []ledger.Range{{Treasury: 99, Addresses: 5}, {Treasury: 7, Addresses: 9}}
	if got := must(w.Ranges(98)); !slices.Equal(got, want) || len(must(w.Ranges(0))) != 100 || must(w.Ranges(100)) != nil {
		t.Errorf("the last ranges are %v", got)
	}
}

func TestTenThousandTreasuriesArePlannedAtOnceBesideAFlood(t *testing.T) {
	const many = 10_000
	w := worldOf(many, nil)
	for i := range 2 * many {
		w.DepositTo(0, 50_000)
		w.Withdraw(fmt.Sprint(i), 20_000)
	}
	w.Step()
	var all []uint32
	for n := range uint32(many - 1) {
		all = append(all, n+1)
	}
	askEach(w, "a", all...)
	if o, flood := w.Overview(), w.Summary(); flood.Waiting == 0 || o.Waiting != flood.Waiting || o.Totals.Templates-flood.Totals.Templates != many-1 {
		t.Errorf("the group shows %+v, and the flooding treasury %+v", o, flood)
	}
}

// Their volume counts for an hour yet, the fee rate moves, and a liar sets its clock back in every other epoch.
func TestIdleTreasuriesAreNeitherWokenNorLoaded(t *testing.T) {
	w := worldOf(40, func(p *charter.Policy) { p.VolumeLimit, p.VolumeWindow = 900_000, time.Hour })
	askEach(w, "a", 1, 2, 3)
	w.Settle(50)
	restart(w)
	for i := range int64(20) {
		w.FeeRate++
		must(step(w, func(member int, p *treasury.Payload) bool {
			p.Clock += int64(member/6) * (i % 2) * 5000
			return true
		}))
		if w.Woken() > 0 || w.CachedAccounts() > 4 {
			t.Fatalf("%d accounts are woken, and %d loaded", w.Woken(), w.CachedAccounts())
		}
	}
	if s := must(w.Account(2)).Summary(); s.FeeRate != w.FeeRate || s.Spendable == 0 || s.Volume < 400_000 {
		t.Errorf("a sleeping treasury shows %+v", s)
	}
}

func TestTreasuriesSleepWhileTheirRequestsGather(t *testing.T) {
	const wait = 20 // epochs
	w := worldOf(3, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 5, wait*treasurytest.EpochMillis*time.Millisecond })
	asked, woken := map[uint32]uint64{}, 0
	w.Planned = func(_ uint64, tx *bitcoin.Template) {
		if waited := w.Epoch - asked[tx.Treasury]; waited != wait+1 {
			t.Errorf("treasury %d waited for %d epochs", tx.Treasury, waited)
		}
	}
	for n := uint32(1); n < 3; n++ {
		askEach(w, "a", n)
		for asked[n] = w.Epoch; w.Epoch < asked[n]+8; woken += w.Woken() {
			w.Step()
		}
	}
	if !w.Settle(100) || woken > 0 || w.Overview().Totals.Confirmed != 2 {
		t.Errorf("they were woken %d times, and show %+v", woken, w.Overview())
	}
}

func TestAddressesWaitUntilTheFundsCoverDearerInputs(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(100, 1_000_000), func(c *charter.Charter) {
		c.Policy.ShareUpTo, c.Policy.ShareWait = 2, 100*time.Millisecond
	})
	wider := *w.Policy()
	wider.Addresses = 1
	ask(w, "all", w.Summary().Spendable)
	for _, want := range []uint32{0, 1} {
		if carry(w, charter.Change{Action: charter.SetPolicy, Policy: &wider}); w.Policy().Addresses != want || !w.Settle(300) {
			t.Fatalf("it has %d addresses, not %d, and shows %+v", w.Policy().Addresses, want, w.Summary())
		}
	}
	w.Deposit(1_000_000)
	before := w.Summary().Totals.Fees
	ask(w, "next", 500_000)
	w.Settle(300)
	size := w.Group.Charter.Wallet().Of(0, true).VSize(1, []bitcoin.Output{{Script: treasurytest.Payee}, {Script: homeOf(w, 0)}})
	if fee := w.Summary().Totals.Fees - before; fee < w.FeeRate*bitcoin.Amount(size) {
		t.Errorf("%d vbytes pay %d", size, fee)
	}
}

func TestAFloodOfUndecidedBatchesDelaysNoOtherTreasurysRefusal(t *testing.T) {
	w := worldOf(3, nil)
	tooMuch := func(n uint32, id string) request.Withdrawal {
		return request.Withdrawal{Treasury: n, ID: id, Script: treasurytest.Payee, Amount: 9_000_000}
	}
	for range 20 {
		in := w.Next()
		for i := range treasury.MaxBatches {
			batch := &request.Batch{Key: [32]byte(w.Group.Requester[32:]), Items: []request.Withdrawal{tooMuch(1, fmt.Sprint(w.Epoch, "-", i))}}
			in[0].Payload.Batches = append(in[0].Payload.Batches, batch)
		}
		w.Run(in)
	}
	var codes []request.Code
	for range 2 {
		w.Send(tooMuch(2, "a"))
		codes = append(codes, code(w.Step().Answers[0][0]))
		restart(w)
	}
	wantCodes(t, codes, request.CodeUndecided, request.CodeInsufficientFunds)
}

package treasury_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// movement is what the ledger saw a transaction or a deposit do to one treasury.
type movement struct {
	txid        bitcoin.TxID
	at          request.Time
	change, fee bitcoin.Amount
}

const bookedOpening = 3 * 400_000_000

// bookedHistory runs three treasuries at uneven rates. Treasury 1 shares transactions.
func bookedHistory(seed uint64) (w *treasurytest.World, ledger [3][]movement) {
	w = treasurytest.New(memstore.New().State, treasurytest.Coins(3, bookedOpening/3))
	w.ConfirmAfter = 150
	sharing := *w.Policy()
	sharing.ShareUpTo = 7
	w.Create(1, &sharing)
	w.Create(1, w.Policy())
	planned := map[uint64]*bitcoin.Template{}
	w.Planned = func(n uint64, t *bitcoin.Template) { planned[n] = t }
	home := func(n uint32) []byte { return w.Group.Charter.Wallet().Of(n, false).Script() }
	random := rand.New(rand.NewPCG(seed, 1))
	for step := range 2400 {
		now := request.Time(max((w.Epoch+1)*treasurytest.EpochMillis/1000, 1))
		var deposited [3][]movement
		for n := range uint32(3) {
			if step == 0 || step < 2000 && random.IntN(50) == 0 {
				c := w.DepositTo(n, 50_000_000+bitcoin.Amount(step))
				deposited[n] = []movement{{c.TxID, now, c.Amount, 0}}
			}
			for i := range random.IntN([]int{7, 5, 2}[n]) {
				item := request.Withdrawal{Treasury: n, ID: fmt.Sprint(step, "-", i), Script: treasurytest.Payee, Amount: 40_000 + bitcoin.Amount(random.IntN(999))}
				if random.IntN(40) == 0 {
					item.Script = home(n)
				}
				if step > 0 && step < 1900 && (n < 2 || step%97 == 0) {
					w.Send(item)
				}
			}
		}
		for _, s := range w.Step().Confirmed {
			for n := s.From; n < s.To; n++ {
				t := planned[n]
				m := movement{txid: t.ID(), at: now}
				for _, in := range t.Inputs {
					m.change, m.fee = m.change-in.Amount, m.fee+in.Amount
				}
				for _, out := range t.Outputs {
					if m.fee -= out.Amount; out.Pays(home(t.Treasury)) {
						m.change += out.Amount
					}
				}
				ledger[t.Treasury] = append(ledger[t.Treasury], m)
			}
		}
		for n := range ledger {
			ledger[n] = append(ledger[n], deposited[n]...)
		}
		if random.IntN(300) == 0 {
			check(w.Flush(nil))
			w.Reopen()
		}
	}
	return w, ledger
}

// wholeStatement joins the pages, and the rows of each transaction.
func wholeStatement(t *testing.T, a treasury.Account, p treasury.Period, limit int) (opening bitcoin.Amount, moved []movement, last treasury.Statement) {
	t.Helper()
	var balance bitcoin.Amount
	for first := true; first || last.More; first, p.After = false, last.Next {
		var err error
		if last, err = a.Statement(p, limit); first {
			opening, balance = last.Opening, last.Opening
		}
		if err != nil || last.Opening != balance {
			t.Fatalf("%+v opens with %d after %d: %v", p, last.Opening, balance, err)
		}
		for i, r := range last.Rows {
			if i == 0 || last.Rows[i-1].Cursor != r.Cursor {
				moved = append(moved, movement{txid: r.TxID, at: r.ConfirmedAt})
			}
			m := &moved[len(moved)-1]
			if m.change, m.fee, balance = m.change+r.Change, m.fee+r.Fee, balance+r.Change; r.Balance != balance {
				t.Fatalf("%+v follows a balance of %d", r, balance-r.Change)
			}
		}
		if last.Closing != balance {
			t.Fatalf("%+v closes with %d, and its rows give %d", p, last.Closing, balance)
		}
	}
	return opening, moved, last
}

func TestStatementsMatchTheLedger(t *testing.T) {
	w, ledger := bookedHistory(1)
	now := request.TimeOf(w.Time())
	for n, all := range ledger {
		a, _ := w.Account(uint32(n))
		for i, p := range []treasury.Period{{}, {To: 1}, {From: 3, To: 4}, {From: 5, To: 5}, {From: 2, To: now}, {From: 7}, {From: now, To: now + 1}, {From: 99}} {
			var want []movement
			opening := []bitcoin.Amount{bookedOpening, 0, 0}[n]
			for _, m := range all {
				if m.at < p.From {
					opening += m.change
				} else if p.To == 0 || m.at < p.To {
					want = append(want, m)
				}
			}
			p.Until = w.Cursor()
			got, moved, last := wholeStatement(t, a, p, []int{1000, 3, 50}[i%3])
			if got != opening || !slices.Equal(moved, want) || last.Final != (p.To != 0 && p.To <= now) {
				t.Errorf("treasury %d, %+v: opens with %d and has %d movements, final %v; the ledger gives %d and %d", n, p, got, len(moved), last.Final, opening, len(want))
			}
		}
	}
}

func TestEveryTransactionHasAnEventAndRequestsShareItsFee(t *testing.T) {
	w, ledger := bookedHistory(2)
	var told [3][]movement
	unshared := map[bitcoin.TxID]bitcoin.Amount{}
	kinds := map[string]int{}
	for cursor := uint64(0); cursor < w.Cursor(); {
		events, next, err := w.Events(cursor, w.Cursor(), treasury.Filter{Statuses: 1 << request.Confirmed, Deposits: true, Transactions: true}, 500)
		check(err)
		for _, e := range events {
			switch d, tx, r := e.Deposit, e.Transaction, e.Record; {
			case d != nil:
				told[d.Treasury] = append(told[d.Treasury], movement{d.TxID, d.ConfirmedAt, d.Amount, 0})
			case tx != nil:
				told[tx.Treasury] = append(told[tx.Treasury], movement{tx.TxID, tx.ConfirmedAt, -tx.Amount - tx.Fee, tx.Fee})
				if kinds[tx.Kind]++; tx.Requests > 0 {
					unshared[tx.TxID] += tx.Fee
				}
			default:
				unshared[r.TxID] -= r.Fee
				if found, _ := w.Lookup(r.Requester, r.ID); found.Figures != r.Figures || !found.Itemized || r.ReceivedAt == 0 || r.ConfirmedAt < r.ReceivedAt {
					t.Fatalf("the event has %+v, and a look-up %+v", r.Figures, found.Figures)
				}
			}
		}
		cursor = next
	}
	for n := range ledger {
		if !slices.Equal(told[n], ledger[n]) || kinds["fan_out"] == 0 {
			t.Errorf("treasury %d has %d events for %d movements; the kinds are %v", n, len(told[n]), len(ledger[n]), kinds)
		}
	}
	for txid, left := range unshared {
		if left != 0 {
			t.Fatalf("the requests of %v leave %d of its fee", txid, left)
		}
	}
}

func TestListsStartAtATimeOrAtTheNewest(t *testing.T) {
	w, _ := bookedHistory(3)
	for n := range w.Treasuries() {
		a, _ := w.Account(n)
		var want, got []uint64
		for after, more := uint64(0), true; more; {
			var page []request.Record
			page, after, more, _ = a.List("", request.Unknown, after, 1000)
			for _, r := range page {
				if r.ReceivedAt >= 4 {
					want = append(want, r.Number)
				}
			}
		}
		for below, more := uint64(math.MaxUint64), true; more; {
			var page []request.Record
			page, below, more, _ = a.ListNewest("", request.Unknown, must(a.Before(4)), below, 70)
			for _, r := range page {
				got = append(got, r.Number)
			}
		}
		if slices.Reverse(got); len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("treasury %d lists %d requests from the newest, and has %d since then", n, len(got), len(want))
		}
	}
}

func TestAListSinceATimeHasTheRequestsThatMayBeThatLateThoughTheyHaveNoTime(t *testing.T) {
	old := newWorld()
	answer(old, "inherited", 5000)
	w := succeed(t, old, 4, newKey)
	answer(w, "own", 5000)
	w.Settle(5000)
	a := must(w.Account(0))
	since := func(time request.Time) (ids []string) {
		page, _, _, err := a.List("", request.Unknown, must(a.Before(time)), 10)
		check(err)
		for _, r := range page {
			ids = append(ids, r.ID)
		}
		return ids
	}
	resumed, _, err := w.History(0, 0, 1)
	check(err)
	for _, time := range []request.Time{1, resumed[0].Time} {
		if ids := since(time); !slices.Equal(ids, []string{"inherited", "own"}) {
			t.Errorf("since %d, it lists %q", time, ids)
		}
	}
	if ids := since(resumed[0].Time + 1); slices.Contains(ids, "inherited") {
		t.Errorf("since a time after the successor's resume, it lists %q", ids)
	}
}

func TestARequestAfterAnIdleSpellIsDatedByItsVotes(t *testing.T) {
	const day = 24 * 3600
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(3, 1_000_000))
	at := func(in []treasury.Input, clocks ...int64) []treasury.Input {
		for i, clock := range clocks {
			in[i].Payload = new(*in[i].Payload)
			in[i].Payload.Clock = clock * 1000
		}
		return in[:len(clocks)]
	}
	w.Withdraw("late", 100_000)
	w.Run(at(w.Next(), 900*day)) // a liar carries it
	if r, _ := w.Lookup(requester, "late"); r.ReceivedAt != 0 || r.Itemized || w.DatedCursor() == w.Cursor() {
		t.Fatalf("before any vote it is %+v, and its event may be shown", r)
	}
	for range 9 { // the other two may yet show that the liars are right
		w.Run(at(w.Next(), 900*day, 900*day, day, day, day))
	}
	if r, _ := w.Lookup(requester, "late"); r.ReceivedAt != day || w.DatedCursor() != w.Cursor() {
		t.Errorf("it was received at %d", r.ReceivedAt)
	}
}

func TestHistoryHasEachChangeWithItsVoters(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(3, 1_000_000))
	w.Create(1, w.Policy())
	for _, action := range []charter.Action{charter.Pause, charter.Resume} {
		w.Carry(charter.Change{Action: action, Treasury: 1})
		for range 400 {
			w.Step()
		}
	}
	check(w.Flush(nil))
	w.Reopen()
	list, more, err := w.History(1, 0, 10)
	if err != nil || more || len(list) != 2 || list[0].Change.Action != charter.Pause || list[0].Time >= list[1].Time ||
		len(list[0].Voters) != w.Group.Charter.Needs(charter.Pause) || !slices.Equal(list[1].Voters, []int{0, 1, 2, 3, 4}) {
		t.Errorf("treasury 1 has %+v, %v, %v", list, more, err)
	}
	if list, _, _ := w.History(charter.Group, 0, 10); len(list) != 1 || list[0].Change.Action != charter.Create {
		t.Errorf("the group has %+v", list)
	}
	if list, more, _ := w.History(0, 0, 10); len(list) != 0 || more {
		t.Errorf("treasury 0 has %+v", list)
	}
}

func TestSiftingGivesJustOneTreasurysEvents(t *testing.T) {
	w, _ := bookedHistory(4)
	cursors := func(f treasury.Filter) (list []uint64) {
		for after := uint64(0); after < w.Cursor()-3; {
			events, next, err := w.Events(after, w.Cursor()-3, f, 333)
			check(err)
			for _, e := range events {
				if f.Sifted || access.TreasuryOf(&e) == f.Treasury {
					list = append(list, e.Cursor)
				}
			}
			after = next
		}
		return list
	}
	for n := range w.Treasuries() {
		f := treasury.Filter{Statuses: 0xff, Deposits: true, Transactions: true, Treasury: n}
		want := cursors(f)
		if f.Sifted = true; len(want) == 0 || !slices.Equal(cursors(f), want) {
			t.Errorf("treasury %d has %d events, and sifting gives %d", n, len(want), len(cursors(f)))
		}
	}
}

func TestAnEventCostsNoMoreForTheOthersInItsTransaction(t *testing.T) {
	const requests = 500
	allocations := func(shareUpTo int) float64 {
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(50, 100_000_000), func(c *charter.Charter) { c.Policy.ShareUpTo = shareUpTo })
		for i := range requests {
			w.Withdraw(fmt.Sprint(i), 5000)
		}
		if !w.Settle(1000) {
			t.Fatal("it doesn't settle")
		}
		return testing.AllocsPerRun(3, func() {
			if events, _, err := w.Events(0, w.Cursor(), treasury.Filter{Statuses: 1 << request.Confirmed}, requests); len(events) != requests {
				t.Fatalf("%d events: %v", len(events), err)
			}
		})
	}
	if few, many := allocations(10), allocations(requests); many > few+requests {
		t.Errorf("%v allocations in small transactions, and %v in large ones", few, many)
	}
}

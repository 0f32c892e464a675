package treasury_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

var errGone = errors.New("the page has left the disk")

// forgetful fails every read of a settled page, unless it is told to recall.
type forgetful struct {
	store.KV
	recalls bool
}

func (f *forgetful) Get(key []byte) ([]byte, error) {
	settled := treasury.SettledIn(f.KV)
	if !f.recalls && slices.ContainsFunc(settled, func(r store.Range) bool { return r.Holds(string(key)) }) {
		return nil, errGone
	}
	return f.KV.Get(key)
}

func shorten(t *testing.T, w *treasurytest.World) {
	require.NoError(t, w.Flush(nil))
	require.NoError(t, treasury.Age(w.KV, w.Group.Charter, 0, 100))
	w.Reopen()
}

// fill records so many refusals, and restarts after each epoch.
func fill(t *testing.T, w *treasurytest.World, requests uint64) {
	for until := w.Requests() + requests; w.Requests() < until; {
		for i := range 100 {
			w.Withdraw(fmt.Sprintf("fill-%d-%d", w.Requests(), i), 1e15)
		}
		w.Step()
		require.NoError(t, w.Flush(nil))
		w.Reopen()
	}
}

func TestThePlanKnowsOldIDsWithoutTheirRecords(t *testing.T) {
	for _, converted := range []bool{false, true} {
		disk := &forgetful{KV: memstore.New().State}
		var w *treasurytest.World
		if converted {
			w = treasurytest.Founded(disk, treasurytest.Coins(100, 1e6))
			w.Speaks = 4
			for range 20 {
				w.Step()
			}
		} else {
			w = treasurytest.New(disk, treasurytest.Coins(100, 1e6))
		}
		w.ConfirmAfter = 10
		w.Withdraw("paid", 10_000)
		for i := range 64 { // which fill its page of flights
			w.Withdraw(fmt.Sprint("next-", i), 10_000)
		}
		for range 40 {
			w.Step()
		}
		w.Speaks = treasury.Version
		w.Step()
		w.Create(1, &w.Group.Charter.Policy)
		w.DepositTo(1, 1e6)
		require.True(t, w.Settle(1000))
		paid, err := w.Request(1)
		require.NoError(t, err)
		shorten(t, w)
		fill(t, w, 1000)

		_, err = w.Lookup(paid.Requester, "paid")
		require.ErrorIs(t, err, errGone, "a read must fail, and never say that the id is unknown")
		items := []request.Withdrawal{
			{ID: "paid", Script: treasurytest.Payee, Amount: 10_000},
			{ID: "paid", Script: treasurytest.Payee, Amount: 20_000},
			{ID: "paid", Script: treasurytest.Payee, Amount: 10_000, Treasury: 1},
		}
		for _, item := range items {
			w.Send(item)
		}
		before := w.Requests()
		answers := w.Step().Answers[0]
		require.Equal(t, request.Received, answers[2].Status, "another treasury's id is new")
		require.Equal(t, before+1, w.Requests())
		disk.recalls = true
		for i, a := range answers[:2] {
			require.Same(t, treasury.ErrOld, a.Err)
			whole, err := w.AnswerOld(a.Number, &items[i])
			require.NoError(t, err)
			require.Equal(t, request.Answer{Record: paid, Retry: i == 0, Conflict: i == 1}, whole)
		}
	}
}

func TestOpenRequestsOutliveTheHorizon(t *testing.T) {
	underEveryPlan(t, func(t *testing.T, found founder) {
		w := found(&forgetful{KV: memstore.New().State}, treasurytest.Coins(1, 1e8))
		setPolicy(w, func(p *charter.Policy) { p.MaxAmount = 1e8 }) // on Bitcoin, a lack of funds would leave no record
		shorten(t, w)
		const open = 60
		for i := range open {
			w.Withdraw(fmt.Sprint("open-", i), 1_500_000)
		}
		w.Step()
		fill(t, w, 1000)
		require.NotZero(t, w.Overview().Waiting)
		require.NotZero(t, w.Overview().InFlight)
		require.True(t, w.Settle(5000))
		require.NoError(t, w.Flush(nil))
		w.Reopen()
		for number := range uint64(open) {
			r, err := w.Request(number + 1)
			require.NoError(t, err)
			require.Equal(t, request.Confirmed, r.Status)
			require.NotEqual(t, bitcoin.TxID{}, r.TxID)
		}
		_, err := w.Request(open + 1)
		require.ErrorIs(t, err, errGone)
	}, sharedBy(7, 5*time.Second))
}

func TestAnIDThatCollidesWithAnOldOneInTheIndexIsPaid(t *testing.T) {
	w := treasurytest.New(&forgetful{KV: memstore.New().State}, treasurytest.Coins(5, 1e6))
	shorten(t, w)
	w.RecordCollision("victim")
	fill(t, w, 1000)
	w.Withdraw("victim", 10_000)
	a := w.Step().Answers[0][0]
	require.Nil(t, a.Err)
	require.Equal(t, request.Received, a.Status)
}

// recalling fails the first read of each settled page.
type recalling struct {
	forgetful
	asked map[string]bool
}

func (r *recalling) Get(key []byte) ([]byte, error) {
	r.recalls = r.asked[string(key)]
	page, err := r.forgetful.Get(key)
	r.asked[string(key)] = r.recalls || err != nil
	return page, err
}

// A signer doesn't look a confirmed record up again after a recall, so half of one would be its answer.
func TestALookUpThatLacksAnOldFeeGivesNoRecord(t *testing.T) {
	w := treasurytest.New(&recalling{forgetful{KV: memstore.New().State}, map[string]bool{}}, treasurytest.Coins(400, 1e6))
	for i := range 400 {
		w.Withdraw(fmt.Sprint("paid-", i), 10_000)
	}
	requester := w.Step().Answers[0][0].Requester
	require.True(t, w.Settle(1000))
	shorten(t, w)
	fill(t, w, 100)

	failures := 0
	r, err := w.Lookup(requester, "paid-0")
	for ; errors.Is(err, errGone); r, err = w.Lookup(requester, "paid-0") {
		require.Zero(t, r)
		failures++
	}
	require.NoError(t, err)
	require.Equal(t, 2, failures, "the record and its fee are recalled in turn")
	require.NotZero(t, r.Fee)
}

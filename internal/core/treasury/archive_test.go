package treasury_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

func TestTheBooksReadTheSameOnceTheyHaveLeftTheDisk(t *testing.T) {
	disk := memstore.New().State
	w, load := treasurytest.New(disk, treasurytest.MoneyPotCoins(20_000)), treasurytest.NewLoad(1)
	w.ConfirmAfter = 10
	check(errors.Join(w.Flush(nil), treasury.Age(disk, w.Group.Charter, 0, 2000))) // more than are in flight
	w.Reopen()
	play := func(epochs int) {
		for range epochs {
			load.Add(w, 100)
			w.Step()
		}
	}
	read := func() ([]any, error) {
		a := must(w.Account(0))
		events, _, eventsErr := w.Events(0, 20_000, treasury.Filter{Statuses: 1 << request.Confirmed, Deposits: true, Transactions: true}, 1000)
		list, _, _, listErr := a.List("", request.Unknown, 0, 100)
		deposits, _, depositsErr := a.Deposits(0, 100)
		statement, err := a.Statement(treasury.Period{Until: 20_000}, 5000)
		return []any{events, list, deposits, statement}, errors.Join(eventsErr, listErr, depositsErr, err)
	}
	play(180)
	want := must(read())

	pages, archive := evictSettled(w, disk)
	play(20)

	kinds := map[string]bool{}
	got, err := read()
	for ; err != nil; got, err = read() {
		lacked, ok := errors.AsType[*checkpoint.Absent](err)
		require.True(t, ok, err)
		pages.Recalled.Add(lacked.Segment, archive[lacked.ID])
		kinds[lacked.ID[:3]] = true
	}
	require.Equal(t, want, got)
	require.Len(t, kinds, len(w.Settled()), "records, events, deposits and fees were all recalled")
}

// evictSettled reopens the world without its settled segments, and returns those by id.
func evictSettled(w *treasurytest.World, disk store.KV) (*checkpoint.Store, map[string][]byte) {
	var batch store.Batch
	checkpoint.Settled(w.Settled()).Declare(&batch)
	check(errors.Join(w.Flush(&batch), checkpoint.Index(disk)))
	pages, archive := must(checkpoint.Open(disk)), map[string][]byte{}
	for _, id := range must(pages.Settled().Present(disk)) {
		archive[id] = must(checkpoint.AppendSegment(nil, disk, id))
		check(checkpoint.Evict(disk, []checkpoint.Segment{must(checkpoint.Listed(disk, id))}))
	}
	w.KV = pages
	w.Reopen()
	return pages, archive
}

func TestAQuietTreasurysReadsNameManyAbsentSegmentsAtOnce(t *testing.T) {
	const rows = 12
	disk := memstore.New().State
	w := treasurytest.New(disk, treasurytest.Coins(10_000, 10_000_000))
	w.ConfirmAfter = 10
	check(errors.Join(w.Flush(nil), treasury.Age(disk, w.Group.Charter, 0, 100)))
	w.Reopen()
	w.Create(1, w.Policy())
	for range 2 * rows {
		w.DepositTo(1, 1_000_000)
		w.Step()
	}
	for must(w.Account(1)).Summary().Balance == 0 {
		w.Step()
	}
	for i := range rows + 5 {
		if i < rows {
			w.Send(request.Withdrawal{Treasury: 1, ID: fmt.Sprint(i), Script: treasurytest.Payee, Amount: 50_000})
		}
		for n := range 4200 { // more than a segment of them
			if w.Withdraw(fmt.Sprint(i, "-", n), 50_000); n%700 == 699 {
				w.Step()
			}
		}
	}
	reads := map[string]func(a treasury.Account) (any, error){
		"list": func(a treasury.Account) (any, error) {
			page, _, _, err := a.List("", request.Unknown, 0, 100)
			return page, err
		},
		"newest": func(a treasury.Account) (any, error) {
			page, _, _, err := a.ListNewest("", request.Unknown, 0, math.MaxUint64, 100)
			return page, err
		},
		"statement": func(a treasury.Account) (any, error) {
			s, err := a.Statement(treasury.Period{Until: w.Cursor()}, 100)
			return slices.DeleteFunc(s.Rows, func(r treasury.Row) bool { return r.Request == nil }), err
		},
		"events": func(treasury.Account) (any, error) {
			var all []treasury.Event
			for cursor := uint64(0); cursor < w.Cursor(); {
				events, next, err := w.Events(cursor, w.Cursor(), treasury.Filter{Statuses: 1 << request.Confirmed, Sifted: true, Treasury: 1}, 100)
				if err != nil {
					return nil, err
				}
				all, cursor = append(all, events...), next
			}
			return all, nil
		},
	}
	want := map[string]any{}
	for name, read := range reads {
		want[name] = must(read(must(w.Account(1))))
		require.Len(t, want[name], rows, name)
	}
	pages, archive := evictSettled(w, disk)
	var supply func(err error)
	supply = func(err error) {
		if joined, ok := err.(interface{ Unwrap() []error }); ok {
			for _, err := range joined.Unwrap() {
				supply(err)
			}
			return
		}
		lacked, ok := errors.AsType[*checkpoint.Absent](err)
		require.True(t, ok, err)
		pages.Recalled.Supply(lacked, archive[lacked.ID])
	}
	for name, read := range reads {
		*pages.Recalled = checkpoint.Recalled{}
		w.Reopen()
		waits := 0
		got, err := read(must(w.Account(1)))
		for ; err != nil; got, err = read(must(w.Account(1))) {
			supply(err)
			waits++
		}
		require.Equal(t, want[name], got, name)
		assert.Contains(t, []int{1, 2, 3}, waits, "%s: at most one wait each for events, records and fees", name)
	}
}

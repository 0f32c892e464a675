package treasury_test

import (
	"errors"
	"testing"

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

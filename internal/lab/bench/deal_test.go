package bench

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"quorate/internal/lab/bench/workload"
)

func generated(t testing.TB, duration time.Duration, rates ...float64) *run {
	w, err := workload.Generate(workload.Spec{Rates: rates, Duration: duration, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	r := &run{Options: Options{Workload: w}}
	if r.record, err = newRecord(t.TempDir()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.record.close)
	return r
}

func TestDealerGivesEachPlayerItsRowsInOrder(t *testing.T) {
	r, d := generated(t, time.Second, 80_000, 10, 0, 9000), newDealer(4)
	var all sync.WaitGroup
	all.Go(func() {
		if err := d.deal(t.Context(), r); err != nil {
			t.Error(err)
		}
	})
	<-d.ahead
	got := make([][]*flight, len(d.hands))
	for i, hands := range d.hands {
		all.Go(func() {
			for hand := range hands {
				got[i] = append(got[i], hand...)
			}
		})
	}
	all.Wait()
	var number uint64
	for row, err := range r.Workload.Withdrawals {
		if err != nil {
			t.Fatal(err)
		}
		f := got[row.Treasury][0]
		if f.row != row || f.slot.page.first+uint64(f.slot.index) != number {
			t.Fatalf("row %d is %+v, and its player has %+v", number, row, f)
		}
		got[row.Treasury], number = got[row.Treasury][1:], number+1
	}
	if number != r.record.rows {
		t.Errorf("%d rows were dealt, of %d", r.record.rows, number)
	}
}

func TestDealerStaysOnlyABitAhead(t *testing.T) {
	r, d := generated(t, time.Hour, 1000, 1000), newDealer(2)
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		<-d.ahead
		stop()
	}()
	if err := d.deal(ctx, r); !errors.Is(err, context.Canceled) || r.record.rows != (handsAhead+1)*dealRows {
		t.Errorf("with no players it dealt %d rows, and ended with %v", r.record.rows, err)
	}
}

package treasury

import (
	"slices"
	"testing"

	"quorate/internal/core/treasury/paged"
)

func TestATrialThatTurnsPagesLeavesTheEventsAsTheyWere(t *testing.T) {
	s := paged.New(nil)
	box := paged.NewBox[eventLog](s)
	box.Get().store = s
	fill := func(treasury uint32, events int) {
		for l := box.Get(); events > 0; events-- {
			l.last.deposits = append(l.last.deposits, Deposit{Treasury: treasury})
			l.add(deposit, uint64(len(l.last.deposits)-1), 1)
		}
	}
	const before = 3*eventsInPage + 10
	for i := range uint32(before) {
		fill(i, 1)
	}
	s.Try(func() { fill(0, 3*eventsInPage) })
	for _, number := range []uint64{3, 2, 1, 0} { // the last, the cached, and two that are stored
		var want []Deposit
		for i := number * eventsInPage; i < min((number+1)*eventsInPage, before); i++ {
			want = append(want, Deposit{Treasury: uint32(i)})
		}
		if !slices.Equal(box.Get().page(number).deposits, want) {
			t.Errorf("page %d has other deposits", number)
		}
	}
}

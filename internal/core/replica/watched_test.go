package replica

import (
	"testing"

	"quorate/internal/core/treasury"
	"quorate/internal/lab/knownbug"
)

func TestReadsOfManyBalancesLeaveAnothersFigures(t *testing.T) {
	knownbug.Expect(t, "its figures are gone")
	bs := founded(t, seven).running.balances
	bs.watched = []*watched{{treasury: 1, until: start.Add(watchFor), past: []treasury.Summary{{Epoch: 7}}}}
	for n := range uint32(1000) {
		bs.watch(start, 2+n)
	}
	if _, err := bs.at(1, 7); err != nil {
		t.Errorf("its figures are gone: %v", err)
	}
}

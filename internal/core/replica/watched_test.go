package replica

import (
	"testing"

	"quorate/internal/core/treasury"
	"quorate/internal/lab/knownbug"
)

// crowdBalances reads 1,000 treasuries' balances, and fails if that ends another key's watch on treasury 1.
func crowdBalances(t *testing.T, keyOf func(treasury uint32) byte) {
	bs := founded(t, seven).running.balances
	bs.watched = []*watched{{treasury: 1, until: start.Add(watchFor), past: []treasury.Summary{{Epoch: 7}}}}
	for n := range uint32(1000) {
		bs.watch(start, [32]byte{1, keyOf(n)}, 1+n)
	}
	if _, err := bs.at(1, 7); err != nil {
		t.Errorf("its figures are gone: %v", err)
	}
}

func TestReadsOfManyBalancesLeaveAnothersFigures(t *testing.T) {
	for _, keys := range []uint32{1, 3, maxWatched - 1} {
		crowdBalances(t, func(n uint32) byte { return byte(n % keys) })
	}
}

func TestReadsByManyKeysLeaveAnothersFigures(t *testing.T) {
	knownbug.Expect(t, "its figures are gone")
	crowdBalances(t, func(n uint32) byte { return byte(n) })
}

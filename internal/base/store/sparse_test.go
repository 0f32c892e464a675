package store

import (
	"maps"
	"slices"
	"testing"
)

func TestASparseVolumeIsFreedOnceItHasSettledOrTheStoreIsTooLarge(t *testing.T) {
	sizes := map[uint64]uint64{1: 1000, 2: 1000, 3: 1000, 4: 1000, 5: 1000}
	var c chooser
	for survey, step := range []struct {
		used map[uint64]uint64
		want []uint64
	}{
		{map[uint64]uint64{1: 450, 2: 300, 3: 300, 4: 1000, 5: 1000}, nil},
		{map[uint64]uint64{1: 450, 2: 295, 3: 0, 4: 1000, 5: 1000}, []uint64{2, 3}},
		{map[uint64]uint64{1: 300, 2: 1000, 3: 1000, 4: 1000, 5: 1000}, nil},
		{map[uint64]uint64{1: 250, 2: 450, 3: 300, 4: 500, 5: 500}, []uint64{1, 3}},
	} {
		if got := slices.Sorted(maps.Keys(c.choose(usage{sizes, step.used}))); !slices.Equal(got, step.want) {
			t.Errorf("survey %d frees %v, not %v", survey, got, step.want)
		}
	}
}

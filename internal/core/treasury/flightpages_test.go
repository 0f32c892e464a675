package treasury

import (
	"slices"
	"testing"

	"quorate/internal/core/treasury/paged"
)

func TestATrialRemovesAPageOnlyFromItsOwnList(t *testing.T) {
	s, whole := paged.New(nil), []int{0, 1, 2, 3}
	for i := range whole {
		list, want := slices.Clone(whole), slices.Concat(whole[:i], whole[i+1:])
		var tried []int
		s.Try(func() { tried = without(s, list, i) })
		if !slices.Equal(tried, want) || !slices.Equal(list, whole) {
			t.Errorf("a trial without %d has %v, and leaves %v", i, tried, list)
		}
		if got := without(s, list, i); !slices.Equal(got, want) {
			t.Errorf("without %d, got %v", i, got)
		}
	}
}

package sim

import (
	"fmt"
	"testing"

	"quorate/internal/lab/knownbug"
)

// A change of the code may change what a seed plays. If one passes for no known reason, sweep for another of its kind.
func TestHistoriesThatStillFail(t *testing.T) {
	for seed, reason := range map[uint64]string{
		5100697: `still misses \[signatures\]`,
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, reason)
			if err := Run(seed, nil).Err; err != nil {
				t.Fatal(err)
			}
		})
	}
}

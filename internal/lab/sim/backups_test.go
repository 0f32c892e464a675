package sim

import "testing"

func TestARestoredGroupTakesNothingNewAndHarmsNoNewerDisk(t *testing.T) {
	t.Parallel()
	for seed := uint64(firstRestored); seed < firstRestored+40; seed++ {
		if err := Run(seed, nil).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

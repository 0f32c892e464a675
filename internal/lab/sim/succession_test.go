package sim

import "testing"

func TestGroupsCloseHandOverAndSweepInAStorm(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	const many = firstManyClosing - firstClosing
	for _, offset := range []uint64{0, 1, 2, 3, 4, 5, many, many + 1, many + 5} {
		result := Run(firstClosing+offset, nil)
		if result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
		}
		for path, n := range result.Reached {
			reached[path] += n
		}
	}
	for _, path := range []string{"succession: handover in a storm", "succession: coins swept", "status: left open, closed", "notary: confirmation signed"} {
		if reached[path] == 0 {
			t.Errorf("no run reached %q", path)
		}
	}
}

package sim

import "testing"

func wantSeedPasses(t *testing.T, seed uint64) {
	t.Helper()
	if err := Run(seed, nil).Err; err != nil {
		t.Fatal(err)
	}
}

// A vote to cancel is under way at the move, and voids the signers' first votes to pause.
func TestAMovedGroupIsPausedBeforeItIsReadyThoughAChangeWasUnderWay(t *testing.T) {
	wantSeedPasses(t, firstBacked+4_970_105)
}

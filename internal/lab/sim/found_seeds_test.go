package sim

import (
	"testing"

	"quorate/internal/lab/knownbug"
)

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

// The books wait 64 epochs for the dead signer's clock, and rounds take 140 ms.
func TestWrongClocksAndADeathHoldUpNoReadOnSlowLinks(t *testing.T) {
	knownbug.Expect(t, "those that answer: 0")
	wantSeedPasses(t, 1_970_016)
}

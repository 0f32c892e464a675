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

// Its word is vetoed, it gets level, and the era ends while others are still on copies. Its next word is an original's.
func TestASignerWhoseBackupHadLapsedMayVouchOnceItIsLevel(t *testing.T) {
	wantSeedPasses(t, 750_080_370_009)
}

// A signer certifies a change of seats, fails to convert its disk, and follows its host's chain on an old one.
func TestAnErasFirstStateIsCheckedAtTheSignerThatCertifiedIt(t *testing.T) {
	wantSeedPasses(t, 84_931_003)
}

// Damage has left a block of the last rounds to the two signers that would otherwise stay down.
func TestTheQuorumAfterTheFaultsCanGetItsLostBlocks(t *testing.T) {
	wantSeedPasses(t, 930_026_106)
}

// A request is held because its address is in a closing wallet, and the group then closes.
func TestTheCheckLetsACloseCancelWhatAClosingWalletHolds(t *testing.T) {
	wantSeedPasses(t, firstManyClosing+firstRekeying+991_011)
}

// Two liars tie the clocks until the run's last half minute.
func TestHealthStopsNamingFalseClocksAfterAMinute(t *testing.T) {
	wantSeedPasses(t, firstAgedBacked+61_362_011)
}

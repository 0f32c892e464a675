package main

import (
	"fmt"

	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession/salvage"
)

// A vote leaves no trace on the ledger. Where no original data folder shows a group's last ones, the operators must say
// what they were: a salvage never takes the lack of a record for the lack of a vote.

const lastWalletFlag, closedWalletsFlag, screenedFlag = "last-wallet", "closed-wallets", "screened"

const adviceOnEras = "put the latest charter.eras beside the charter, from any operator, requester or backup"

// checkCounts fails if the group may have had a wallet or a treasury that the salvage lacks. A wallet's coins would stay behind,
// and its payments pass for unmade. A treasury with no coin may have refused an id, which a successor would pay.
// The simulated ledger tells of both, and Bitcoin of neither.
func (f *stoppedSigner) checkCounts(fromOriginals bool) error {
	members := f.seat.Committee()
	known := members.Wallet().Number()
	switch {
	case f.lastWallet > known:
		return fmt.Errorf("--%s is %d, and the chain of eras ends at wallet %d; %s", lastWalletFlag, f.lastWallet, known, adviceOnEras)
	case f.lastWallet >= 0 && f.lastWallet < known:
		return usageError("--%s is %d, but the chain of eras proves that the group began wallet %d", lastWalletFlag, f.lastWallet, known)
	case f.closedWallets > members.Open():
		return fmt.Errorf("--%s is %d, and the chain of eras has closed only %d; %s", closedWalletsFlag, f.closedWallets, members.Open(), adviceOnEras)
	case f.closedWallets >= 0 && f.closedWallets < members.Open():
		return usageError("--%s is %d, but the chain of eras proves that the group closed %d", closedWalletsFlag, f.closedWallets, members.Open())
	case fromOriginals:
		return nil
	case f.closedWallets < 0 && members.Open() < known: // or a late payment that was repaid would be listed to credit
		return usageError("without original data folders, nothing proves that wallet %d was still open; "+
			"ask every operator how many wallets 'quorate wallet close' has closed, and give that number as --%s", members.Open(), closedWalletsFlag)
	case !members.Charter.OnBitcoin():
		return nil
	}
	for _, key := range f.secrets.Older {
		if _, seated := members.SeatOf(key.Public()); !seated {
			return fmt.Errorf("the wallet key %v is in no wallet of the chain of eras, so the group may have begun a later one; %s. "+
				"Only if the vote for that wallet never passed, move that key's file to another folder", key.Public(), adviceOnEras)
		}
	}
	if f.treasuries == 0 {
		return usageError("without original data folders, nothing on Bitcoin proves how many treasuries the group had; " +
			"ask every operator whether 'quorate treasury create' was ever run, and give --treasuries")
	}
	if f.lastWallet < 0 {
		return usageError("without original data folders, nothing on Bitcoin proves that wallet %d was the group's last; "+
			"ask every operator how often 'quorate members propose --wallet' took effect, and give that number as --%s", known, lastWalletFlag)
	}
	return nil
}

// settleScreening completes what the folder and the charters show with the operator's word. A salvage in doubt needs that,
// or it could list frozen deposits as ones to credit, and let the successor spend them.
func (f *stoppedSigner) settleScreening(s *salvage.Screening, kind charter.Salvage) error {
	switch inDoubt := kind == charter.InDoubt || f.withoutData; {
	case f.screened == "yes" && (inDoubt || !s.Any()):
		s.ScreenAll()
	case f.screened == "" && inDoubt && !s.Any():
		return usageError("no data folder here is sure to show every vote for screen_deposits; "+
			"ask every operator whether any treasury had that setting at the end, and give --%s yes or --%[1]s no", screenedFlag)
	}
	return nil
}

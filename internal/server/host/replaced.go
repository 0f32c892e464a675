package host

import (
	"context"
	"errors"
	"fmt"

	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/config"
)

// Deposit addresses follow from the charter, so a group that is founded anew on the same keys sees none of the earlier
// one's. The simulated ledger knows which those are, and refuses such a founding while they have a coin. On Bitcoin only the
// earlier group's data folders know. A quorum ordered each vote for more, so any quorum's original folders include one that has it.

// howToGiveUp is for operators who can't show that nothing is left behind, or who would leave a stranger's dust.
const howToGiveUp = "To give up whatever those addresses hold, delete the " + heldBy + " files beside the key and in the data folder, and leave out --other-group-ended"

// checkNothingStranded fails unless the charter that a founding replaces is shown to have no coins that only it could spend.
func checkNothingStranded(ctx context.Context, node ledger.Node, c *config.Config, seat config.Seat) error {
	if !seat.Charter.OnBitcoin() || seat.Charter.Deriver() == nil {
		return nil
	}
	old, err := replacedSeat(ctx, node, seat)
	if err != nil {
		return err
	}
	watched, err := watchedBy(*c, old)
	if err != nil { // not wrapped, or it would pass for an error of the new folder
		return fmt.Errorf("--earlier-data doesn't show which deposit addresses the earlier group had: %v. "+
			"If a quorum of the others can run init, just start this signer on an empty folder. %s", err, howToGiveUp)
	}
	left, err := chain.AtDepositAddresses(ctx, old.Charter, old.Bitcoin, watched)
	if err != nil || left == 0 {
		return err
	}
	return fmt.Errorf("the charter %x has coins of %d satoshis at its deposit addresses, or on their way there, which no group with another charter would see. "+
		"Replace that group by one with new keys. %s", old.Charter.Fingerprint(), left, howToGiveUp)
}

// replacedSeat returns the seat as it was under the earlier charter.
func replacedSeat(ctx context.Context, node ledger.Node, seat config.Seat) (config.Seat, error) {
	if seat.EarlierCharter == "" || seat.EarlierData == "" {
		return seat, errors.New("the earlier group's deposit addresses must be searched for coins. Give its charter with --earlier-charter, " +
			"and its data folder with --earlier-data. If only a wallet has used these keys, and no group, leave out --other-group-ended")
	}
	c := seat.Charter
	given, err := charter.Load(seat.EarlierCharter)
	if err != nil {
		return seat, err
	} else if !given.OnBitcoin() || given.Network != c.Network || given.Address() != c.Address() || given.Fingerprint() == c.Fingerprint() {
		return seat, fmt.Errorf("%s is not an earlier charter of %s on this network", seat.EarlierCharter, c.Address())
	} else if start := given.Chain; c.Chain.StartHeight > start.StartHeight {
		return seat, fmt.Errorf("this charter starts at a later block than the earlier one, so it would miss that group's coins and payments; "+
			"make it with --start-block %d:%x", start.StartHeight, start.StartHash)
	}
	holder, err := holderOf(ctx, node, c)
	if err == nil && holder != c.Fingerprint() && holder != given.Fingerprint() {
		err = fmt.Errorf("this key was last used with the charter %x, and %s is another", holder, seat.EarlierCharter)
	}
	listed := *seat.Treasury
	listed.Charter, seat.Treasury = given, &listed
	return seat, err
}

// watchedBy returns the addresses that a replaced seat's group has watched.
func watchedBy(c config.Config, old config.Seat) (watched ledger.Extent, _ error) {
	c.Data = old.EarlierData
	folder, err := Folder(&c, old)
	if err != nil {
		return nil, err
	}
	secrets, err := c.Unlock(old, c.Lock())
	if err != nil {
		return nil, err
	}
	err = ReadRemains(&c, old, secrets, folder, func(disk treasury.Remains) error {
		if !disk.Original {
			return fmt.Errorf("%s may have missed a vote, since it was copied, restored, emptied or damaged, or is of release 0.4.0 or earlier", folder)
		}
		watched.Cover(disk.KnownTreasuries()-1, 0)
		ranges, err := disk.Ranges()
		for _, r := range ranges {
			watched.Cover(r.Treasury, r.Addresses)
		}
		return err
	})
	return watched, err
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/core/ledger"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/fleet"
	"quorate/internal/ops/succession"
)

// Any group can retire a treasury to another's address, and only its own operators can read where it sweeps to. So a voter
// reads each other group of its directory, or names it as one in which it has no seat. None is passed over in silence.

const noSeatFlag = "no-seat"

// withNoSeatFlag is for a command that may vote for a closing.
func withNoSeatFlag(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringSlice(noSeatFlag, nil, "the `names` of other groups in which you have no seat, and whose operators say that they sweep nothing to the wallets that would close")
	return cmd
}

// checkNeighbours fails unless each of those is known to send nothing to the wallets below a number.
func (v *vote) checkNeighbours(ctx context.Context, listed *directory.Directory, known knownGroups, below int, watched ledger.Extent) error {
	plan, err := fleet.Open(v.dir)
	if errors.Is(err, fs.ErrNotExist) {
		plan = new(fleet.Plan)
	} else if err != nil {
		return err
	}
	vouched, _ := v.cmd.Flags().GetStringSlice(noSeatFlag)
	own, forebears := v.Charter(), known.before(v.Charter())
	var unread []string
	for _, t := range listed.Treasuries {
		address := t.Charter.Address()
		isForebear := slices.ContainsFunc(forebears, func(g succession.EarlierGroup) bool { return g.Address == address })
		if address == own.Address() || t.Charter.Network != own.Network || isForebear || known.hasEnded(address) {
			continue
		}
		theirs, err := v.readNeighbour(ctx, plan, listed, t)
		switch {
		case errors.Is(err, errNoKey):
			unread = append(unread, t.Name)
			continue
		case err != nil:
			return classify(fmt.Errorf("nothing was approved: the group %s may sweep deposits to the wallets that would close, and its sweeps could not be read: %w\n%s",
				t.Name, err, adviceOnSilence(address)))
		}
		if err := v.checkNoneBelow(ctx, theirs, watched, below, "in the group "+t.Name+", the retired treasury", "retire it to a present address first"); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(unread, func(name string) bool { return !slices.Contains(vouched, name) }) {
		return fmt.Errorf("nothing was approved: other groups of the directory may sweep deposits to the wallets that would close, and no key of yours was found to read them with.\n"+
			"In a fleet, name the folder that has fleet.toml and your hosts' keys with --dir. Otherwise have their operators look at the successors in 'quorate treasury list --json'. "+
			"Only if no treasury there is retired to those wallets, give --%s %s", noSeatFlag, strings.Join(unread, ","))
	}
	return nil
}

var errNoKey = errors.New("the voter has no key for that group")

// readNeighbour reads each group once, though a command votes in many.
func (v *vote) readNeighbour(ctx context.Context, plan *fleet.Plan, listed *directory.Directory, t *directory.Treasury) (sweeps, error) {
	address := t.Charter.Address()
	if theirs, read := v.neighbours[address]; read {
		return theirs, nil
	}
	key, err := v.keyIn(ctx, plan, listed, t)
	if err != nil {
		return sweeps{}, err
	}
	folder := groupFolder{flags: v.treasuryFlags, key: key}
	folder.flags.treasury = address
	theirs, err := v.readSweepsIn(ctx, folder)
	if err != nil {
		return sweeps{}, err
	}
	if v.neighbours == nil {
		v.neighbours = map[string]sweeps{}
	}
	v.neighbours[address] = theirs
	return theirs, nil
}

// keyIn returns the voter's key file for another group, or errNoKey. In a fleet that is its operator's, whatever the identity.
func (v *vote) keyIn(ctx context.Context, plan *fleet.Plan, listed *directory.Directory, other *directory.Treasury) (string, error) {
	if _, seated := other.Committee().Member(v.PublicKey()); seated {
		return v.key, nil
	}
	member, seated := v.Committee().Member(v.PublicKey())
	i := slices.IndexFunc(plan.Treasuries, func(t fleet.Treasury) bool { return t.Name == other.Name })
	if !seated || i < 0 {
		return "", errNoKey
	}
	t, operator := &plan.Treasuries[i], v.Committee().Card(member).Name
	if plan.SeatOf(t, operator) < 0 && t.Joining == nil {
		return "", errNoKey
	}
	if err := t.Refresh(ctx, listed); err != nil {
		return "", err
	}
	if seat := plan.SeatOf(t, operator); seat >= 0 {
		return t.KeyFile(v.dir, seat), nil
	}
	return "", errNoKey
}

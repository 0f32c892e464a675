package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"quorate/internal/core/ledger"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/fleet"
	"quorate/internal/ops/succession"
)

// Any group can retire a treasury to another's address. Only its own operators can read where it sweeps to, so a voter reads
// each other group of its directory in which it has a seat: under the same identity, or as the same operator of a fleet.

// checkNeighbours fails unless each of those is known to send nothing to the wallets below a number.
func (v *vote) checkNeighbours(ctx context.Context, below int, watched ledger.Extent) error {
	listed, _, err := v.loadDirectory()
	if err != nil {
		return err
	}
	known, err := v.knownGroups(v.cmd)
	if err != nil {
		return err
	}
	plan, err := fleet.Open(v.fleetDir())
	if errors.Is(err, fs.ErrNotExist) {
		plan = new(fleet.Plan)
	} else if err != nil {
		return err
	}
	own, forebears := v.Charter(), known.before(v.Charter())
	for _, t := range listed.Treasuries {
		address := t.Charter.Address()
		isForebear := slices.ContainsFunc(forebears, func(g succession.EarlierGroup) bool { return g.Address == address })
		if address == own.Address() || t.Charter.Network != own.Network || isForebear || known.hasEnded(address) {
			continue
		}
		theirs, err := v.readNeighbour(ctx, plan, listed, t)
		if err != nil {
			return classify(fmt.Errorf("nothing was approved: the group %s may sweep deposits to the wallets that would close, and its sweeps could not be read: %w\n%s",
				t.Name, err, adviceOnSilence(address)))
		}
		if err := v.checkNoneBelow(ctx, theirs, watched, below, "in the group "+t.Name+", the retired treasury", "retire it to a present address first"); err != nil {
			return err
		}
	}
	return nil
}

// fleetDir is where a fleet's plan would be: in the folder, or else beside the directory.
func (v *vote) fleetDir() string {
	if v.directory != "" && !exists(fleet.PlanFile(v.dir)) {
		return filepath.Dir(v.directory)
	}
	return v.dir
}

// readNeighbour returns no sweeps of a group in which the voter has no seat. A command that votes in many groups reads each once.
func (v *vote) readNeighbour(ctx context.Context, plan *fleet.Plan, listed *directory.Directory, t *directory.Treasury) (sweeps, error) {
	address := t.Charter.Address()
	if theirs, read := v.neighbours[address]; read {
		return theirs, nil
	}
	key, err := v.keyIn(ctx, plan, listed, t)
	if key == "" {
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

// keyIn returns the voter's key file for another group, or "". In a fleet that is its operator's, whatever the identity.
func (v *vote) keyIn(ctx context.Context, plan *fleet.Plan, listed *directory.Directory, other *directory.Treasury) (string, error) {
	if _, seated := other.Committee().Member(v.PublicKey()); seated {
		return v.key, nil
	}
	member, seated := v.Committee().Member(v.PublicKey())
	i := slices.IndexFunc(plan.Treasuries, func(t fleet.Treasury) bool { return t.Name == other.Name })
	if !seated || i < 0 {
		return "", nil
	}
	t, operator := &plan.Treasuries[i], v.Committee().Card(member).Name
	if plan.SeatOf(t, operator) < 0 && t.Joining == nil {
		return "", nil
	}
	if err := t.Refresh(ctx, listed); err != nil {
		return "", err
	}
	if seat := plan.SeatOf(t, operator); seat >= 0 {
		return t.KeyFile(v.fleetDir(), seat), nil
	}
	return "", nil
}

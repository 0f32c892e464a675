package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/members"
	"quorate/internal/ops/succession"
	"quorate/internal/server/api/wire"
)

const endedFlag, successorFlag = "ended", "successor"

// withNeighbourFlags gives the flags of [vote.checkOtherGroupsTake] to a command whose vote names an address.
func withNeighbourFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String(successorFlag, "", "a `folder` with the directory of this group's successor, if your own doesn't list that")
	return withPredecessorFlags(cmd)
}

// checkOtherGroupsTake fails if an address is one at which another group credits nothing, or may be.
func (v *vote) checkOtherGroupsTake(ctx context.Context, address string) error {
	own := v.Charter()
	script, _ := bitcoin.ParseAddress(own.Network, address) // the change has passed its check
	if !bitcoin.IsP2WSH(script) {
		return nil
	}
	listed, err := v.knownGroups()
	if err != nil {
		return err
	}
	ended, _ := v.cmd.Flags().GetStringSlice(endedFlag)
	var committees []*charter.Committee
	stopped := slices.Clone(ended)
	for _, t := range listed {
		committees = append(committees, t.Committee())
		if t.Charter.Predecessor.Salvage != "" {
			stopped = append(stopped, t.Charter.Predecessor.Address)
		}
	}
	var neighbours []succession.Neighbour
	addresses := map[string]string{}
	for _, t := range listed {
		if t.Charter.Address() == own.Address() || t.Charter.Network != own.Network {
			continue
		}
		n := succession.Neighbour{Name: t.Name, Bars: func(ctx context.Context) (bool, error) {
			ctx, cancel := context.WithTimeout(ctx, v.timeout)
			defer cancel()
			return members.Bars(ctx, t, address)
		}}
		if addresses[n.Name] != "" { // two directories may use one name
			n.Name = t.Charter.Address()
		}
		if slices.Contains(stopped, t.Charter.Address()) {
			n.Ended = t.Committee()
		}
		neighbours, addresses[n.Name] = append(neighbours, n), t.Charter.Address()
	}
	err = succession.CheckDestination(ctx, script, neighbours)
	if silent, ok := errors.AsType[succession.Unasked](err); ok {
		err = fmt.Errorf("%w\nRun this again once that group answers. Only if its signers have stopped for good, give --%s %s", err, endedFlag, addresses[silent.Name])
	}
	if err == nil {
		err = checkForebearsKnown(own, script, committees, ended)
	}
	if err == nil {
		err = v.checkSuccessorKnown(ctx, address, listed, stopped)
	}
	if err != nil {
		return classify(fmt.Errorf("nothing was approved: %w", err))
	}
	return nil
}

// knownGroups returns those in the voter's directory, and in the folders that it has named. Of two entries for one group,
// it takes the one that knows of more changes.
func (v *vote) knownGroups() ([]*directory.Treasury, error) {
	own, _, err := v.loadDirectory()
	if err != nil {
		return nil, err
	}
	listed := slices.Clone(own.Treasuries)
	dirs, _ := v.cmd.Flags().GetStringArray(predecessorFlag)
	if dir, _ := v.cmd.Flags().GetString(successorFlag); dir != "" {
		dirs = append(dirs, dir)
	}
	for _, dir := range dirs {
		path, err := (&treasuryFlags{dir: dir}).directoryFile()
		if err != nil {
			return nil, err
		}
		theirs, err := directory.Load(path)
		if err != nil {
			return nil, err
		}
		for _, t := range theirs.Treasuries {
			i := slices.IndexFunc(listed, func(known *directory.Treasury) bool { return known.Charter.Address() == t.Charter.Address() })
			if i < 0 {
				listed = append(listed, t)
			} else if t.Committee().Era() > listed[i].Committee().Era() {
				listed[i] = t
			}
		}
	}
	return listed, nil
}

// checkForebearsKnown fails if the charter names an earlier group that the voter could neither ask about a script nor search.
func checkForebearsKnown(c *charter.Charter, script []byte, listed []*charter.Committee, ended []string) error {
	unlisted := slices.DeleteFunc(earlierGroups(c, listed), func(address string) bool {
		return slices.ContainsFunc(listed, func(members *charter.Committee) bool { return members.Charter.Address() == address })
	})
	advice := fmt.Sprintf("Name a folder with that group's directory and its latest charter.eras with --%s", predecessorFlag)
	if slices.Contains(unlisted, bitcoin.FormatAddress(c.Network, script)) {
		return fmt.Errorf("the charter names this very address among its predecessors, and the funds are lost if that wallet is closed or its group has ended. "+
			"%s, or give another address", advice)
	}
	for _, address := range unlisted {
		if !slices.Contains(ended, address) {
			return fmt.Errorf("the address may be a closed one of %s, which the charter names among its predecessors, and no directory lists. %s. "+
				"Only if it has stopped for good, no such folder is left, and you know whose the address is, give --%s %[1]s", address, advice, endedFlag)
		}
	}
	return nil
}

// checkSuccessorKnown fails if the group has voted to sweep to a successor, and the voter could not ask that about an address.
func (v *vote) checkSuccessorKnown(ctx context.Context, address string, listed []*directory.Treasury, ended []string) error {
	rules, err := ask(ctx, v.session, v.RulesInForce)
	if err != nil || !rules.Closed {
		return err
	}
	swept, successor := v.Client, ""
	if rules.OneOfSeveral {
		swept = v.Treasury(client.All)
	}
	_, err = hasEnacted(ctx, v.session, swept, func(change wire.PendingChange) bool {
		if change.Action == charter.Sweep.String() {
			successor = change.Successor
		}
		return successor != ""
	})
	switch {
	case err != nil || successor == "":
		return err
	case slices.ContainsFunc(listed, func(t *directory.Treasury) bool { return t.Charter.Address() == successor }):
	case !slices.Contains(ended, successor):
		return fmt.Errorf("the address may be in a wallet that this group's successor has closed, and the directory doesn't list that group. "+
			"Name a folder of the successor with --%s. Only if its signers have stopped for good, give --%s %s", successorFlag, endedFlag, successor)
	case address == successor:
		return errors.New("the address is that of the successor, which has ended, so the funds would be lost")
	}
	return nil
}

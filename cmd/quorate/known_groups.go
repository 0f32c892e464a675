package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/members"
	"quorate/internal/ops/succession"
)

// The plan can't see another group. So a command whose effect depends on one finds it in the operator's folders.

const predecessorFlag, successorFlag, endedFlag = "predecessor", "successor", "ended"

// withPredecessorFlags gives the flags that name earlier groups to a command that depends on those.
func withPredecessorFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringArray(predecessorFlag, nil, "a `folder` with an earlier group's directory, and to close a wallet one of its operators' keys; may be repeated")
	cmd.Flags().StringSlice(endedFlag, nil, "the `address` of another group whose signers have stopped for good, and so are not asked")
	return cmd
}

// knownGroups is those in an operator's directory, and in the folders that it has named.
type knownGroups struct {
	listed []*directory.Treasury
	ended  []string // by the operator's word
}

func readKnownGroups(cmd *cobra.Command, own *directory.Directory) (known knownGroups, _ error) {
	known.add(own.Treasuries...)
	known.ended, _ = cmd.Flags().GetStringSlice(endedFlag)
	dirs, _ := cmd.Flags().GetStringArray(predecessorFlag)
	if dir, _ := cmd.Flags().GetString(successorFlag); dir != "" {
		dirs = append(dirs, dir)
	}
	for _, dir := range dirs {
		theirs, err := (&treasuryFlags{dir: dir}).readDirectory()
		if err != nil {
			return known, err
		}
		known.add(theirs.Treasuries...)
	}
	return known, nil
}

func (f *treasuryFlags) readDirectory() (*directory.Directory, error) {
	path, err := f.directoryFile()
	if err != nil {
		return nil, err
	}
	return directory.Load(path)
}

func (s session) knownGroups(cmd *cobra.Command) (knownGroups, error) {
	own, _, err := s.loadDirectory()
	if err != nil {
		return knownGroups{}, err
	}
	return readKnownGroups(cmd, own)
}

// add takes, of two entries for one group, the one that knows of more changes.
func (k *knownGroups) add(groups ...*directory.Treasury) {
	for _, t := range groups {
		if known := k.find(t.Charter.Address()); known == nil {
			k.listed = append(k.listed, t)
		} else if t.Committee().Era() > known.Committee().Era() {
			k.listed[slices.Index(k.listed, known)] = t
		}
	}
}

// find returns the group with an address, or nil.
func (k *knownGroups) find(address string) *directory.Treasury {
	if i := slices.IndexFunc(k.listed, func(t *directory.Treasury) bool { return t.Charter.Address() == address }); i >= 0 {
		return k.listed[i]
	}
	return nil
}

func (k *knownGroups) charterOf(address string) *charter.Charter {
	if t := k.find(address); t != nil {
		return t.Charter
	}
	return nil
}

func (k *knownGroups) charters() (all []*charter.Charter) {
	for _, t := range k.listed {
		all = append(all, t.Charter)
	}
	return all
}

func (k *knownGroups) before(c *charter.Charter) []succession.EarlierGroup {
	return succession.EarlierGroups(c, k.charterOf)
}

// hasEnded reports whether the operator says so, or some charter shows the group to be salvaged.
func (k *knownGroups) hasEnded(address string) bool {
	return slices.Contains(k.ended, address) || slices.ContainsFunc(k.listed, func(heir *directory.Treasury) bool {
		return heir.Charter.Predecessor.Salvage != "" && heir.Charter.Predecessor.Address == address
	})
}

// lastMembersBefore returns the last committee of each group before c. It asks those that run. For one that has ended
// it goes by the files, and if those are missing or lack a wallet, the operator must say that it has no others.
func (k *knownGroups) lastMembersBefore(ctx context.Context, c *charter.Charter) (all []*charter.Committee, _ error) {
	var unknown []string
	for _, g := range k.before(c) {
		var last *charter.Committee
		if t := k.find(g.Address); t != nil {
			var err error
			if last, err = k.lastMembers(ctx, t); err != nil {
				return nil, err
			}
			all = append(all, last)
		}
		if !g.IsShownBy(last) && !slices.Contains(k.ended, g.Address) {
			unknown = append(unknown, g.Address)
		}
	}
	if unknown != nil {
		return nil, fmt.Errorf("the successor may have an identity that an earlier group has retired. Name a folder with each such group's directory and "+
			"its latest charter.eras with --%s. Only if no such folder is left, and the successor's members have all made new keys, give --%s %s",
			predecessorFlag, endedFlag, strings.Join(unknown, ","))
	}
	return all, nil
}

func (k *knownGroups) lastMembers(ctx context.Context, t *directory.Treasury) (*charter.Committee, error) {
	if k.hasEnded(t.Charter.Address()) {
		return t.Committee(), nil
	}
	present, err := members.Present(ctx, t, 0)
	if err != nil {
		return nil, classify(fmt.Errorf("the successor may have an identity that an earlier group has retired: %w\n%s", err, adviceOnSilence(t.Charter.Address())))
	}
	return present, nil
}

func adviceOnSilence(address string) string {
	return fmt.Sprintf("Run this again once that group answers. Only if its signers have stopped for good, give --%s %s", endedFlag, address)
}

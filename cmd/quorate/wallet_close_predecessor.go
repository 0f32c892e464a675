package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

// An earlier group sweeps whatever reaches its old addresses, for as long as its signers run. A predecessor's sweep goes to wallet 0
// at first, and any other's may have been redirected there. The plan can't see another group. So each voter's command reads
// the sweeps of each, or is told that it has ended.

const predecessorFlag = "predecessor"

// withPredecessorFlags gives the flags that name earlier groups to a command whose vote depends on those.
func withPredecessorFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringArray(predecessorFlag, nil, "a `folder` with an earlier group's directory, and to close a wallet one of its operators' keys; may be repeated")
	cmd.Flags().StringSlice(endedFlag, nil, "the `address` of another group whose signers have stopped for good, and so are not asked")
	return cmd
}

// A groupFolder is where a voter may find another group, and a key to read it with.
type groupFolder struct {
	flags  treasuryFlags
	key    string // "" for the folder's own
	listed *directory.Directory
}

// checkForebears fails unless each earlier group is known to send nothing more to the wallets below a number.
func (v *vote) checkForebears(ctx context.Context, below int, watched ledger.Extent) error {
	c := v.Charter()
	if !c.IsSuccessor() {
		return nil
	}
	folders, err := v.groupFolders()
	if err != nil {
		return err
	}
	var listed []*charter.Committee
	for _, f := range folders {
		for _, t := range f.listed.Treasuries {
			listed = append(listed, t.Committee())
		}
	}
	ended, _ := v.cmd.Flags().GetStringSlice(endedFlag)
	for _, address := range maySweep(c, listed) {
		if slices.Contains(ended, address) {
			continue
		}
		theirs, err := v.readSweepsOf(ctx, address, folders)
		if err != nil {
			return fmt.Errorf("nothing was approved: the charter names %s among its predecessors, which may still sweep deposits to the wallets that would close, "+
				"and its sweeps could not be read: %s. Name a folder of that group with --%s, or give --%s %s if its signers have stopped for good",
				address, err.Error(), predecessorFlag, endedFlag, address)
		}
		if theirs.unswept && address == c.Predecessor.Address {
			return fmt.Errorf("nothing was approved: the predecessor has yet to sweep all its treasuries, and its sweep would go to wallet 0; %s", redirectAdvice)
		}
		if err := v.checkNoneBelow(ctx, theirs, watched, below, "in the earlier group "+address+", treasury", redirectAdvice); err != nil {
			return err
		}
	}
	return nil
}

const redirectAdvice = "have its operators send each treasury's funds to a present address first, with 'quorate treasury retire --to'"

// maySweep returns the addresses of the groups before c, except those that some charter shows to be salvaged.
func maySweep(c *charter.Charter, listed []*charter.Committee) []string {
	return slices.DeleteFunc(earlierGroups(c, listed), func(address string) bool {
		salvaged := func(heir *charter.Charter) bool {
			return heir.Predecessor.Salvage != "" && heir.Predecessor.Address == address
		}
		return salvaged(c) || slices.ContainsFunc(listed, func(members *charter.Committee) bool { return salvaged(members.Charter) })
	})
}

// earlierGroups returns the addresses of the groups before c. A charter names their later wallets in the same list, and only
// a listed committee tells those apart. One of release 0.5.0 names only its predecessor.
func earlierGroups(c *charter.Charter, listed []*charter.Committee) (addresses []string) {
	charters, ruledOut := map[string]*charter.Charter{c.Address(): c}, map[string]bool{}
	for _, members := range listed {
		charters[members.Charter.Address()] = members.Charter
		for _, later := range members.Wallets()[1:] {
			ruledOut[later.Address()] = true
		}
	}
	addresses = strings.Fields(c.Predecessor.Lineage())
	for i := 0; i < len(addresses); i++ {
		if old := charters[addresses[i]]; old != nil && old.IsSuccessor() && !slices.Contains(addresses, old.Predecessor.Address) {
			addresses = append(addresses, old.Predecessor.Address)
		}
	}
	return slices.DeleteFunc(addresses, func(address string) bool { return ruledOut[address] })
}

// groupFolders returns those that the voter has named, and then its own.
func (v *vote) groupFolders() (folders []groupFolder, err error) {
	named, _ := v.cmd.Flags().GetStringArray(predecessorFlag)
	for _, dir := range named {
		folders = append(folders, groupFolder{flags: treasuryFlags{dir: dir}})
	}
	folders = append(folders, groupFolder{flags: v.treasuryFlags, key: v.key})
	for i := range folders {
		path, err := folders[i].flags.directoryFile()
		if err != nil {
			return nil, err
		}
		if folders[i].listed, err = directory.Load(path); err != nil {
			return nil, err
		}
	}
	return folders, nil
}

// readSweepsOf tries each folder that lists a group, and returns the first failure if none will do.
func (v *vote) readSweepsOf(ctx context.Context, address string, folders []groupFolder) (_ sweeps, failed error) {
	for _, f := range folders {
		if _, err := f.listed.Find(address); err != nil {
			continue
		}
		f.flags.treasury = address
		theirs, err := v.readSweepsIn(ctx, f)
		if err == nil {
			return theirs, nil
		}
		failed = cmp.Or(failed, err)
	}
	return sweeps{}, cmp.Or(failed, errors.New("no directory lists it, as a group or as a later wallet of one"))
}

func (v *vote) readSweepsIn(ctx context.Context, f groupFolder) (sweeps, error) {
	flags := v.clientFlags // they have the passphrase, which can't be copied
	defer func(own treasuryFlags, key string) { flags.treasuryFlags, flags.key = own, key }(flags.treasuryFlags, flags.key)
	flags.treasuryFlags, flags.key = f.flags, f.key
	s, err := flags.connect(asOperator)
	if err != nil {
		return sweeps{}, err
	}
	defer s.Close()
	s.Client = s.Treasury(client.All)
	group, err := ask(ctx, s, s.RulesInForce)
	if err != nil {
		return sweeps{}, err
	}
	theirs, err := readSweeps(ctx, s)
	if all := max(group.Treasuries, 1); err == nil && theirs.treasuries < all {
		err = fmt.Errorf("the key in %s may read only %d of its %d treasuries", s.key, theirs.treasuries, all)
	}
	return theirs, err
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"quorate/client"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

// An earlier group sweeps whatever reaches its old addresses, for as long as its signers run. A predecessor's sweep goes to wallet 0
// at first, and any other's may have been redirected there. The plan can't see another group. So each voter's command reads
// the sweeps of each, or is told that it has ended.

// A groupFolder is where a voter may find another group, and a key to read it with.
type groupFolder struct {
	flags  treasuryFlags
	key    string // "" for the folder's own
	listed *directory.Directory
}

// checkForebears fails unless each earlier group is known to send nothing more to the wallets below a number.
func (v *vote) checkForebears(ctx context.Context, known knownGroups, below int, watched ledger.Extent) error {
	c := v.Charter()
	if !c.IsSuccessor() {
		return nil
	}
	folders, err := v.groupFolders()
	if err != nil {
		return err
	}
	for _, address := range known.maySweep(c) {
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

// maySweep returns the addresses of the groups before c, except those that have ended.
func (k *knownGroups) maySweep(c *charter.Charter) (addresses []string) {
	for _, g := range k.before(c) {
		if !k.hasEnded(g.Address) {
			addresses = append(addresses, g.Address)
		}
	}
	return addresses
}

// groupFolders returns those that the voter has named, and then its own.
func (v *vote) groupFolders() (folders []groupFolder, err error) {
	named, _ := v.cmd.Flags().GetStringArray(predecessorFlag)
	for _, dir := range named {
		folders = append(folders, groupFolder{flags: treasuryFlags{dir: dir}})
	}
	folders = append(folders, groupFolder{flags: v.treasuryFlags, key: v.key})
	for i := range folders {
		if folders[i].listed, err = folders[i].flags.readDirectory(); err != nil {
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

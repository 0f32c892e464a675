package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/ledger"
)

// A predecessor sweeps whatever reaches its old addresses, for as long as its signers run, and at first to wallet 0. The plan
// can't see another group. So each voter's command reads those sweeps, or is told that the predecessor has ended.

const predecessorFlag = "predecessor"

// withPredecessorFlags gives the flags of [vote.checkPredecessor] to a command that can vote to close a wallet.
func withPredecessorFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String(predecessorFlag, "", "to close a successor's wallet: a `folder` with the predecessor's directory, and a key that may read all its treasuries")
	cmd.Flags().StringSlice(endedFlag, nil, "the `address` of another group whose signers have stopped for good, and so are not asked")
	return cmd
}

// checkPredecessor fails unless the predecessor is known to send nothing more to the wallets below a number. One that was salvaged has ended.
func (v *vote) checkPredecessor(ctx context.Context, below int, watched ledger.Extent) error {
	c := v.Charter()
	ended, _ := v.cmd.Flags().GetStringSlice(endedFlag)
	if !c.IsSuccessor() || c.Predecessor.Salvage != "" || slices.Contains(ended, c.Predecessor.Address) {
		return nil
	}
	theirs, err := v.readPredecessorsSweeps(ctx)
	if err != nil {
		return fmt.Errorf("nothing was approved: the predecessor may still sweep deposits to the wallets that would close, and its sweeps could not be read: %s. "+
			"Name a folder of that group with --%s, or give --%s %s if its signers have stopped for good", err.Error(), predecessorFlag, endedFlag, c.Predecessor.Address)
	}
	if theirs.unswept {
		return fmt.Errorf("nothing was approved: the predecessor has yet to sweep all its treasuries, and its sweep would go to wallet 0; %s", redirectAdvice)
	}
	return v.checkNoneBelow(ctx, theirs, watched, below, "the predecessor's treasury", redirectAdvice)
}

const redirectAdvice = "have its operators send each treasury's funds to a present address first, with 'quorate treasury retire --to'"

func (v *vote) readPredecessorsSweeps(ctx context.Context) (sweeps, error) {
	old, flags := v.Charter().Predecessor, v.clientFlags // they have the passphrase, which can't be copied
	defer func(own treasuryFlags, key string) { flags.treasuryFlags, flags.key = own, key }(flags.treasuryFlags, flags.key)
	flags.treasury = old.Address
	if dir, _ := v.cmd.Flags().GetString(predecessorFlag); dir != "" {
		flags.dir, flags.directory, flags.key = dir, "", ""
	}
	s, err := flags.connect(slices.Concat(asOperator, asReader))
	if err != nil {
		return sweeps{}, err
	}
	defer s.Close()
	s.Client = s.Treasury(client.All)
	theirs, err := readSweeps(ctx, s)
	if all := max(old.Treasuries, 1); err == nil && theirs.treasuries < all {
		err = fmt.Errorf("the key in %s may read only %d of its %d treasuries", s.key, theirs.treasuries, all)
	}
	return theirs, err
}

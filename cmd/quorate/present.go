package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/members"
)

// rollFlags are the flags of a command that needs a group's present members and wallets, and no key of that group.
type rollFlags struct {
	timeout  time.Duration
	rollCall int
}

func (f *rollFlags) bind(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&f.timeout, "timeout", members.RollPatience, "give up if too few signers have answered after this long")
	rollCallFlag(cmd, &f.rollCall)
}

func rollCallFlag(cmd *cobra.Command, members *int) {
	cmd.Flags().IntVar(members, "roll-call", 0, "how many `members` must confirm that the members haven't changed, if a quorum is out of reach; fewer is less safe")
}

// present is [members.Present], within the flags.
func (f *rollFlags) present(ctx context.Context, t *directory.Treasury) (*charter.Committee, error) {
	if f.timeout <= 0 {
		return t.Committee(), usageError("--timeout must be positive")
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	c, err := members.Present(ctx, t, f.rollCall)
	return c, classify(err)
}

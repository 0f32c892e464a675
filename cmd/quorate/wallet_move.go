package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/members"
	"quorate/internal/ops/review"
)

func init() {
	cmd := &cobra.Command{
		Use:   "move --fee-rate N --percent P --daily SATOSHIS",
		Short: "Vote to move the old wallets' coins to the present one, within a budget for fees",
		Long: `Vote to move the coins of every old wallet to the present one, in all of the group's treasuries. The other operators run
the same command. The largest coins go first, and payments go before any of them. Later deposits to old addresses are moved
too, and so are the present wallet's coins once another begins. The budget stands until a vote replaces it, or gives --stop.

'quorate members show' says what was spent, and what is left in each wallet.`,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{wholeGroup: ""},
	}
	walletCmd.AddCommand(approvalCommand(cmd, chooseMoveBudget(cmd)))
}

func fleetWallet(dir *string) *cobra.Command {
	move := &cobra.Command{
		Use:   "move --dir DIR --operator NAME --fee-rate N --percent P --daily SATOSHIS",
		Short: "Vote to move the old wallets' coins, in each of your groups that has an old wallet",
		Long: `Do what 'quorate wallet move' does, in each of your groups that has an old wallet. Each group gets the whole budget.
It takes one group at a time, and one that fails holds up no other. It may be run again.`,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{wholeGroup: ""},
	}
	cmd := &cobra.Command{Use: "wallet", Short: walletCmd.Short}
	cmd.AddCommand(votingOnOldWallets(move, dir, chooseMoveBudget(move)), fleetWalletClose(dir))
	return cmd
}

// votingOnOldWallets has cmd cast a vote in each of an operator's groups that has an old wallet.
func votingOnOldWallets(cmd *cobra.Command, dir *string, choose chooser) *cobra.Command {
	voter, only := newFleetVoter(cmd, dir), cmd.Flags().String("treasury", "", "only in the group with this `name`")
	vote := voting(cmd, choose)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		concerns := func(group string) bool { return *only == "" || group == *only }
		groups, err := voter.inEach(cmd.Context(), concerns, func(s session, _ string) error {
			if s.Committee().Wallet().Number() == 0 {
				fmt.Fprintln(stdout, "it has no old wallet")
				return nil
			}
			return vote(cmd.Context(), s, nil)
		})
		if groups == 0 && err == nil {
			return fmt.Errorf("%s has a seat in no such group", voter.operator)
		}
		return err
	}
	return cmd
}

// chooseMoveBudget gives cmd the flags of a budget.
func chooseMoveBudget(cmd *cobra.Command) chooser {
	f := cmd.Flags()
	rate := f.Int64("fee-rate", 0, "move only while the fee rate is at most so many `satoshis` a vbyte")
	percent := f.Float64("percent", 0, "leave a coin whose move would cost more than this `percentage` of it")
	daily := f.Int64("daily", 0, "the most `satoshis` that the group's moves may cost in any 24 hours")
	stop := f.Bool("stop", false, "plan no further move")
	var budget charter.MoveBudget
	cmd.PreRunE = func(*cobra.Command, []string) error {
		given := []bool{f.Changed("fee-rate"), f.Changed("percent"), f.Changed("daily")}
		if slices.Contains(given, *stop) {
			return usageError("give --fee-rate, --percent and --daily together, or --stop alone")
		}
		if *stop {
			return nil
		}
		budget = charter.MoveBudget{FeeRate: bitcoin.Amount(*rate), Share: charter.BasisPointsOf(*percent), Daily: bitcoin.Amount(*daily)}
		if err := budget.Check(); err != nil {
			return usageError("%v", err)
		}
		return nil
	}
	return func(s session, now review.Rules, _ []string) (charter.Change, error) {
		if s.namesOneTreasury() {
			return charter.Change{}, usageError("a budget covers all of a group's treasuries, so give --treasury the group's name, without a number")
		}
		return charter.Change{Action: charter.Move, Version: now.Version, Moves: budget}, nil
	}
}

// prepareMove is [vote.prepare] for a budget.
func (v *vote) prepareMove(ctx context.Context) error {
	if !v.now.Amendable { // signers of the release before would take the change for a cancel
		return errors.New("the group's plan can't move coins yet; upgrade every signer first, and see 'quorate health'")
	}
	_, err := readPreview(ctx, v.session, v.change) // it fails if the group would ignore the change
	return err
}

// moveCommand returns what a further voter runs.
func moveCommand(b charter.MoveBudget) string {
	if b.IsZero() {
		return "wallet move --stop"
	}
	return fmt.Sprintf("wallet move --fee-rate %d --percent %v --daily %d", b.FeeRate, b.Share.Percent(), b.Daily)
}

func describeMove(b charter.MoveBudget) string {
	if b.IsZero() {
		return "plan no further move of old coins"
	}
	return "move the coins of every old wallet to the present one\n  " + members.Budget(b)
}

func moveInForce(b charter.MoveBudget) string {
	if b.IsZero() {
		return "In force. No further move is planned, and those in flight go on."
	}
	return "In force. 'quorate members show' says what was spent, and what is left in the old wallets."
}

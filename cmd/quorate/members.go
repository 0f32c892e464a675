package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
	"quorate/internal/server/api/wire"
)

func init() {
	cmd := &cobra.Command{Use: "members", Short: "End the group's era, and begin the next"}
	cmd.AddCommand(membersProposeCommand(), membersApproveCommand(), membersShowCommand())
	root.AddCommand(cmd)
}

func membersProposeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "propose --same",
		Short: "Vote to end the era, and print the digest for the others to approve",
		Long: `Vote to end the era, and print the digest for the others to approve. The next era has the same members,
requests, funds and rules. Payments pause for a moment while it begins.`,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{wholeGroup: ""},
	}
	same := cmd.Flags().Bool("same", false, "keep every member")
	return approvalCommand(cmd, func(_ session, now review.Rules, _ []string) (charter.Change, error) {
		if !*same {
			return charter.Change{}, usageError("give --same: this release can begin an era only with the same members")
		}
		return charter.Change{Action: charter.Amend, Version: now.Version}, nil
	})
}

func membersApproveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "approve DIGEST", Short: "Approve the end of the era that another operator proposed", Args: cobra.ExactArgs(1),
		Annotations: map[string]string{wholeGroup: ""},
	}
	return approvalCommand(cmd, func(s session, now review.Rules, args []string) (charter.Change, error) {
		if pending, ok := now.Find(args[0]); ok && pending.Action != charter.Amend {
			return charter.Change{}, fmt.Errorf("that digest is of a vote to %v, which doesn't end the era", pending.Action)
		}
		return choosePending(s, now, args)
	})
}

// memberEra is one signer's word on its era.
type memberEra struct {
	Name  string  `json:"name"`
	Phase string  `json:"phase"`
	Era   *uint64 `json:"era"` // nil without an answer
}

func membersShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Show each signer's era, and any vote to end it", Args: cobra.NoArgs}
	return withSession(cmd, asOperator, func(ctx context.Context, s session, _ []string) error {
		eras := askEras(ctx, s)
		if !s.json { // first, since the rules can't be read while the group is between two eras
			printEras(eras)
		}
		told, now, err := readRules(ctx, s, s.Treasury(client.All).Rules)
		switch {
		case err != nil:
			return err
		case s.json:
			return printJSON(map[string]any{"members": eras, "closing": told.Closing, "pending": append([]wire.PendingChange{}, told.PendingAmendments...)})
		case told.Closing:
			fmt.Fprintln(stdout, describeClosing(s.Charter()))
		}
		for _, pending := range now.Pending {
			if pending.Action == charter.Amend {
				printPending(now, pending)
				printApprovals(s, pending)
			}
		}
		return nil
	})
}

func askEras(ctx context.Context, s session) (eras []memberEra) {
	for _, r := range askHealth(ctx, s) {
		m := memberEra{Name: r.Name, Phase: r.Phase}
		if r.Phase != noAnswer {
			m.Era = &r.Era
		}
		eras = append(eras, m)
	}
	return eras
}

func printEras(eras []memberEra) {
	for _, m := range eras {
		if m.Era == nil {
			fmt.Fprintf(stdout, "%s: %s\n", m.Name, m.Phase)
		} else {
			fmt.Fprintf(stdout, "%s: era %d, %s\n", m.Name, *m.Era, m.Phase)
		}
	}
}

func describeClosing(c *charter.Charter) string {
	return fmt.Sprintf("The era is closing: it ends once %d signers are level with the ledger. Payments go on until then.", c.Quorum())
}

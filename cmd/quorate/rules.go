package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
)

func init() {
	cmd := &cobra.Command{Use: "rules", Short: "Show and change the policy"}
	cmd.AddCommand(rulesShowCommand(),
		approvalCommand(&cobra.Command{
			Use:   "propose POLICY_FILE",
			Short: "Approve a new policy, and print the digest for the others to approve",
			Long: `Approve a new policy, and print the digest for the others to approve.
The file replaces the whole policy, requesters included. Begin from 'quorate rules show --toml'.`,
			Args: cobra.ExactArgs(1),
		}, proposePolicy),
		approvalCommand(&cobra.Command{
			Use:   "approve DIGEST",
			Short: "Approve a change that another operator proposed",
			Args:  cobra.ExactArgs(1),
		}, choosePending))
	root.AddCommand(cmd,
		approvalCommand(&cobra.Command{Use: "pause", Short: "Vote to pause payouts", Args: cobra.NoArgs}, chooseAction(charter.Pause)),
		resumeCommand())
}

func rulesShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Show the policy in force, and changes that wait for approvals", Args: cobra.NoArgs}
	asTOML := cmd.Flags().Bool("toml", false, "print the policy as a file to edit and propose")
	return withSession(cmd, asReader, func(ctx context.Context, s session, _ []string) error {
		told, state, err := readRules(ctx, s, s.Rules)
		switch {
		case err != nil:
			return err
		case s.json:
			return printJSON(told)
		case *asTOML:
			text, err := state.Policy.TOML()
			if err == nil {
				_, err = stdout.Write(text)
			}
			return err
		}
		fmt.Fprintf(stdout, "%s\n  %s\n", headline(state), strings.Join(review.Describe(state.Policy), "\n  "))
		for _, pending := range state.Pending {
			fmt.Fprintln(stdout)
			printChange(state, pending.Change)
			printApprovals(s, pending)
		}
		return nil
	})
}

func readRules(ctx context.Context, s session, read func(context.Context) (client.Rules, error)) (client.Rules, review.Rules, error) {
	told, err := ask(ctx, s, read)
	if err != nil {
		return told, review.Rules{}, err
	}
	state, err := review.Decode(s.Charter().Network, told)
	return told, state, err
}

// chooser says which change of the present rules a command approves.
type chooser func(s session, now review.Rules, args []string) (charter.Change, error)

func chooseAction(action charter.Action) chooser {
	return func(_ session, now review.Rules, _ []string) (charter.Change, error) {
		return charter.Change{Action: action, Version: now.Version}, nil
	}
}

func proposePolicy(s session, now review.Rules, args []string) (charter.Change, error) {
	policy, err := charter.LoadPolicy(args[0], s.Charter().Network, now.Policy)
	if err == nil && len(policy.Requesters) == 0 {
		err = fmt.Errorf("%s lists no requester, so nobody could withdraw; begin from 'quorate rules show --toml'", args[0])
	}
	return charter.Change{Action: charter.SetPolicy, Version: now.Version, Policy: policy}, err
}

func choosePending(_ session, now review.Rules, args []string) (charter.Change, error) {
	pending, ok := now.Find(args[0])
	if !ok {
		return charter.Change{}, fmt.Errorf("no pending change has the digest %s: it took effect, expired or was overtaken; see 'quorate rules show'", args[0])
	}
	if pending.Action == charter.Close || pending.Action == charter.Sweep {
		return charter.Change{}, fmt.Errorf("that change can't be undone, and has its own command: see 'quorate succession %v --help'", pending.Action)
	}
	return pending.Change, nil
}

func approvalCommand(cmd *cobra.Command, choose chooser) *cobra.Command {
	lifetime := cmd.Flags().Duration("expires", 24*time.Hour, "how long this approval waits for the others")
	dryRun := cmd.Flags().Bool("dry-run", false, "show the change, but don't approve it")
	return withSession(cmd, asOperator, func(ctx context.Context, s session, args []string) error {
		if *lifetime <= 0 {
			return usageError("--expires must be positive")
		}
		read := s.Rules
		if len(args) == 0 && !*dryRun { // a pause or a resume, which must not wait for the others' votes to come to rest
			read = s.RulesInForce
		}
		_, now, err := readRules(ctx, s, read)
		if err != nil {
			return err
		}
		change, err := choose(s, now, args)
		if err == nil && change.Policy != nil {
			err = change.Policy.CheckNames(now.Policy, &s.Charter().Policy)
		}
		if err != nil {
			return err
		}
		approval, err := s.Charter().Approve(s.config.Key, change, time.Now().Add(*lifetime))
		if err != nil {
			return fmt.Errorf("%s: %w", s.key, err)
		}
		var due *review.Due
		if !now.Satisfies(change) {
			if !s.json {
				printChange(now, change)
			}
			if change.Action == charter.SetPolicy {
				warnOfRemoval(ctx, s, now, change.Policy)
			}
			if change.Action == charter.Resume {
				if due, err = showDue(ctx, s); err == nil && !*dryRun {
					err = checkHolding(ctx, cmd, s, now, due)
				}
				if err == nil && !*dryRun {
					err = checkInherited(ctx, cmd, s)
				}
				if err != nil {
					return err
				}
			}
			if !*dryRun {
				if now, err = submitApproval(ctx, s, approval); err != nil {
					return err
				}
			}
		}
		return reportChange(s, now, change, due, *dryRun)
	})
}

func submitApproval(ctx context.Context, s session, approval *charter.Approval) (review.Rules, error) {
	if _, err := ask(ctx, s, func(ctx context.Context) (any, error) { return nil, s.Approve(ctx, approval) }); err != nil {
		return review.Rules{}, err
	}
	_, after, err := readRules(ctx, s, s.Rules)
	if err != nil || after.Satisfies(approval.Change) {
		return after, err
	}
	pending, _ := after.Find(review.Digest(approval.Change))
	if !slices.Contains(pending.ApprovedBy, s.Charter().Members[approval.Member].Name) {
		return after, errors.New("the approval did not count: another change took effect first, it is out of date by the group's clock, " +
			"it lists a key that once had another name, or it needs version 3 of the plan; see 'quorate rules show'")
	}
	return after, nil
}

func reportChange(s session, now review.Rules, change charter.Change, due *review.Due, dryRun bool) error {
	digest := review.Digest(change)
	pending, _ := now.Find(digest)
	switch {
	case s.json:
		report := map[string]any{
			"action": change.Action.String(), "digest": digest, "in_force": now.Satisfies(change), "version": now.Version,
			"approved_by": append([]string{}, pending.ApprovedBy...), "needs": s.Charter().Needs(change.Action),
		}
		if due != nil {
			report["due"] = due
		}
		return printJSON(report)
	case now.Satisfies(change):
		fmt.Fprintln(stdout, "In force.", headline(now))
	case dryRun:
		fmt.Fprintln(stdout, "Dry run: nothing was approved.")
	default:
		printApprovals(s, pending)
	}
	return nil
}

func headline(s review.Rules) string {
	if s.Paused {
		return fmt.Sprintf("Rules version %d: payouts are paused.%s", s.Version, describeClosure(s))
	}
	return fmt.Sprintf("Rules version %d: payouts are running.%s", s.Version, describeClosure(s))
}

func printChange(now review.Rules, change charter.Change) {
	fmt.Fprintln(stdout, change.Action, review.Digest(change))
	switch change.Action {
	case charter.SetPolicy:
		fmt.Fprintln(stdout, "  "+strings.Join(review.Diff(now.Policy, change.Policy), "\n  "))
	case charter.Resume:
		if now.Successor != "" {
			fmt.Fprintln(stdout, "  sends all funds to", now.Successor)
		}
	case charter.Close:
		fmt.Fprintln(stdout, "  admit no request ever again, and never pay those that are held")
	case charter.Sweep:
		fmt.Fprintln(stdout, "  send all funds, now and later, to", change.Successor)
	}
}

func printApprovals(s session, p review.Pending) {
	next := p.Action.String()
	switch p.Action {
	case charter.SetPolicy:
		next = "rules approve " + review.Digest(p.Change)
	case charter.Close:
		next = "succession close"
	case charter.Sweep:
		next = "succession sweep SUCCESSOR_CHARTER"
	}
	fmt.Fprintf(stdout, "%d of %d approvals: %s. Others add theirs with: quorate %s\n", len(p.ApprovedBy), s.Charter().Needs(p.Action), strings.Join(p.ApprovedBy, ", "), next)
}

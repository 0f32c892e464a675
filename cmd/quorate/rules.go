package main

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
)

func init() {
	cmd := &cobra.Command{Use: "rules", Short: "Show and change the policy"}
	cmd.AddCommand(rulesShowCommand(), rulesHistoryCommand(),
		proposeCommand(),
		approvalCommand(withRiskFlags(withBehindFlag(withInheritedChecks(withNoSeatFlag(withNeighbourFlags(&cobra.Command{
			Use:         "approve DIGEST",
			Annotations: map[string]string{groupIfAmends: ""},
			Short:       "Approve a change that another operator proposed",
			Args:        cobra.ExactArgs(1),
		}))))), choosePending))
	root.AddCommand(cmd,
		pauseCommand(), resumeCommand(), cancelCommand())
}

// pauseCommand stops every treasury by default, since a stolen key may be listed in many.
func pauseCommand() *cobra.Command {
	return approvalCommand(&cobra.Command{
		Use: "pause", Short: "Vote to pause all payouts, or one treasury's with --treasury NAME.N", Args: cobra.NoArgs,
		Annotations: map[string]string{groupByDefault: ""},
	}, chooseAction(charter.Pause))
}

func proposeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "propose POLICY_FILE",
		Short: "Approve a new policy, and print the digest for the others to approve",
		Long: `Approve a new policy, and print the digest for the others to approve.
The file replaces the whole policy, requesters included. Begin from 'quorate rules show --toml'.`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().Uint64(releaseFlag, 0, "the number of held requests that the policy is meant to have paid")
	return approvalCommand(withBehindFlag(cmd), proposePolicy)
}

func rulesShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Show the policy in force, and changes that wait for approvals", Args: cobra.NoArgs}
	asTOML := cmd.Flags().Bool("toml", false, "print the policy as a file to edit and propose")
	return withSession(cmd, asReader, ofOneTreasury(func(ctx context.Context, s session, _ []string) error {
		told, state, err := readRules(ctx, s, s.Rules)
		switch {
		case err != nil:
			return err
		case s.json:
			return printJSON(told)
		case *asTOML && state.Policy == nil:
			return usageError("a policy belongs to one treasury: name its number")
		case *asTOML:
			noteRetired(s, state.Policy)
			text, err := s.Committee().WithoutRetired(state.Policy).TOML()
			if err == nil {
				_, err = stdout.Write(text)
			}
			return err
		}
		fmt.Fprintln(stdout, headline(state))
		if told.Circular {
			fmt.Fprintln(stdout, "The funds stay: for good if that address leads back here, or for up to a day if many sums of this size have come late. To send them on now, vote again with 'quorate treasury retire'.")
		}
		if state.Policy != nil {
			fmt.Fprintln(stdout, "  "+strings.Join(review.Describe(state.Policy), "\n  "))
			noteRetired(s, state.Policy)
		}
		for _, pending := range state.Pending {
			fmt.Fprintln(stdout)
			printPending(state, pending)
			printApprovals(s, pending)
		}
		return nil
	}))
}

func readRules(ctx context.Context, s session, read func(context.Context) (client.Rules, error)) (client.Rules, review.Rules, error) {
	told, err := ask(ctx, s, read)
	if err != nil {
		return told, review.Rules{}, err
	}
	state, err := review.Decode(s.Charter().Network, told)
	state.Committee = s.Committee()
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
	policy, err := loadProposed(args[0], s, now.Policy)
	change := charter.Change{Action: charter.SetPolicy, Treasury: s.Number(), Version: now.Version, Policy: policy}
	change.EndsScreening = err == nil && now.Policy != nil && now.Policy.ScreenDeposits && !policy.ScreenDeposits
	if err != nil || now.Policy == nil || !policy.LooksOlderThan(now.Policy) {
		return change, err
	}
	// This program shows all that it removes. It says so only if the group's plan demands that: under plan 5, its
	// vote must count together with those of release 0.5.0.
	_, err = readPreview(root.Context(), s, change)
	if no, answered := errors.AsType[*client.Error](err); answered && no.Code == request.CodeInvalidApproval {
		change.Informed, err = true, nil
	}
	return change, err
}

func loadProposed(file string, s session, inForce *charter.Policy) (*charter.Policy, error) {
	policy, err := charter.LoadPolicy(file, s.Charter().Network, inForce)
	if err == nil && len(policy.Requesters) == 0 {
		err = fmt.Errorf("%s lists no requester, so nobody could withdraw; begin from 'quorate rules show --toml'", file)
	}
	return policy, err
}

func choosePending(s session, now review.Rules, args []string) (charter.Change, error) {
	pending, ok := now.Find(args[0])
	if !ok {
		return charter.Change{}, errNotPending(s.Number(), args[0])
	}
	if pending.Action == charter.Close || pending.Action == charter.Sweep || pending.Action == charter.Assign {
		return charter.Change{}, fmt.Errorf("that change can't be undone, and has its own command: see 'quorate succession %v --help'", pending.Action)
	}
	if pending.Action == charter.Create || pending.Action == charter.Retire {
		return charter.Change{}, fmt.Errorf("that change can't be undone, and has its own command: see 'quorate treasury %v --help'", pending.Action)
	}
	return pending.Change, nil
}

func noteRetired(s session, p *charter.Policy) {
	if s.Committee().WithoutRetired(p) != p {
		fmt.Fprintln(os.Stderr, "This policy lists an identity that has lost its seat, and that counts for nothing. "+
			"With --toml it has a key that nobody holds in that place: put the new key there, or remove the entry.")
	}
}

func errNotPending(treasury uint32, digest string) error {
	if bytes, err := hex.DecodeString(digest); err != nil || len(bytes) != sha256.Size {
		return fmt.Errorf("no pending change has the digest %.80q: a digest has 64 hex digits, so copy it again", digest)
	}
	where := fmt.Sprint("treasury ", treasury)
	if treasury == client.All {
		where = "the whole group"
	}
	return fmt.Errorf("no pending change has the digest %s in %s: it took effect, expired or was overtaken, "+
		"or it is for another treasury, which --treasury must then name; see 'quorate rules show'", digest, where)
}

func headline(s review.Rules) string {
	if s.Paused {
		return fmt.Sprintf("Rules version %d: payouts are paused.%s", s.Version, describeClosure(s))
	}
	if s.GroupPaused {
		return fmt.Sprintf("Rules version %d: payouts are paused in the whole group.%s", s.Version, describeClosure(s))
	}
	return fmt.Sprintf("Rules version %d: payouts are running.%s", s.Version, describeClosure(s))
}

func printPending(now review.Rules, p review.Pending) {
	if c := p.Creating; c != nil {
		fmt.Fprintf(stdout, "create %s\n  treasuries %s\n", p.Name(), review.Numbers(c.First, c.Count))
	} else {
		printChange(now, p.Change)
	}
}

func printChange(now review.Rules, change charter.Change) {
	fmt.Fprintln(stdout, change.Action, review.Digest(change))
	if change.Treasury == charter.Group {
		fmt.Fprintln(stdout, "  for the whole group")
	} else if change.Treasury != 0 || change.Action == charter.Retire {
		fmt.Fprintln(stdout, "  for treasury", change.Treasury)
	}
	switch change.Action {
	case charter.Create:
		fmt.Fprintln(stdout, "  "+strings.Join(review.DescribeCreation(change.Creates), "\n  "))
	case charter.Amend, charter.Repeal:
		fmt.Fprintln(stdout, "  "+describeAmendment(now.Committee, change))
	case charter.Move:
		fmt.Fprintln(stdout, "  "+describeMove(change.Moves))
	case charter.Retire:
		fmt.Fprintln(stdout, "  admit no request ever again, and send all funds, now and later, to", change.Successor)
		fmt.Fprintln(stdout, "  its ids stay here: any other treasury, even the one that gets the funds, would pay them again")
	case charter.SetPolicy:
		fmt.Fprintln(stdout, "  "+strings.Join(review.Diff(now.Policy, change.Policy), "\n  "))
		if r := change.Releases; r.Requests > 0 {
			fmt.Fprintf(stdout, "  + release %d held requests, for %d satoshis\n", r.Requests, r.Amount)
		}
	case charter.Cancel:
		fmt.Fprintln(stdout, "  cancel", describeSelection(change.Cancels))
	case charter.SendBack:
		fmt.Fprintf(stdout, "  send the frozen deposit %s to %s, less its fee\n", change.Returns.Coin.Text(), change.Returns.To)
	case charter.Resume:
		if now.Successor != "" {
			fmt.Fprintln(stdout, "  sends all funds to", now.Successor)
		}
	case charter.Close:
		fmt.Fprintln(stdout, "  admit no request ever again, and never pay those that are held or pending")
	case charter.Sweep:
		if change.Heir == "" {
			fmt.Fprintln(stdout, "  send all funds, now and later, to", change.Successor)
			break
		}
		fmt.Fprintln(stdout, "  send each treasury's funds, now and later, to its own number in the group", change.Successor)
		fmt.Fprintln(stdout, "  even if it was paused at the close, since that pause goes on there; a retired one keeps its address")
		fmt.Fprintln(stdout, "  one that was paused after the close keeps its funds until it is resumed")
	case charter.Assign:
		printAssignments(*change.Assigns)
	}
	if change.Successor != "" && now.Policy != nil && now.Policy.ScreenDeposits {
		fmt.Fprintln(stdout, "  frozen deposits stay here, and follow only once an approver releases them")
	}
}

func printApprovals(s session, p review.Pending) {
	next := p.Action.String()
	switch p.Action {
	case charter.SetPolicy, charter.Cancel:
		next = "rules approve " + review.Digest(p.Change)
	case charter.SendBack:
		next = fmt.Sprintf("frozen return %s --to %s", p.Returns.Coin.Text(), p.Returns.To)
	case charter.Close:
		next = "succession close"
	case charter.Sweep:
		next = "succession sweep SUCCESSOR_CHARTER"
	case charter.Assign:
		next = "succession assign THE_SAME_OPTIONS"
	case charter.Create:
		next = "treasury create THE_SAME_FILES_AND_OPTIONS"
	case charter.Amend:
		next = "members approve " + review.Digest(p.Change)
		if p.Replaces != nil && p.Replaces.Exposed {
			next += " --" + exposedFlag
		}
	case charter.Repeal:
		next = "members cancel"
	case charter.Move:
		next = moveCommand(p.Moves)
	case charter.Retire:
		next = "treasury retire --to ADDRESS"
	}
	if s.number != 0 || strings.HasSuffix(s.treasury, ".0") || p.Action == charter.Retire && s.treasury != "" {
		next += " --treasury " + s.treasury
	}
	fmt.Fprintf(stdout, "%d of %d approvals: %s. Others add theirs with: quorate %s\n", len(p.ApprovedBy), s.Charter().Needs(p.Action), strings.Join(p.ApprovedBy, ", "), next)
}

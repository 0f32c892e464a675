package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
	"quorate/internal/ops/succession"
	"quorate/internal/server/host"
)

func init() {
	cmd := &cobra.Command{Use: "succession", Short: "Close a group, and hand its ids and funds to a successor"}
	cmd.AddCommand(
		closeCommand(),
		exportCommand(), sweepCommand(), salvageCommand(), moveFundsCommand(), checkSalvageCommand(), unassignedCommand(), assignCommand())
	root.AddCommand(cmd)
}

func closeCommand() *cobra.Command {
	cmd := withInheritedChecks(&cobra.Command{
		Use:   "close",
		Short: "Vote to stop admitting requests FOR GOOD",
		Long: `Vote to stop admitting requests FOR GOOD. It can't be undone.

What was admitted is still paid, and known ids are still answered. A new id gets the answer
"closed", which records nothing. Held and pending requests are refused.
The vote closes all of the group's treasuries.`,
		Args: cobra.NoArgs, Annotations: map[string]string{groupByDefault: ""},
	})
	operators := cmd.Flags().Int("operators", 0, "how many the successor will have; needed if operators approve a created treasury's withdrawals")
	return approvalCommand(cmd, func(s session, now review.Rules, args []string) (charter.Change, error) {
		if err := checkWhole(root.Context(), s); err != nil {
			return charter.Change{}, err
		}
		if err := checkOperators(root.Context(), s, *operators); err != nil {
			return charter.Change{}, err
		}
		return chooseAction(charter.Close)(s, now, args)
	})
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export FILE",
		Short: "Write a closed group's ids and outcomes to a handover file",
		Long: `Write a closed group's ids and outcomes to a handover file.
Every operator gets the same file. Give it to 'charter create' and 'init' with --handover.`,
		Args: cobra.ExactArgs(1),
	}
	return withSession(cmd, asOperator, func(ctx context.Context, s session, args []string) error {
		s, err := s.atFirst().forEveryone(ctx)
		if err != nil {
			return err
		}
		var sum succession.Summary
		err = succession.File.Write(args[0], func(to io.Writer) error {
			return readingRequests(ctx, s, func(ctx context.Context, progress func(int64)) (err error) {
				sum, err = succession.Export(ctx, s, to, progress)
				return err
			})
		})
		switch warnOfOutdated(sum); {
		case err != nil:
			return err
		case s.json:
			return printJSON(map[string]any{
				"requests": sum.Requests, "confirmed": sum.Confirmed, "refused": sum.Refused, "unpaid": sum.Unpaid, "digest": fmt.Sprintf("%x", sum.Digest),
				"ambiguous": sum.Ambiguous, "unassigned": sum.Unassigned, "treasuries": max(sum.Treasuries, 1),
			})
		}
		printHandover(sum, "held")
		fmt.Fprintf(stdout, "Wrote %s.\n", args[0])
		return nil
	})
}

func printHandover(sum succession.Summary, unpaid string) {
	fmt.Fprintf(stdout, "requests  %d: %d confirmed, %d refused, %d %s and never to be paid\ndigest    %x\n",
		sum.Requests, sum.Confirmed, sum.Refused, sum.Unpaid, unpaid, sum.Digest)
	if sum.Unassigned > 0 {
		fmt.Fprintf(stdout, "in doubt  %d payments have no id, and %d further requests fit them; see 'quorate succession unassigned' at the successor\n",
			sum.Unassigned, sum.Ambiguous)
	} else if sum.Ambiguous > 0 {
		fmt.Fprintf(stdout, "in doubt  %d further requests, which may have been signed from a deposit that no folder shows\n", sum.Ambiguous)
	}
}

func sweepCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sweep SUCCESSOR_CHARTER",
		Short: "Vote to send all of a closed group's funds to its successor",
		Long: `Vote to send all of a closed group's funds to its successor. It can't be undone.

It first reads every request again, to check that the charter begins with them all, and asks the
ledger whether the address is another group's. The successor's signers must answer too, so put their
directory beside the charter. Compare the fingerprint with the successor's operators before you vote.
If this group is itself a successor, name a folder of each earlier group with --predecessor.

Each treasury's funds go to the successor's treasury with the same number, unless it is retired.`,
		Args: cobra.ExactArgs(1), Annotations: map[string]string{groupByDefault: ""},
	}
	return approvalCommand(withPredecessorFlags(cmd), func(s session, now review.Rules, args []string) (charter.Change, error) {
		successor, err := charter.Load(args[0])
		if err != nil {
			return charter.Change{}, err
		}
		if now.Successor != "" && now.Successor != successor.Address() {
			return charter.Change{}, fmt.Errorf("the funds already go to %s; 'quorate treasury retire --to ADDRESS' changes that", now.Successor)
		}
		if err := checkWhole(cmd.Context(), s); err != nil {
			return charter.Change{}, err
		}
		own, _, err := s.loadDirectory()
		if err != nil {
			return charter.Change{}, err
		}
		change := charter.Change{Action: charter.Sweep, Version: now.Version, Successor: successor.Address()}
		err = checkSuccessor(cmd.Context(), s.atFirst(), successor)
		if err == nil {
			err = checkFounders(cmd, s, successor)
		}
		if err == nil && s.Number() == charter.Group {
			change.Heir, err = successor.AsHeir(), checkGroupsHeir(cmd.Context(), s, successor)
		}
		if err == nil {
			err = checkTakesFunds(cmd.Context(), own, successor, args[0])
		}
		if err == nil && !s.json {
			printCharter(successor)
			fmt.Fprintln(stdout)
		}
		return change, err
	})
}

// checkFounders fails if a successor has an identity that a group before this one has retired.
func checkFounders(cmd *cobra.Command, s session, successor *charter.Charter) error {
	known, err := s.knownGroups(cmd)
	if err != nil {
		return err
	}
	earlier, err := known.lastMembersBefore(cmd.Context(), s.Charter())
	if err != nil {
		return err
	}
	return succession.CheckFounders(earlier, successor)
}

func checkSuccessor(ctx context.Context, s session, successor *charter.Charter) error {
	s, err := s.forEveryone(ctx)
	if err != nil {
		return err
	}
	return readingRequests(ctx, s, func(ctx context.Context, progress func(int64)) error {
		sum, err := succession.Check(ctx, s, successor, progress)
		if err != nil {
			return err
		}
		warnOfOutdated(sum)
		nodes, err := s.openLedgers(successor)
		if err != nil {
			return err
		}
		defer nodes.close()
		return host.CheckAddress(ctx, nodes.of(successor.Wallet().Script()), successor)
	})
}

// readingRequests runs work for as long as it makes progress, and shows that.
func readingRequests(ctx context.Context, s session, work func(ctx context.Context, progress func(read int64)) error) error {
	ctx, alive, stop := s.patient(ctx)
	defer stop()
	show, finish := newProgress("requests read", -1)
	defer finish()
	return classify(work(ctx, func(read int64) { alive(); show(read) }))
}

// addPredecessor returns c as the successor of the group behind a handover file.
func addPredecessor(c *charter.Charter, path string) (*charter.Charter, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	if c, err = succession.Charter(c, file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func describePredecessor(c *charter.Charter) string {
	if kind := c.Predecessor.Salvage; kind != "" {
		return fmt.Sprintf("%s; salvaged, %s", describeHandover(c), kind)
	}
	return describeHandover(c)
}

func describeHandover(c *charter.Charter) string {
	switch p := c.Predecessor; {
	case p.Treasuries > 0:
		return fmt.Sprintf("%s, with %d requests in %d treasuries and the digest %x", p.Address, p.Requests, p.Treasuries, p.Digest)
	case c.IsSuccessor():
		return fmt.Sprintf("%s, with %d requests and the digest %x", p.Address, p.Requests, p.Digest)
	}
	return "none; every id is new to this group"
}

func describeClosure(s review.Rules) string {
	switch {
	case s.Successor != "" && s.Policy == nil:
		return " The group is closed, and each treasury's funds go to its own number in the group " + s.Successor + "."
	case s.Closed && s.Policy == nil:
		return " The group is closed: it admits no new request."
	case s.Successor != "" && s.Paused:
		return " The treasury is closed, and its funds go to " + s.Successor + " once it is resumed."
	case s.Successor != "":
		return " The treasury is closed, and its funds go to " + s.Successor + "."
	case s.Closed:
		return " The treasury is closed: it admits no new request."
	}
	return ""
}

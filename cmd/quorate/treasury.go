package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
	"quorate/internal/server/api/wire"
)

func init() {
	cmd := &cobra.Command{Use: "treasury", Short: "Create, retire and list a group's treasuries"}
	cmd.AddCommand(treasuryCreateCommand(), treasuryRetireCommand(), treasuryListCommand())
	root.AddCommand(cmd, depositListCommand())
}

func treasuryCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create POLICY_FILE...",
		Short: "Vote to create a treasury for each policy",
		Long: `Vote to create a treasury for each policy, up to 1,000 at a time. They get the group's next numbers.
Every operator gives the same files in the same order. Once the treasuries exist, the same command
only says so. To create more with the same policies, give --first.`,
		Args:        cobra.MinimumNArgs(1),
		Annotations: map[string]string{wholeGroup: ""},
	}
	copies := cmd.Flags().Int("copies", 1, "create this many treasuries for each policy")
	first := cmd.Flags().Uint32("first", 0, "the `number` that the first of them must get (default: the next)")
	return approvalCommand(withInheritedChecks(cmd), func(s session, now review.Rules, files []string) (change charter.Change, err error) {
		if *copies < 1 || *copies > charter.MaxCreated/len(files) {
			return change, usageError("one vote creates 1 to %d treasuries", charter.MaxCreated)
		}
		var policies []*charter.Policy
		for _, file := range files {
			policy, err := loadProposed(file, s, nil)
			if err != nil {
				return change, err
			}
			policies = append(policies, slices.Repeat([]*charter.Policy{policy}, *copies)...)
		}
		creation, err := now.Creation(*first, policies)
		return charter.Change{Action: charter.Create, Version: now.Version, Creates: creation}, err
	})
}

func treasuryRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire --treasury NAME.N --to ADDRESS",
		Short: "Vote to close a treasury for good, and to send its funds to an address",
		Long: `Vote to close a treasury for good, and to send its funds, now and later, to an address.
Its ids still answer, and its number is never used again. Another vote can change the address.
The ids don't move with the funds: any other treasury that is sent a paid id pays it again.
If the address could be a group's, every other group in the directory is asked whether it has closed that wallet.
So are the earlier groups that a successor's charter names: give their folders with --predecessor.`,
		Args: cobra.NoArgs,
	}
	to := cmd.Flags().String("to", "", "`address` that gets the funds")
	withNeighbourFlags(cmd)
	return approvalCommand(withInheritedChecks(cmd), func(s session, now review.Rules, _ []string) (charter.Change, error) {
		if *to == "" || s.treasury == "" {
			return charter.Change{}, usageError("name the treasury with --treasury, and where its funds go with --to")
		}
		change := charter.Change{Action: charter.Retire, Version: now.Version, Successor: *to}
		if now.Closed {
			return change, nil
		}
		return change, checkInherited(cmd.Context(), cmd, s, "treasury retire") // it closes, and so lets the handover be passed on
	})
}

func treasuryListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the treasuries that the key may read", Args: cobra.NoArgs}
	return withSession(cmd, asReader, func(ctx context.Context, s session, _ []string) error {
		var from uint32
		return printPages(ctx, s, "treasury\tstate\tbalance\taddresses", func(ctx context.Context) ([]wire.Treasury, bool, error) {
			page, err := s.Treasuries(ctx, from, wire.MaxPage)
			from = page.Next
			return page.Treasuries, page.More, err
		}, func(t wire.Treasury) string {
			state := "running"
			if t.Closed {
				state = "closed"
			} else if t.Paused {
				state = "paused"
			}
			return fmt.Sprintf("%d\t%s\t%d\t%d", t.Treasury, state, t.Balance, t.Addresses)
		})
	})
}

func depositListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "deposits", Short: "List a treasury's deposits, oldest first", Args: cobra.NoArgs}
	return withSession(cmd, asReader, ofOneTreasury(func(ctx context.Context, s session, _ []string) error {
		var after uint64
		return printPages(ctx, s, "coin\tamount\taddress\taddress_index\torigin\tconfirmed_at", func(ctx context.Context) ([]client.Deposit, bool, error) {
			page, err := s.Deposits(ctx, after, wire.MaxPage)
			after = page.Next
			return page.Deposits, page.More, err
		}, func(d client.Deposit) string {
			return fmt.Sprintf("%s:%d\t%d\t%s\t%d\t%s\t%s", d.TxID, d.Index, d.Amount, d.Address, d.AddressIndex, d.Origin, wire.TimeCell(d.ConfirmedAt))
		})
	}))
}

// printPages prints a list with a line for each item: as JSON, or as text under a header.
func printPages[T any](ctx context.Context, s session, header string, next func(context.Context) (items []T, more bool, err error), text func(T) string) error {
	for more, first := true, true; more; first = false {
		items, err := ask(ctx, s, func(ctx context.Context) (items []T, err error) {
			items, more, err = next(ctx)
			return items, err
		})
		if err != nil {
			return err
		}
		if first && !s.json {
			fmt.Fprintln(stdout, header)
		}
		for _, item := range items {
			if !s.json {
				fmt.Fprintln(stdout, text(item))
			} else if err := printJSON(item); err != nil {
				return err
			}
		}
	}
	return nil
}

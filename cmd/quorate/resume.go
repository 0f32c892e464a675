package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
	"quorate/internal/server/api/wire"
)

func resumeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "resume", Short: "Show what a resume would pay, and vote for it", Args: cobra.NoArgs}
	cmd.Annotations = map[string]string{groupByDefault: "", groupIfPaused: ""}
	return approvalCommand(withInheritedChecks(cmd), chooseAction(charter.Resume))
}

// showDue reads what a resume would pay, and prints that unless the output is JSON.
func showDue(ctx context.Context, s session) (*review.Due, error) {
	due, err := readDue(ctx, s)
	if err == nil && !s.json {
		printDues(due)
	}
	return due, err
}

// readDue needs only the totals. Statuses can't always be read while the ledger is out of reach, and a resume mustn't hang on that.
func readDue(ctx context.Context, s session) (*review.Due, error) {
	balance, err := ask(ctx, s, s.Balance)
	if err != nil {
		return nil, err
	}
	if s, err = s.forEveryone(ctx); err != nil {
		return nil, err
	}
	due := review.DueIn(balance)
	if _, err := ask(ctx, s, func(ctx context.Context) (any, error) { return nil, due.FindLargest(ctx, s.List) }); err != nil {
		fmt.Fprintln(os.Stderr, "Not all the waiting requests could be listed:", err)
	}
	return due, nil
}

func printDues(due *review.Due) {
	fmt.Fprintf(stdout, "  pays %d satoshis, for %d waiting requests\n", due.Amount, due.Requests)
	printDue(due.Largest)
	if rest := due.Unnamed(); rest > 0 {
		fmt.Fprintf(stdout, "    %d satoshis for others; see 'quorate list --status received'\n", rest)
	}
	if len(due.Returning) > 0 {
		fmt.Fprintf(stdout, "  holds %d satoshis, for %d requests, but will pay these as soon as the funds and the volume limit allow:\n", due.Held, due.HeldRequests)
		printDue(due.Returning)
	} else if due.HeldRequests > 0 {
		fmt.Fprintf(stdout, "  does not pay %d satoshis, for %d held requests\n", due.Held, due.HeldRequests)
	}
}

// showGroupDue is showDue for each treasury that the end of the group's pause would let pay. It returns their sum.
func showGroupDue(ctx context.Context, group session) (*review.Due, error) {
	var numbers []uint32
	err := visitTreasuries(ctx, group, func(t wire.Treasury) error {
		if t.Due {
			numbers = append(numbers, t.Treasury)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	dues, err := review.ReadDues(ctx, numbers, func(ctx context.Context, n uint32) (*review.Due, error) {
		s := group
		s.Client = s.Treasury(n)
		return readDue(ctx, s)
	})
	if err != nil {
		return nil, err
	}
	sum := new(review.Due)
	for i, due := range dues {
		sum.Add(due)
		if !group.json {
			fmt.Fprintf(stdout, "  in treasury %d:\n", numbers[i])
			printDues(due)
		}
	}
	return sum, nil
}

// noteOwnPauses names the treasuries that stay paused in a group that is not.
func noteOwnPauses(ctx context.Context, s session) {
	const named = 20
	var paused []uint32
	err := visitTreasuries(ctx, s, func(t wire.Treasury) error {
		if t.Paused {
			paused = append(paused, t.Treasury)
		}
		return nil
	})
	if err != nil {
		fmt.Fprintln(os.Stderr, "The treasuries that have a pause of their own could not be listed:", err)
	} else if paused != nil {
		fmt.Fprintf(os.Stderr, "%d treasuries keep a pause of their own, among them %v. Resume each with --treasury NAME.N.\n",
			len(paused), paused[:min(len(paused), named)])
	}
}

func visitTreasuries(ctx context.Context, s session, visit func(wire.Treasury) error) (err error) {
	for page := (client.Treasuries{More: true}); page.More && err == nil; {
		page, err = ask(ctx, s, func(ctx context.Context) (client.Treasuries, error) {
			return s.Treasuries(ctx, page.Next, wire.MaxPage)
		})
		for i := 0; i < len(page.Treasuries) && err == nil; i++ {
			err = visit(page.Treasuries[i])
		}
	}
	return err
}

func printDue(requests []client.Result) {
	for _, r := range requests {
		fmt.Fprintf(stdout, "    %d satoshis to %s, for %s's %q\n", r.Amount, r.Address, r.Requester, r.ID)
	}
}

package main

import (
	"context"
	"fmt"
	"os"

	"quorate/internal/review"
)

// showDue reads what a resume would pay, and prints that unless the output is JSON.
//
// Statuses can't always be read while the ledger is out of reach, and a resume mustn't hang on that.
// So it needs only the totals.
func showDue(ctx context.Context, s session) (*review.Due, error) {
	balance, err := ask(ctx, s, s.Balance)
	if err != nil {
		return nil, err
	}
	due := review.DueIn(balance)
	if _, err := ask(ctx, s, func(ctx context.Context) (any, error) { return nil, due.FindLargest(ctx, s.List) }); err != nil {
		fmt.Fprintln(os.Stderr, "Not all the waiting requests could be listed:", err)
	}
	if s.json {
		return due, nil
	}
	fmt.Printf("  pays %d satoshis, for %d waiting requests\n", due.Amount, due.Requests)
	for _, r := range due.Largest {
		fmt.Printf("    %d satoshis to %s, for %s's %q\n", r.Amount, r.Address, r.Requester, r.ID)
	}
	if rest := due.Unnamed(); rest > 0 {
		fmt.Printf("    %d satoshis for others; see 'quorate list --status received'\n", rest)
	}
	if due.HeldRequests > 0 {
		fmt.Printf("  does not pay %d satoshis, for %d held requests\n", due.Held, due.HeldRequests)
	}
	return due, nil
}

package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/members"
	"quorate/internal/ops/review"
	"quorate/internal/server/api/wire"
)

func rulesHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "history", Short: "Show each change of the rules, with its time and its voters", Args: cobra.NoArgs,
		Long: `Show each change of a treasury's rules, with its time and its voters.
The group's own changes, such as new treasuries and pauses of all, are at --treasury NAME.all.`,
	}
	return withSession(cmd, asReader, ofOneTreasury(func(ctx context.Context, s session, _ []string) (err error) {
		var before *charter.Policy // nil until it is known
		var seats members.History
		none := true
		err = s.eachChange(ctx, 0, func(m client.Amendment) (err error) {
			if m.Version == 1 && s.Number() == 0 {
				before = &s.Charter().Policy
			}
			none = false
			before, err = printAmendment(s, m, before, &seats)
			return err
		})
		if err == nil && none && !s.json {
			fmt.Fprintln(stdout, "No change of the rules is on record.")
		}
		return err
	}))
}

// eachChange goes through the history of the rules, from a version on.
func (s session) eachChange(ctx context.Context, version uint64, take func(client.Amendment) error) (err error) {
	for page := (client.RulesHistory{Next: version, More: true}); page.More && err == nil; {
		page, err = ask(ctx, s, func(ctx context.Context) (client.RulesHistory, error) { return s.RulesHistory(ctx, page.Next, 0) })
		for i := 0; i < len(page.Changes) && err == nil; i++ {
			err = take(page.Changes[i])
		}
	}
	return err
}

// printAmendment returns the policy that was in force after it.
func printAmendment(s session, m client.Amendment, before *charter.Policy, seats *members.History) (*charter.Policy, error) {
	if s.json {
		return nil, printJSON(m)
	}
	told, err := review.DecodeChange(s.Charter().Network, m.Version-1, m.Change)
	if err != nil {
		return nil, err
	}
	committee := seats.Next(s.Committee(), told.Change, m.Voided)
	if m.FirstPolicy != nil {
		if before, err = review.DecodePolicy(s.Charter().Network, *m.FirstPolicy); err != nil {
			return nil, err
		}
	}
	fmt.Fprintf(stdout, "version %d at %s, voted by %s\n", m.Version, wire.TimeCell(m.Time), strings.Join(m.Voters, ", "))
	if told.Policy != nil && before == nil {
		fmt.Fprintf(stdout, "%v %s\n  %s\n", told.Action, told.Name(), strings.Join(review.Describe(told.Policy), "\n  "))
	} else if m.WithheldIDs > 0 && told.Cancels != nil {
		fmt.Fprintf(stdout, "%v %s\n  cancel %d of %s's ids, which this key may not see\n", told.Action, m.Change.Digest, m.WithheldIDs, told.Cancels.Requester)
	} else if told.Treasury != s.Number() { // its digest covers a version of those other rules
		fmt.Fprintf(stdout, "%v %s\n  for the whole group\n", told.Action, m.Change.Digest)
	} else {
		printPending(review.Rules{Policy: before, Committee: committee}, told)
	}
	if m.Voided {
		fmt.Fprintln(stdout, "  It could no longer take effect, and changed nothing.")
	} else if told.Policy != nil {
		before = told.Policy
	}
	fmt.Fprintln(stdout)
	return before, nil
}

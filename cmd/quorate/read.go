package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/ops/listing"
	"quorate/internal/server/api/wire"
)

func init() {
	root.AddCommand(statusCommand(), balanceCommand(), listCommand(), eventsCommand())
}

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status [--id] ID...",
		Short: "Show how far a request has come, and why it waits",
		Long:  "Show how far a request has come, and why it waits. The exit code is 1 if an id is unknown or was refused, and 3 if one is ambiguous.",
	}
	flagged := cmd.Flags().StringArray("id", nil, "the request's `id`; may be repeated")
	via := cmd.Flags().String("via", "", "ask only this `member`'s signer, and take its word")
	whose := cmd.Flags().String("requester", "", "with an operator's or a reader's key, the `name` whose ids these are")
	cmd.MarkFlagsMutuallyExclusive("requester", "via")
	offerReceipts(cmd)
	show := func(ctx context.Context, s session, args []string) error {
		ids := append(*flagged, args...)
		if len(ids) == 0 {
			return usageError("name a request with --id")
		}
		results, err := ask(ctx, s, func(ctx context.Context) ([]client.Result, error) {
			if *via == "" {
				return s.StatusOf(ctx, *whose, ids...)
			}
			signer, err := s.member(*via)
			if err != nil {
				return nil, err
			}
			return s.StatusVia(ctx, signer, ids...)
		})
		if no, answered := errors.AsType[*client.Error](err); answered && no.Field == "requester" && *whose == "" {
			err = fmt.Errorf("%w. Give --requester NAME", err)
		}
		if *via == "" {
			s.countConfirmations(ctx, results)
		}
		for _, r := range results {
			err = errors.Join(err, printResult(s, r))
			switch {
			case r.Status == client.Unknown && r.Error == nil:
				err = errors.Join(err, fmt.Errorf("the treasury has no request with the id %q", r.ID))
			case r.Status == client.Refused:
				err = errors.Join(err, fmt.Errorf("the request %q was refused", r.ID))
			}
			err = errors.Join(err, requireReceipt(s, r))
		}
		return err
	}
	return withSession(cmd, asReader, func(ctx context.Context, s session, args []string) error {
		if *via != "" { // it must work without a quorum
			return show(ctx, s, args)
		}
		return ofOneTreasury(show)(ctx, s, args)
	})
}

func balanceCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "balance", Short: "Show the treasury's money and work", Args: cobra.NoArgs}
	return withSession(cmd, asReader, ofOneTreasury(func(ctx context.Context, s session, _ []string) error {
		if s.Number() == client.All {
			return usageError("a balance belongs to one treasury: name its number, or see 'quorate treasury list'")
		}
		b, err := ask(ctx, s, s.Balance)
		if err != nil {
			return err
		}
		home := s.Committee().Wallet().Of(s.Number(), false).Address()
		if s.json {
			return printJSON(struct {
				Address string `json:"address"`
				client.Balance
			}{home, b})
		}
		_, err = fmt.Fprintf(stdout, `address    %s
balance    %d satoshis
available  %d satoshis
pending    %d satoshis
owed       %d satoshis
held       %d satoshis, for %d requests
in review  %d satoshis, for %d requests
coins      %d
waiting    %d requests
in flight  %d transactions
fee rate   %d satoshis a vbyte
`, home, b.Balance, b.Available, b.Pending, b.Owed, b.Held, b.HeldRequests, b.InReview, b.InReviewRequests, b.Coins, b.Waiting, b.InFlight, b.FeeRate)
		if err == nil && b.Screened > 0 {
			_, err = fmt.Fprintf(stdout, "frozen     %d satoshis, in %d deposits that are in no other figure\n", b.Frozen, b.FrozenCoins)
		}
		return err
	}))
}

func listCommand() *cobra.Command {
	var query client.Query
	cmd := &cobra.Command{Use: "list", Short: "List requests, oldest first", Args: cobra.NoArgs}
	cmd.Flags().TextVar(&query.Status, "status", client.Unknown, "only requests with this `status`: received, committed, submitted, confirmed or refused")
	cmd.Flags().Lookup("status").DefValue = ""
	cmd.Flags().StringVar(&query.Requester, "requester", "", "with an operator's key, only this requester's")
	cmd.Flags().Uint64Var(&query.After, "after", 0, "begin after the request with this `number`")
	timeFlag(cmd, &query.Since, "since", "only requests received at this `time` or date or later, and those with no time that may have been")
	cmd.Flags().BoolVar(&query.Newest, "newest", false, "list the newest first")
	limit := cmd.Flags().Uint("limit", 100, "the most to list; 0 lists all")
	return withSession(cmd, asReader, ofOneTreasury(func(ctx context.Context, s session, _ []string) error {
		s, err := s.forReading(ctx, query.Requester)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		list := func(ctx context.Context, q client.Query) (client.Page, error) {
			return ask(ctx, s, func(ctx context.Context) (client.Page, error) { return s.List(ctx, q) })
		}
		last, timeless := listing.End(ctx, list), 0
		defer func() {
			if timeless > 0 && !query.Since.IsZero() {
				fmt.Fprintf(os.Stderr, "%d of these may be older than --since. They have no time, because they were inherited or are from before release 0.5.0.\n", timeless)
			}
		}()
		for listed := uint(0); *limit == 0 || listed < *limit; {
			if query.Limit = wire.MaxPage; *limit > 0 {
				query.Limit = int(min(*limit-listed, wire.MaxPage))
			}
			page, err := list(ctx, query)
			for _, r := range page.Results {
				err = errors.Join(err, printResult(s, r))
				if r.ReceivedAt.IsZero() {
					timeless++
				}
			}
			if err != nil || !page.More || *limit == 0 && !query.Newest && last(page) {
				return err
			}
			listed, query.After = listed+uint(len(page.Results)), page.Next
		}
		fmt.Fprintf(os.Stderr, "There may be more: add --after %d, or --limit 0 for all.\n", query.After)
		return nil
	}))
}

var errCaughtUp = errors.New("caught up")

func eventsCommand() *cobra.Command {
	var filter client.Filter
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Follow changes of status and deposits",
		Long:  "Follow changes of status and deposits, from now or from a cursor. A cursor is good at every signer.",
		Args:  cobra.NoArgs,
	}
	after := cmd.Flags().Uint64("after", 0, "begin after this `cursor`; 0 is the start (default: now)")
	follow := cmd.Flags().Bool("follow", true, "keep waiting for events; --follow=false stops at the present")
	statuses := cmd.Flags().StringSlice("status", nil, "only changes to these `statuses`")
	without := cmd.Flags().UintSlice("without", nil, "at NAME.all, go on though the treasuries with these `numbers` have dropped the key")
	cmd.Flags().BoolVar(&filter.Deposits, "deposits", true, "include deposits")
	cmd.Flags().BoolVar(&filter.Transactions, "transactions", false, "include each confirmed transaction, with its kind and fee")
	cmd.Flags().BoolVar(&filter.Uncredited, "uncredited", false, "include each payment to a closed wallet")
	cmd.Flags().StringVar(&filter.Requester, "requester", "", "with an operator's key, only this requester's")
	return withSession(cmd, asReader, ofOneTreasury(func(parent context.Context, s session, _ []string) error {
		for _, name := range *statuses {
			status, err := request.ParseStatus(name)
			if err != nil {
				return usageError("--status: %v", err)
			}
			filter.Statuses = append(filter.Statuses, status)
		}
		for _, n := range *without {
			if n >= uint(client.All) {
				return usageError("--without: no treasury has the number %d", n)
			}
			filter.Without = append(filter.Without, uint32(n))
		}
		s, err := s.forReading(parent, filter.Requester)
		if err != nil {
			return err
		}
		filter.Requester = cmp.Or(filter.Requester, s.whose)
		now, err := ask(parent, s, s.Balance)
		if err != nil {
			return err
		}
		if !cmd.Flags().Changed("after") {
			*after = now.Cursor
		}
		return s.printEvents(parent, s.Events, filter, *after, now.Cursor, *follow)
	}))
}

type eventStream func(ctx context.Context, after uint64, f client.Filter, each func(client.Event) error) error

// printEvents prints those between two cursors, and all later ones if it is to follow.
func (s session) printEvents(parent context.Context, events eventStream, filter client.Filter, after, present uint64, follow bool) error {
	ctx, silence, stop := s.timed(parent)
	defer stop()
	err := events(ctx, after, filter, func(e client.Event) error {
		heartbeat := e.Cursor != nil && *e.Cursor == after
		if !heartbeat || after >= present { // a signer that can't read old events still sends heartbeats
			silence.Stop() // the output's reader may take its time
			defer silence.Reset(s.timeout)
		}
		if !heartbeat {
			if err := printEvent(s, e); err != nil || e.Cursor == nil {
				return err
			}
		}
		if after = *e.Cursor; !follow && after >= present {
			return errCaughtUp
		}
		return parent.Err()
	})
	switch {
	case errors.Is(err, errCaughtUp), follow && parent.Err() != nil:
		return nil
	case parent.Err() != nil:
		return exitError{fmt.Errorf("stopped before the present; the last whole run of events ended at cursor %d", after), exitUnknown}
	case ctx.Err() != nil && after < present:
		err = fmt.Errorf("%w\nThe events after cursor %d did not come. If they are old, check that the signers can read their archives", err, after)
	}
	return classify(err)
}

func printEvent(s session, e client.Event) (err error) {
	switch {
	case s.json && e.Request != nil:
		return printJSON(map[string]jsonResult{"request": newJSONResult(*e.Request)})
	case s.json:
		return printJSON(e)
	case e.Request != nil:
		return printResult(s, *e.Request)
	case e.Deposit != nil:
		var origin string
		if from := e.Deposit.Origin; from != "" && from != ledger.Outside.String() {
			origin = ", from " + from
		}
		_, err = fmt.Fprintf(stdout, "deposit of %d satoshis in %s:%d (settled %s)%s\n", e.Deposit.Amount, e.Deposit.TxID, e.Deposit.Index,
			cmp.Or(wire.TimeCell(e.Deposit.ConfirmedAt), "at an unknown time"), origin)
	case e.Transaction != nil:
		t, parent := e.Transaction, ""
		if t.SpeedsUp != "" {
			parent = " of " + t.SpeedsUp
		}
		_, err = fmt.Fprintf(stdout, "%s %s%s, fee %d, settled %s\n", t.Kind, t.TxID, parent, t.Fee, wire.TimeCell(t.ConfirmedAt))
	case e.Uncredited != nil:
		p := e.Uncredited
		_, err = fmt.Fprintf(stdout, "not credited: %d satoshis in %s, to %s (index %d) in the closed wallet %d\n", p.UncreditedAmount, p.Coin, p.Address, p.AddressIndex, p.Wallet)
	case e.Cursor != nil:
		_, err = fmt.Fprintf(stdout, "cursor %d\n", *e.Cursor)
	}
	return err
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/outfile"
	"quorate/internal/core/request"
	"quorate/internal/ops/payouts"
)

const keepResults = "Mend earlier results, and never move them away: they are what stops a second payment"

// fileSummary is what withdraw --file prints.
type fileSummary struct {
	Rows      int   `json:"rows"`
	New       int   `json:"new"`
	NewAmount int64 `json:"new_amount"`
	Fees      int64 `json:"expected_fees,omitzero"`
	Ambiguous int   `json:"ambiguous,omitzero"`
	LeftOut   int   `json:"left_out,omitzero"`
	payouts.Tally
	Results string `json:"results,omitempty"`
}

// bindStatement adds the flags with which a payer says what a file leaves open, and returns their reader.
func bindStatement(cmd *cobra.Command) func() (payouts.Statement, error) {
	var s payouts.Statement
	flags := cmd.Flags()
	flags.StringSliceVar(&s.Ignore, "ignore", nil, "the file's other `columns` that don't decide what is paid, by name or number")
	flags.StringArrayVar(&s.Only, "only", nil, "pay only the rows with this `column=value`; repeat it for more values or columns")
	total := flags.Int64("total-sats", 0, "the sum of the file's payouts by your own books, in `satoshis`")
	rows := flags.Int64("rows", 0, "the `number` of the file's payouts by your own books")
	flags.IntVar(&s.Repeats, "repeats", 0, "the `number` of rows that look like earlier payments, and are to be paid again")
	for _, name := range []string{"ignore", "only", "total-sats", "rows", "repeats"} {
		cmd.MarkFlagsMutuallyExclusive("id", name)
	}
	return func() (payouts.Statement, error) {
		if flags.Changed("total-sats") {
			s.Total = total
		}
		if flags.Changed("rows") {
			s.Rows = rows
		}
		if min(*total, *rows, int64(s.Repeats)) < 0 {
			return s, usageError("--total-sats, --rows and --repeats can't be negative")
		}
		if slices.ContainsFunc(s.Only, func(test string) bool { return !strings.Contains(test, "=") }) {
			return s, usageError("--only takes a column and a value, as in approved=yes")
		}
		return s, nil
	}
}

func withdrawFile(ctx context.Context, s session, f withdrawFlags, until client.Status) error {
	beside := payouts.ResultsBeside(f.file)
	results := cmp.Or(f.results, beside)
	records := payouts.RecordsOf(f.file, results)
	file, err := readPayouts(s, f, records)
	if err != nil {
		return err
	}
	records.Timeout = s.timeout
	records.Sender = payouts.Sender{Charter: s.Charter(), Treasury: s.config.Treasury}
	if records.Sender.Requester, err = requesterName(ctx, s); err != nil {
		return beforeSending(err)
	}
	if !f.dryRun {
		if err := records.TakeTurn(ctx); err != nil {
			return fmt.Errorf("nothing was sent: %w", classify(err))
		}
		defer records.EndTurn()
	}
	if err := records.Recall(ctx, file, s.Charter().Network, beside, payouts.ResultsBehind(f.file)); errors.Is(err, payouts.ErrHeld) {
		return fmt.Errorf("nothing was sent: %w", classify(err))
	} else if err != nil {
		return fmt.Errorf("can't compare the file with its earlier results: %w\n%s", err, keepResults)
	}
	plan, err := prepare(ctx, s, records.Sender, file)
	if err != nil {
		return fmt.Errorf("%s: %w", f.file, err)
	}
	rows := file.Rows
	summary := fileSummary{LeftOut: file.LeftOut, Rows: len(rows), New: plan.New, NewAmount: plan.NewAmount, Fees: plan.Fees, Ambiguous: plan.Ambiguous, Tally: plan.Tally()}
	if !s.json {
		summary.announce(f.file)
	}
	if f.dryRun {
		return summary.reportDryRun(s.json)
	}
	if err := payAndRecord(ctx, s, plan, until, records); err != nil {
		return err
	}
	summary.Tally, summary.Results = plan.Tally(), results
	if err := summary.report(s.json, until); err != nil {
		return fmt.Errorf("%w%s", err, whyOpen(plan))
	}
	return nil
}

func (f fileSummary) announce(path string) {
	fmt.Fprintf(stdout, "%s: %d rows, %d sent before, %d new for %d satoshis\n", path, f.Rows, f.Rows-f.New, f.New, f.NewAmount)
	if f.LeftOut > 0 {
		fmt.Fprintf(stdout, "--only leaves out %d more.\n", f.LeftOut)
	}
	if f.Ambiguous > 0 {
		fmt.Fprintf(stdout, "%d of the new rows may have been paid before, under another name or by an earlier group.\n", f.Ambiguous)
	}
}

// whyOpen returns a line on the first unfinished row that has a reason, since waiting may not be enough for it.
func whyOpen(plan *payouts.Plan) string {
	for i, r := range plan.Results {
		if r.Waiting != "" {
			return fmt.Sprintf("\nRow %d waits: %s", plan.Rows[i].Line, r.Waiting)
		} else if r.Status == client.Unknown && r.Error != nil {
			return fmt.Sprintf("\nRow %d is open: %v", plan.Rows[i].Line, r.Error.Err())
		}
	}
	return ""
}

func readPayouts(s session, f withdrawFlags, records *payouts.Records) (*payouts.File, error) {
	file, err := os.Open(f.file)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	in, _ := file.Stat()
	for _, results := range records.Places() {
		if out, err := os.Stat(results); err == nil && os.SameFile(in, out) {
			return nil, usageError("--results would overwrite the file to pay")
		}
		if err := payouts.ResultFile.Check(results); errors.Is(err, outfile.ErrInTheWay) {
			return nil, fmt.Errorf("nothing was sent: %w\nBut if it once had this file's results, save it as CSV with all their columns. %s", err, keepResults)
		} else if err != nil {
			return nil, fmt.Errorf("nothing was sent: %w", err)
		}
	}
	loaded, err := payouts.Load(file, s.Charter().Network, f.statement)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.file, err)
	}
	return loaded, nil
}

// requesterName returns the name that the session's key has or had as a requester.
func requesterName(ctx context.Context, s session) (string, error) {
	ctx, _, stop := s.patient(ctx)
	defer stop()
	own, err := s.Name(ctx)
	name := cmp.Or(own.Name, own.Former)
	if err == nil && name == "" {
		err = request.Errorf(client.CodeKeyNotListed, "key", "the policy doesn't list this key as a requester's")
	}
	return name, err
}

func prepare(ctx context.Context, s session, sender payouts.Sender, file *payouts.File) (*payouts.Plan, error) {
	ctx, alive, stop := s.patient(ctx)
	defer stop()
	show, finish := newProgress("rows and earlier requests checked", -1)
	defer finish()
	plan, err := payouts.Prepare(ctx, s, sender, file, func(read int64) { alive(); show(read) })
	return plan, beforeSending(err)
}

// beforeSending keeps an error from reading as a no for the rows that an earlier run sent.
func beforeSending(err error) error {
	if _, unseen := errors.AsType[*client.Error](err); unseen {
		return exitError{fmt.Errorf("%w\nRows that were sent before may still be paid. Run this again with the same ids, never new ones, and a key that the policy lists", err), exitUnknown}
	} else if errors.Is(err, payouts.ErrOnTheirWay) {
		return exitError{err, exitUnknown}
	}
	return classify(err)
}

func payAndRecord(ctx context.Context, s session, plan *payouts.Plan, until client.Status, records *payouts.Records) error {
	sent := false
	moved, err := records.Keep(ctx, plan, func() {
		sent = true
		ctx, alive, stop := s.patient(ctx)
		defer stop()
		show, finish := newProgress(until.String(), int64(len(plan.Rows)))
		defer finish()
		plan.Pay(ctx, until, func(done int) { alive(); show(int64(done)) })
		if ctx.Err() != nil {
			lookOnceMore(ctx, s, plan)
		} else {
			s.itemize(ctx, plan.Results, alive)
		}
	})
	if moved != "" {
		fmt.Fprintf(os.Stderr, "The earlier results were edited, know more, or are another requester's, treasury's or run's. They are now in %s\n", moved)
	}
	switch {
	case err == nil:
		return nil
	case sent:
		return exitError{fmt.Errorf("rows were sent, so run the same file again: %w", err), exitUnknown}
	}
	return fmt.Errorf("nothing was sent: %w", classify(err))
}

// lastLookPatience is short, because the command's own wait is over, or it has been interrupted.
const lastLookPatience = 3 * time.Second

// lookOnceMore brings the results up to date after ctx has ended.
func lookOnceMore(ctx context.Context, s session, plan *payouts.Plan) {
	s.clientFlags = &clientFlags{timeout: min(s.timeout, lastLookPatience)}
	ctx, alive, stop := s.patient(context.WithoutCancel(ctx))
	defer stop()
	if err := plan.Refresh(ctx, alive); err != nil {
		fmt.Fprintf(os.Stderr, "Unfinished rows may have got further than the results say, and some fees and times are missing: %v\n", err)
		return
	}
	s.itemize(ctx, plan.Results, alive)
}

func (f fileSummary) report(asJSON bool, until client.Status) error {
	if !asJSON {
		fmt.Fprintf(stdout, "%d confirmed, %d pending, %d refused, %d unknown. Each row is in %s\n", f.Confirmed, f.Pending, f.Refused, f.Unknown, f.Results)
	} else {
		_ = printJSON(f) // stdout keeps the error
	}
	switch {
	case stdout.err() != nil: // a payment must never look like a no
		return exitError{fmt.Errorf("each row's outcome is in %s, but: %w", f.Results, stdout.err()), exitUnknown}
	case f.Unknown > 0 || f.Pending > 0 && until == client.Confirmed:
		return exitError{fmt.Errorf("stopped with %d rows unfinished; run the same file again, which pays nothing twice", f.Unknown+f.Pending), exitUnknown}
	}
	return f.refusals()
}

func (f fileSummary) reportDryRun(asJSON bool) error {
	if asJSON {
		return errors.Join(printJSON(f), f.refusals())
	}
	if f.New < f.Rows {
		fmt.Fprintf(stdout, "Of those sent before, %d are confirmed, %d pending and %d refused.\n", f.Confirmed, f.Pending, f.Refused)
	}
	if f.New > 0 {
		fmt.Fprintf(stdout, "Expected fees: %d satoshis.\n", f.Fees)
	}
	fmt.Fprintln(stdout, "Dry run: nothing was sent.")
	return f.refusals()
}

func (f fileSummary) refusals() error {
	if f.Refused > 0 {
		return fmt.Errorf("%d of %d rows were refused", f.Refused, f.Rows)
	}
	return nil
}

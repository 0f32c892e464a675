package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"

	"quorate/client"
	"quorate/internal/ops/payouts"
)

// fileSummary is what withdraw --file prints.
type fileSummary struct {
	Rows      int   `json:"rows"`
	New       int   `json:"new"`
	NewAmount int64 `json:"new_amount"`
	Ambiguous int   `json:"ambiguous,omitzero"`
	payouts.Tally
	Results string `json:"results,omitempty"`
}

// tableExtension is no part of a file's name. Any other may be all that tells two files apart, as in payouts.jan.
var tableExtension = regexp.MustCompile(`(?i)\.(?:csv|tsv|txt)$`)

func withdrawFile(ctx context.Context, s session, f withdrawFlags, until client.Status) error {
	results := cmp.Or(f.results, tableExtension.ReplaceAllString(f.file, "")+".results.csv")
	rows, err := readPayouts(s, f.file, results)
	if err != nil {
		return err
	}
	plan, err := prepare(ctx, s, rows)
	if err != nil {
		return fmt.Errorf("%s: %w", f.file, err)
	}
	summary := fileSummary{Rows: len(rows), New: plan.New, NewAmount: plan.NewAmount, Ambiguous: plan.Ambiguous, Tally: plan.Tally()}
	if !s.json {
		fmt.Fprintf(stdout, "%s: %d rows, %d sent before, %d new for %d satoshis\n", f.file, len(rows), len(rows)-plan.New, plan.New, plan.NewAmount)
		if plan.Ambiguous > 0 {
			fmt.Fprintf(stdout, "%d of the new rows may have been sent before, under a name that has left the policy.\n", plan.Ambiguous)
		}
	}
	if f.dryRun {
		return summary.reportDryRun(s.json)
	}
	if err := payAndRecord(ctx, s, plan, until, results); err != nil {
		return err
	}
	summary.Tally, summary.Results = plan.Tally(), results
	err = summary.report(s.json, until)
	// A row that a predecessor left unpaid, for one, waits for ever.
	if i := slices.IndexFunc(plan.Results, func(r client.Result) bool { return r.Waiting != "" }); i >= 0 && err != nil {
		return fmt.Errorf("%w\nRow %d waits: %s", err, rows[i].Line, plan.Results[i].Waiting)
	}
	return err
}

func readPayouts(s session, path, results string) ([]payouts.Row, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	in, _ := file.Stat()
	if out, err := os.Stat(results); err == nil && os.SameFile(in, out) {
		return nil, usageError("--results would overwrite the file to pay")
	}
	if err := payouts.ResultFile.Check(results); err != nil {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	rows, err := payouts.Read(file, s.Charter().Network)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return rows, nil
}

func prepare(ctx context.Context, s session, rows []payouts.Row) (*payouts.Plan, error) {
	ctx, alive, stop := s.patient(ctx)
	defer stop()
	show, finish := newProgress("rows and earlier requests checked", -1)
	defer finish()
	plan, err := payouts.Prepare(ctx, s, rows, func(read int64) { alive(); show(read) })
	// Nothing was sent now, but an error must not read as a no for rows that were sent before.
	if _, unseen := errors.AsType[*client.Error](err); unseen {
		return nil, exitError{fmt.Errorf("%w\nRows that were sent before may still be paid. Run this again with the same ids, never new ones, and a key that the policy lists", err), exitUnknown}
	} else if errors.Is(err, payouts.ErrOnTheirWay) {
		return nil, exitError{err, exitUnknown}
	}
	return plan, classify(err)
}

func payAndRecord(ctx context.Context, s session, plan *payouts.Plan, until client.Status, results string) error {
	sent := false
	err := payouts.ResultFile.Write(results, func(out io.Writer) error {
		sent = true
		ctx, alive, stop := s.patient(ctx)
		defer stop()
		show, finish := newProgress(until.String(), int64(len(plan.Rows)))
		defer finish()
		plan.Pay(ctx, until, func(done int) { alive(); show(int64(done)) })
		return plan.WriteResults(out)
	})
	switch {
	case err == nil:
		return nil
	case sent:
		return exitError{fmt.Errorf("rows were sent, so run the same file again: %w", err), exitUnknown}
	}
	return fmt.Errorf("nothing was sent: %w", err)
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
	fmt.Fprintln(stdout, "Dry run: nothing was sent.")
	return f.refusals()
}

func (f fileSummary) refusals() error {
	if f.Refused > 0 {
		return fmt.Errorf("%d of %d rows were refused", f.Refused, f.Rows)
	}
	return nil
}

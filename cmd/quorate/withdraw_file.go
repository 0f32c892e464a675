package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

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

func withdrawFile(ctx context.Context, s session, f withdrawFlags, until client.Status) error {
	results := cmp.Or(f.results, strings.TrimSuffix(f.file, filepath.Ext(f.file))+".results.csv")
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
		fmt.Printf("%s: %d rows, %d sent before, %d new for %d satoshis\n", f.file, len(rows), len(rows)-plan.New, plan.New, plan.NewAmount)
		if plan.Ambiguous > 0 {
			fmt.Printf("%d of the new rows may have been sent before, under a name that has left the policy.\n", plan.Ambiguous)
		}
	}
	if f.dryRun {
		if s.json {
			return printJSON(summary)
		}
		fmt.Println("Dry run: nothing was sent.")
		return nil
	}
	if err := payAndRecord(ctx, s, plan, until, results); err != nil {
		return err
	}
	summary.Tally, summary.Results = plan.Tally(), results
	return summary.report(s.json, until)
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
		fmt.Printf("%d confirmed, %d pending, %d refused, %d unknown. Each row is in %s\n", f.Confirmed, f.Pending, f.Refused, f.Unknown, f.Results)
	} else if err := printJSON(f); err != nil {
		return exitError{err, exitUnknown}
	}
	switch {
	case f.Unknown > 0 || f.Pending > 0 && until == client.Confirmed:
		return exitError{fmt.Errorf("stopped with %d rows unfinished; run the same file again, which pays nothing twice", f.Unknown+f.Pending), exitUnknown}
	case f.Refused > 0:
		return fmt.Errorf("%d of %d rows were refused", f.Refused, f.Rows)
	}
	return nil
}

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

func init() {
	var period client.Period
	cmd := &cobra.Command{
		Use:   "statement [--from TIME] [--to TIME]",
		Short: "Print a period's movements, from the opening balance to the closing one",
		Long: `Print every deposit, payment and fee that was confirmed in a period, as CSV or JSON.

A balance is the sum of the treasury's confirmed coins on the ledger. The period includes --from and not --to,
so one day's closing balance is the next day's opening one. A date means its start, in UTC.`,
		Example: "  quorate statement --dir DIR --from 2027-01-31 --to 2027-02-01 > january-31.csv",
		Args:    cobra.NoArgs,
	}
	timeFlag(cmd, &period.From, "from", "the `time` or date at which the period starts (default: the start of the books)")
	timeFlag(cmd, &period.To, "to", "the `time` or date before which it ends (default: now)")
	root.AddCommand(withSession(cmd, asReader, ofOneTreasury(func(ctx context.Context, s session, _ []string) error {
		if s.Number() == client.All {
			return usageError("a statement belongs to one treasury: name its number")
		}
		if !period.To.IsZero() && !period.To.After(period.From) {
			return usageError("--to must be later than --from: it is not included, so a day ends with the next day's date")
		}
		return printStatement(ctx, s, period)
	})))
}

func timeFlag(cmd *cobra.Command, t *time.Time, name, usage string) {
	cmd.Flags().Func(name, usage, func(text string) error {
		var ok bool
		if *t, ok = wire.ParseTime(text); !ok {
			return errors.New(wire.TimeAdvice)
		}
		return nil
	})
}

func printStatement(ctx context.Context, s session, period client.Period) error {
	add := wire.NewStatementCSV(stdout).Add
	if s.json {
		add = statementJSON(stdout)
	}
	for page := (client.Statement{More: true}); page.More; period.After, period.Until = page.Next, page.Until {
		var err error
		if page, err = ask(ctx, s, func(ctx context.Context) (client.Statement, error) { return s.Statement(ctx, period) }); err != nil {
			return err
		}
		if began := wire.TimeCell(page.Began); began != "" {
			fmt.Fprintf(os.Stderr, "The books begin at %s, so the statement opens with the balance then.\n", began)
		}
		if err := add(page); err != nil {
			return err
		}
		if !page.More && !page.Final && !period.To.IsZero() {
			fmt.Fprintln(os.Stderr, "The period has not ended by the group's clock, so it may gain more rows.")
		}
	}
	return nil
}

// statementJSON returns a function that writes pages as one object a line: the opening, each row, and the closing.
func statementJSON(w io.Writer) func(client.Statement) error {
	out, opened := bufio.NewWriter(w), false
	return func(page client.Statement) error {
		if !opened && page.Began.IsZero() {
			fmt.Fprintf(out, `{"opening":%d}`+"\n", page.Opening)
		} else if !opened {
			fmt.Fprintf(out, `{"began":%q,"opening":%d}`+"\n", wire.TimeCell(page.Began), page.Opening)
		}
		for _, row := range page.Rows {
			text, err := json.Marshal(row)
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "%s\n", text)
		}
		if opened = true; !page.More {
			fmt.Fprintf(out, `{"closing":%d,"final":%t}`+"\n", page.Closing, page.Final)
		}
		return out.Flush()
	}
}

// itemize adds fees and times to results, and calls alive after each call. It says so if it can't. That is no error,
// since the results stand without, and a payment must never look like a no.
func (s session) itemize(ctx context.Context, results []client.Result, alive func()) {
	for part := range slices.Chunk(results, wire.MaxIDs) {
		if _, err := ask(ctx, s, func(ctx context.Context) (any, error) { return nil, s.Itemize(ctx, part) }); err != nil {
			fmt.Fprintf(os.Stderr, "Some fees and times are missing: %v\nRun this again for those. It pays nothing twice.\n", err)
			return
		}
		alive()
	}
}

// describeFigures continues a result's line for people. It names no status, since scripts search lines for those.
func describeFigures(r client.Result) (text string) {
	for i, cell := range r.FigureCells() {
		if cell != "" {
			text += ", " + []string{"fee ", "recorded ", "settled "}[i] + cell
		}
	}
	if r.Undated {
		text += ", ask again for its times"
	}
	return text
}

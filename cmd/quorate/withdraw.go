package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/ops/payouts"
	"quorate/internal/server/api/wire"
)

type withdrawFlags struct {
	id, to, amount, via string
	file, results       string
	ifShort             string
	wait, dryRun        bool
	statement           payouts.Statement
}

func init() {
	var f withdrawFlags
	cmd := &cobra.Command{
		Use:   "withdraw (--id ID --to ADDRESS --amount SATOSHIS | --file CSV)",
		Short: "Ask for one payment, or for every row of a CSV file",
		Long: `Ask for one payment, or for every row of a CSV file.

A requester's id is paid at most once, so it is safe to run the same command with the same key again.
Exit code 1 is a no, with its reason. Exit code 3 is an unknown outcome: run it again with the SAME ids.

A file has the columns id, address and amount. All of it is checked before anything is sent.
In a group with several treasuries or requesters, it also names who pays it, in a column payer. --dry-run prints the value.
A plain file needs no other flag. Where a file leaves a doubt, the error names the flag that settles it.`,
		Example: `  quorate withdraw --dir DIR --id order-17 --to bcrt1q... --amount 50000 --wait
  quorate withdraw --dir DIR --file payouts.csv --dry-run
  quorate withdraw --dir DIR --file march.csv --ignore name --only approved=yes --total-sats 220000 --rows 2`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.id, "id", "", "your name for this payment: 1 to 128 printable ASCII characters")
	flags.StringVar(&f.to, "to", "", "the `address` to pay")
	flags.StringVar(&f.amount, "amount", "", "the amount, in whole `satoshis`")
	flags.StringVar(&f.via, "via", "", "try once at this `member`'s signer, and have the group bear its answer out")
	flags.BoolVar(&f.wait, "wait", false, "wait until confirmed, not only acknowledged (the default with --file)")
	flags.StringVar(&f.ifShort, "if-short", "", "with `retry`, a lack of funds records nothing, so the same id can be sent again")
	flags.StringVar(&f.file, "file", "", "pay every row of this `CSV` file")
	flags.StringVar(&f.results, "results", "", "write each row's outcome to this `file` (default: NAME.results.csv beside NAME.csv)")
	flags.BoolVar(&f.dryRun, "dry-run", false, "check the file and say what would be paid, but send nothing")
	for _, name := range []string{"id", "to", "amount"} {
		cobra.CheckErr(flags.SetAnnotation(name, checksEmpty, []string{"true"}))
	}
	statement := bindStatement(cmd)
	offerReceipts(cmd)
	cmd.MarkFlagsMutuallyExclusive("file", receiptFlag)
	cmd.MarkFlagsOneRequired("id", "file")
	cmd.MarkFlagsRequiredTogether("id", "to", "amount")
	cmd.MarkFlagsMutuallyExclusive("file", "via")
	for _, fileOnly := range []string{"file", "results", "dry-run"} {
		cmd.MarkFlagsMutuallyExclusive("id", fileOnly)
	}
	root.AddCommand(withSession(cmd, asRequester, func(ctx context.Context, s session, _ []string) error {
		if f.ifShort == wire.Retry {
			s.Client = s.RetryingIfShort()
		} else if f.ifShort != "" {
			return usageError("--if-short takes only %s", wire.Retry)
		}
		until := client.Pending
		if f.wait || flags.Changed("file") && !flags.Changed("wait") {
			until = client.Confirmed
		}
		if flags.Changed("file") {
			var err error
			if f.statement, err = statement(); err != nil {
				return err
			}
			return withdrawFile(ctx, s, f, until)
		}
		return withdrawOne(ctx, s, f, until)
	}))
}

func withdrawOne(ctx context.Context, s session, f withdrawFlags, until client.Status) error {
	result, err := ask(ctx, s, func(ctx context.Context) (client.Result, error) {
		amount, err := payouts.ParseAmount(f.amount)
		if err != nil {
			return client.Result{}, request.Errorf(client.CodeInvalidAmount, "amount", "%v", err)
		}
		w := client.Withdrawal{ID: f.id, Address: f.to, Amount: amount}
		if f.via != "" {
			return withdrawVia(ctx, s, f.via, w, until)
		}
		return s.Withdraw(ctx, w, until)
	})
	result.ID = f.id
	if no, ok := errors.AsType[*client.Error](err); ok {
		result.Error = wire.NewError(no)
	}
	if err == nil || s.json {
		results := []client.Result{result}
		if exit, _ := errors.AsType[exitError](err); exit.code != exitUnknown { // otherwise it has waited its time already
			s.itemize(ctx, results, func() {})
		}
		if unsaid := printResult(s, results[0]); unsaid != nil {
			return exitError{errors.Join(err, unsaid), exitUnknown} // a payment must never look like a no
		}
		return err
	}
	switch exit, _ := errors.AsType[exitError](err); {
	case result.Error != nil && result.Error.Code == client.CodeKeyNotListed:
		return fmt.Errorf("%w\nIt may still be paid. Use the same id, never a new one, with a key that the policy lists", err)
	case result.Error != nil && result.Error.Code == client.CodeClosed:
		rules, _ := ask(ctx, s, s.Rules) // without them, the advice is the one that holds for any closed treasury
		return fmt.Errorf("%w\n%s", err, rules.WhereIDsGo())
	case result.Error != nil && slices.Contains([]client.Code{client.CodeFeeLimit, client.CodeShortOfFunds, client.CodeShortOfVolume}, result.Error.Code):
		return fmt.Errorf("%w\nUse the same id, never a new one", err)
	case result.Error != nil && result.Error.Code == client.CodeCancelled:
		results := []client.Result{result}
		s.itemize(ctx, results, func() {}) // it may have been rejected, and a receipt has no reason
		return results[0].Error.Err()
	case exit.code == exitUnknown && result.Status == client.Pending:
		return fmt.Errorf("%w\nIt was saved as pending, and is paid if it passes its review. 'quorate status' says what it waits for", err)
	case exit.code == exitUnknown:
		return fmt.Errorf("%w\nIt may still be paid. Run this again with the same id, never a new one", err)
	case result.Error != nil && result.Error.Code == client.CodeConflict:
		return fmt.Errorf("%w\nThe first request stands: %d satoshis to %s, %v", err, result.Amount, result.Address, result.Status)
	}
	return err
}

func withdrawVia(ctx context.Context, s session, member string, w client.Withdrawal, until client.Status) (client.Result, error) {
	signer, err := s.member(member)
	if err != nil {
		return client.Result{}, err
	}
	type answer struct {
		result client.Result
		err    error
	}
	answers := make(chan answer, 2) // the acknowledgement and the end
	s.SendVia(ctx, signer, w, func(r client.Result, err error) { answers <- answer{r, err} })
	for {
		a := <-answers
		no, answered := errors.AsType[*client.Error](a.err)
		switch {
		case a.err != nil && (!answered || !no.Final()):
			return a.result, a.err
		case a.err != nil || a.result.Status >= until:
			// So far that is one signer's word. Asking the group again pays nothing more.
			result, err := s.Withdraw(ctx, w, until)
			result.Retry = result.Retry && a.result.Retry
			return result, err
		}
	}
}

// jsonResult always has a txid, and with it a vout.
type jsonResult struct {
	client.Result
	TxID string      `json:"txid"`
	Vout json.Number `json:"vout,omitempty"`
}

func newJSONResult(r client.Result) jsonResult {
	return jsonResult{r, r.TxID, json.Number(payouts.VoutCell(r))}
}

// printResult writes one request as a line for people, or as JSON.
func printResult(s session, r client.Result) error {
	if s.json {
		return printJSON(newJSONResult(r))
	}
	line := fmt.Sprintf("%s: %v", r.ID, r.Status)
	if r.Address != "" {
		line += fmt.Sprintf(", %d satoshis to %s", r.Amount, r.Address)
	}
	if r.TxID != "" {
		line += fmt.Sprintf(", txid %s, vout %d", r.TxID, r.Vout)
	}
	if r.Confirmations > 0 {
		line += ", " + describeDepth(s, r.Confirmations)
	}
	line += describeFigures(r)
	if r.Waiting != "" {
		line += " (" + r.Waiting + ")"
	}
	if r.Error != nil {
		line += ": " + r.Error.Err().Error()
	}
	_, err := fmt.Fprintln(stdout, line)
	return err
}

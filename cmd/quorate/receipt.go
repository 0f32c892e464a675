package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

const receiptFlag = "receipt"

// offerReceipts gives a command that prints results the flag that keeps their receipts.
func offerReceipts(cmd *cobra.Command) {
	cmd.Flags().Bool(receiptFlag, false, "print JSON with the signers' receipt, for 'quorate receipt'; the exit code is 3 if there is none yet")
}

// requireReceipt fails if the session keeps receipts, and a request that exists has none.
func requireReceipt(s session, r client.Result) error {
	if !s.receipts || r.Receipt != "" || r.Status == client.Unknown {
		return nil
	}
	why := "too few signers that give one are in touch"
	if _, provable := r.Status.Chain(); !provable {
		why = "the next comes when it is confirmed"
	}
	return exitError{fmt.Errorf("the request %q is %v, but there is no receipt yet: %s; run this again", r.ID, r.Status, why), exitUnknown}
}

// Withdraw is the client's. If the session keeps receipts and the answer has none, it goes on to a status
// that has one, asks other signers, and fails if that doesn't help.
func (s session) Withdraw(ctx context.Context, w client.Withdrawal, until client.Status) (client.Result, error) {
	r, err := s.Client.Withdraw(ctx, w, until)
	if _, provable := r.Status.Chain(); err == nil && s.receipts && !provable {
		retry := r.Retry
		r, err = s.Client.Withdraw(ctx, w, client.Confirmed)
		r.Retry = retry
	}
	if r.Requester != "" && requireReceipt(s, r) != nil {
		if read, _ := s.Status(ctx, w.ID); len(read) == 1 && read[0].Status == r.Status {
			r.Receipt = read[0].Receipt
		}
	}
	if err == nil {
		err = requireReceipt(s, r)
	}
	return r, err
}

func init() {
	var f clientFlags
	cmd := &cobra.Command{
		Use:   "receipt FILE",
		Short: "Check saved receipts, with no key and no network",
		Long: `Check saved receipts against the charter, with no key and no network, and show what they prove.
The file has results as 'withdraw --receipt' or 'status --receipt' print them. The exit code is 1
unless all are proved. A conflict is not: its receipt is of an earlier request under the same id.`,
		Example: `  quorate withdraw --dir DIR --id order-17 --to bcrt1q... --amount 50000 --wait --receipt >order-17.json
  quorate receipt --dir DIR order-17.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			config, err := f.load()
			if err != nil {
				return err
			}
			return checkReceipts(session{clientFlags: &f, config: config}, args[0])
		},
	}
	f.bind(cmd)
	root.AddCommand(cmd)
}

func checkReceipts(s session, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	in := jsontext.NewDecoder(file)
	conflicts := 0
	for n := 1; ; n++ {
		var r client.Result
		err := json.UnmarshalDecode(in, &r)
		if errors.Is(err, io.EOF) && n > 1 {
			break
		}
		if err == nil && r.Treasury != s.config.Treasury {
			err = fmt.Errorf("it is of treasury %d: name that one with --treasury", r.Treasury)
		}
		if err == nil {
			err = client.CheckReceiptUnder(s.config.Committee, r)
		}
		if errors.Is(err, client.ErrUnboundReceipt) {
			err = fmt.Errorf("%w\nRelease 0.2.0 made it, in this group or in another with the same keys. 'quorate status --receipt' gives a new one", err)
		}
		if errors.Is(err, client.ErrLaterReceipt) {
			err = fmt.Errorf("%w\nGet the group's present %s from anyone, or with 'quorate members show --save'", err, s.config.ErasFile)
		} else if errors.Is(err, client.ErrRetiredReceipt) {
			err = fmt.Errorf("%w\nIt holds under the keys of its time, but former members could have made it since. 'quorate status --receipt' gives a new one", err)
		}
		if errors.Is(err, client.ErrConflictingReceipt) {
			conflicts++
		} else if err != nil {
			return fmt.Errorf("%s: result %d is not proved: %w", path, n, err)
		}
		if err := printProved(s, r); err != nil {
			return err
		}
	}
	if conflicts > 0 {
		return fmt.Errorf("%s: %d in conflict: what was asked for is not paid, because an earlier request has its id", path, conflicts)
	}
	return nil
}

func isConflict(r client.Result) bool { return r.Error != nil && r.Error.Code == client.CodeConflict }

// printProved shows none of the file's own words, which the receipt doesn't cover. It doesn't cover a
// conflict either, but only the caller knew what it had asked for, so the file is believed on that.
func printProved(s session, r client.Result) error {
	conflict, refusal := isConflict(r), r.Refusal
	if refusal == "" && r.Error != nil && !conflict {
		refusal = r.Error.Code
	}
	r.Waiting, r.Retry, r.Error, r.Refusal, r.Receipt = "", false, nil, "", ""
	if r.Status == client.Refused {
		r.Error = wire.NewError(request.Refusal(refusal))
	}
	switch {
	case conflict && s.json:
		r.Error, r.Refusal = wire.NewError(request.Refusal(client.CodeConflict)), refusal
	case conflict:
		fmt.Fprintf(stdout, "Conflict for %s, and NOT paid as asked. The id stands for an earlier request: ", r.Requester)
	case !s.json:
		fmt.Fprintf(stdout, "Proved for %s: ", r.Requester)
	}
	r.Fee, r.ReceivedAt, r.ConfirmedAt, r.Rejections = 0, time.Time{}, time.Time{}, client.Rejections{} // no receipt covers them
	r.Confirmations, r.Adopted = 0, false
	return printResult(s, r)
}

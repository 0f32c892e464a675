package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/ops/payouts"
	"quorate/internal/ops/succession/salvage"
)

// recordFlags name the requesters' own records. Each value is NAME=something.
type recordFlags struct{ requests, unpaid, ids, byHand []string }

func (f *recordFlags) bind(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&f.requests, "requests", nil, "a requester's own records, as `NAME=FILE` with the columns id, address and amount, and any txid and vout")
	flags.StringArrayVar(&f.unpaid, "unpaid", nil, "those of its requests that were refused or not paid, as `NAME=FILE` in the same form; they never will be")
	flags.StringSliceVar(&f.byHand, "by-hand", nil, "`txids` with which a wallet paid requests, so that their lock times show no ids")
	flags.StringArrayVar(&f.ids, "ids", nil, "`NAME=FORM`, for a requester or one file: whether its ids are \"exact\", or marked and padded as in a \"payout\" file; needed only where the two differ")
}

func (f *recordFlags) read(network bitcoin.Network) (records salvage.Records, err error) {
	for _, text := range f.byHand {
		id, err := bitcoin.ParseTxID(text)
		if err != nil {
			return records, usageError("--by-hand: %v", err)
		}
		records.ByHand = append(records.ByHand, id)
	}
	forms := map[string]string{}
	for _, value := range f.ids {
		cut := strings.LastIndex(value, "=")
		name, form := value[:max(cut, 0)], value[cut+1:]
		if form != "exact" && form != "payout" || name == "" || forms[name] != "" {
			return records, usageError("--ids takes one form for a requester or a file, as in shop=exact or sent.csv=payout")
		}
		forms[name] = form
	}
	unused := maps.Clone(forms) // a mistyped path would leave its file to the requester's form
	for i, value := range slices.Concat(f.unpaid, f.requests) {
		name, path, ok := strings.Cut(value, "=")
		if !ok {
			return records, usageError("--requests and --unpaid take a requester's name and a file, as in shop=sent.csv")
		}
		delete(unused, name)
		delete(unused, path)
		rows, err := readRecords(path, name, cmp.Or(forms[path], forms[name]), network)
		if err != nil {
			return records, fmt.Errorf("%s: %w", path, err)
		}
		unpaid := i < len(f.unpaid)
		if !unpaid {
			records.From = append(records.From, name)
		}
		for _, row := range rows {
			receipt, err := receiptOf(row)
			if err != nil {
				return records, fmt.Errorf("%s: row %d: %w", path, row.Line, err)
			}
			records.Sent = append(records.Sent, salvage.Sent{Requester: name, Withdrawal: row.Withdrawal, Unpaid: unpaid, Receipt: receipt})
		}
	}
	for name := range unused {
		return records, usageError("--ids names %q, which is no requester or file of --requests or --unpaid", name)
	}
	return records, nil
}

func receiptOf(row payouts.Row) (r salvage.Receipt, err error) {
	if row.TxID == "" {
		return r, nil
	}
	if r.TxID, err = bitcoin.ParseTxID(row.TxID); err != nil {
		return r, fmt.Errorf("txid: %w; leave the cell empty if there is none", err)
	}
	if row.Vout != "" {
		vout, err := strconv.ParseUint(row.Vout, 10, 32)
		if err != nil {
			return r, fmt.Errorf("vout: %q is not the number of an output", row.Vout)
		}
		r.Vout = new(uint32(vout))
	}
	return r, nil
}

// readRecords doesn't guess whether '7 is the id 7 or '7. The wrong one would leave the right one free to be paid again.
func readRecords(path, name, form string, network bitcoin.Network) ([]payouts.Row, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	read := payouts.Read
	if form == "exact" {
		read = payouts.ReadExact
	}
	rows, err := read(file, network)
	advice := fmt.Sprintf("Give --ids %s=exact if each cell is the id that was sent, letter for letter, and --ids %[1]s=payout for a file that 'quorate withdraw' read or wrote. If its files differ, put each one's path in place of the name", name)
	if errors.Is(err, payouts.ErrEmpty) {
		return nil, nil
	} else if _, inRows := errors.AsType[*payouts.Problems](err); inRows && form == "" {
		return nil, fmt.Errorf("%w\n%s", err, advice)
	}
	if i := slices.IndexFunc(rows, func(row payouts.Row) bool { return row.Altered }); i >= 0 && form == "" {
		return nil, fmt.Errorf("row %d: the marks or spaces around %q may be part of the id\n%s", rows[i].Line, rows[i].ID, advice)
	}
	return rows, err
}

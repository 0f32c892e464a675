package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/payouts"
	"quorate/internal/ops/succession/salvage"
)

// recordFlags name the requesters' own records. Each value is NAME=something.
type recordFlags struct{ requests, unpaid, ids []string }

func (f *recordFlags) bind(cmd *cobra.Command, columns string) {
	flags := cmd.Flags()
	flags.StringArrayVar(&f.requests, "requests", nil, "a requester's own records, as `NAME=FILE` with the columns "+columns+"; NAME is 3/shop in treasury 3, and all/shop with a column treasury")
	flags.StringArrayVar(&f.ids, "ids", nil, "`NAME=FORM`, for a requester or one file: whether its ids are \"exact\", or marked and padded as in a \"payout\" file; needed only where the two differ")
}

func (f *recordFlags) read(listed *directory.Directory, network bitcoin.Network) (records salvage.Records, err error) {
	for _, value := range f.requests {
		who, _, _ := strings.Cut(value, "=")
		if n, name, _ := cutRequester(who); n == request.All { // eachRow has the error
			records.Everywhere = append(records.Everywhere, name)
		} else {
			records.From = append(records.From, request.Qualify(n, name))
		}
	}
	err = f.eachRow(listed, network, func(requester string, row payouts.Row) error {
		records.Sent = append(records.Sent, salvage.Sent{Requester: requester, Withdrawal: row.Withdrawal})
		return nil
	})
	return records, err
}

// cutRequester reads shop, 3/shop or all/shop.
func cutRequester(value string) (n uint32, name string, err error) {
	if n, name, err = cutTreasury(value); err == nil {
		err = charter.CheckName(name)
	}
	return n, name, err
}

// treasuryOf returns that of a row, in a file that was given for treasury n or for all. Its cell is a number, or
// a listed group's name and a number. Under the wrong treasury, the id would be free to be paid again.
func treasuryOf(row payouts.Row, n uint32, name string, groups map[string]bool) (uint32, error) {
	dot := strings.LastIndex(row.Treasury, ".")
	stated, ok := request.ParseTreasury(row.Treasury[dot+1:])
	numbered := dot < 0 || groups[row.Treasury[:dot]] // a packed name may end in a number too
	switch ok = ok && stated < charter.MaxTreasuries; {
	case n == request.All && (!ok || !numbered):
		return 0, fmt.Errorf("the column treasury must have a number, such as 3, or main.3 if the directory lists the group main, and has %q", row.Treasury)
	case n == request.All:
		return stated, nil
	case ok && stated != n:
		return 0, fmt.Errorf("it is treasury %d's, and the file was given for treasury %d; give one of several treasuries as all/%s", stated, n, name)
	}
	return n, nil
}

// eachRow passes each row with its requester, as [request.Qualify] names it.
func (f *recordFlags) eachRow(listed *directory.Directory, network bitcoin.Network, each func(requester string, row payouts.Row) error) error {
	forms, groups := map[string]string{}, map[string]bool{}
	for _, t := range listed.Treasuries {
		groups[t.Name], groups[t.Charter.Address()] = true, true
	}
	for _, value := range f.ids {
		cut := strings.LastIndex(value, "=")
		name, form := value[:max(cut, 0)], value[cut+1:]
		if form != "exact" && form != "payout" || name == "" || forms[name] != "" {
			return usageError("--ids takes one form for a requester or a file, as in shop=exact or sent.csv=payout")
		}
		forms[name] = form
	}
	unused := maps.Clone(forms) // a mistyped path would leave its file to the requester's form
	for _, value := range slices.Concat(f.requests, f.unpaid) {
		name, path, ok := strings.Cut(value, "=")
		n, bare, err := cutRequester(name)
		if !ok || err != nil {
			return usageError("--requests and --unpaid take a requester's name and a file, as in shop=sent.csv, 3/shop=sent.csv or all/shop=sent.csv")
		}
		delete(unused, name)
		delete(unused, path)
		rows, err := readRecords(path, name, cmp.Or(forms[path], forms[name]), network)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for _, row := range rows {
			treasury, err := treasuryOf(row, n, bare, groups)
			if err == nil {
				err = each(request.Qualify(treasury, bare), row)
			}
			if err != nil {
				return fmt.Errorf("%s: row %d: %w", path, row.Line, err)
			}
		}
	}
	for name := range unused {
		return usageError("--ids names %q, which is no requester or file of --requests or --unpaid", name)
	}
	return nil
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

package salvage

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"quorate/internal/base/outfile"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

var depositColumns = []string{"treasury", "address_index", "amount", "txid", "index", "origin"} // as in the API

// DepositsFile is the kind of file that [WriteDeposits] writes.
var DepositsFile = outfile.CSV("a salvage's list of deposits", depositColumns)

// WriteDeposits lists every deposit that the ledger has for a group, and returns their count. A dead group tells of
// none, and its successor gets only their sum. No data folder shows which events a back end has read, so the list
// begins with the first, and the back end credits those that it lacks. It leaves out the uncleared ones: see frozen.go.
// It also leaves out those of closed wallets, which the group had credited before it closed them, or never would have.
func WriteDeposits(ctx context.Context, to io.Writer, l ledger.Ledger, members *charter.Committee, s *Screening) (count int, err error) {
	out := bufio.NewWriter(to)
	fmt.Fprintln(out, strings.Join(depositColumns, ","))
	err = eachTrueDeposit(ctx, l, members.Charter, func(c Coin, d *ledger.Deposit) {
		if c.Wallet() >= members.Open() && !s.isUncleared(c, d) {
			fmt.Fprintf(out, "%d,%d,%d,%v,%d,%v\n", c.Treasury, c.place().Child(), c.Amount, c.TxID, c.Index, d.Origin())
			count++
		}
	})
	return count, cmp.Or(err, out.Flush())
}

// eachTrueDeposit passes over the coins that the charter imports.
func eachTrueDeposit(ctx context.Context, l ledger.Ledger, c *charter.Charter, each func(Coin, *ledger.Deposit)) error {
	head, err := l.Head(ctx)
	opening := 0
	if err == nil {
		err = eachDeposit(ctx, l, min(c.Opening.Position, head), func(Coin, *ledger.Deposit) { opening++ })
	}
	if err != nil {
		return err
	}
	return eachDeposit(ctx, l, head, func(c Coin, d *ledger.Deposit) {
		opening--
		if opening < 0 {
			each(c, d)
		}
	})
}

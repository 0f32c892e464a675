package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/ledger"
)

// countPatience is how long a status waits for its confirmations. It stands without them.
const countPatience = 3 * time.Second

func init() {
	cmd := &cobra.Command{
		Use:   "unconfirmed",
		Short: "List deposits and payments on Bitcoin that are not deep enough yet",
		Long: `List the deposits that are in the mempool or in a shallow block, those that were dropped lately, and the
treasury's own transactions that are in a shallow block. With --treasury NAME.all, it covers all that the key may read.

Never credit these: any can still be undone. Each is the word of enough signers' Bitcoin nodes to include an honest
one's. 'quorate events' shows a deposit once it counts.`,
		Args: cobra.NoArgs,
	}
	root.AddCommand(withSession(cmd, asReader, ofOneTreasury(func(ctx context.Context, s session, _ []string) error {
		now, err := ask(ctx, s, s.Unconfirmed)
		switch {
		case err != nil:
			return err
		case s.json:
			return printJSON(now)
		case !s.Charter().OnBitcoin():
			fmt.Fprintln(os.Stderr, "This group follows the simulated ledger, which has no confirmations.")
		case now.OmitsUpTo > 0:
			fmt.Fprintf(os.Stderr, "The list is full, and may lack deposits of up to %d satoshis.\n", now.OmitsUpTo)
		}
		for _, d := range now.Deposits {
			fmt.Fprintln(stdout, describeUnconfirmed(s, d))
		}
		for _, p := range now.Payments {
			fmt.Fprintf(stdout, "outgoing %s%s: %s\n", p.TxID, inTreasury(s, p.Treasury), describeDepth(s, p.Confirmations))
		}
		return nil
	})))
}

func describeUnconfirmed(s session, d client.UnconfirmedDeposit) string {
	line := fmt.Sprintf("incoming %s:%d%s, %d satoshis to %s (index %d)", d.TxID, d.Index, inTreasury(s, d.Treasury), d.ExpectedAmount, d.Address, d.AddressIndex)
	if d.Origin != ledger.Outside.String() {
		line += ", from " + d.Origin
	}
	switch {
	case d.Dropped:
		return line + ": dropped"
	case d.Confirmations == 0:
		return line + ": in the mempool"
	case d.Confirmations >= int64(s.Charter().Chain.Confirmations):
		return line + fmt.Sprintf(": %d confirmations, and it is a coinbase that has yet to mature", d.Confirmations)
	}
	return line + ": " + describeDepth(s, d.Confirmations)
}

func inTreasury(s session, treasury uint32) string {
	if s.Number() != client.All {
		return ""
	}
	return fmt.Sprint(" in treasury ", treasury)
}

func describeDepth(s session, confirmations int64) string {
	return fmt.Sprintf("%d of %d confirmations", confirmations, s.Charter().Chain.Confirmations)
}

func (s session) countConfirmations(ctx context.Context, results []client.Result) {
	ctx, cancel := context.WithTimeout(ctx, min(countPatience, s.timeout))
	defer cancel()
	if err := s.CountConfirmations(ctx, results); err != nil {
		fmt.Fprintf(os.Stderr, "The confirmations are not known: %v\n", err)
	}
}

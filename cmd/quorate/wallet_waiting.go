package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"quorate/internal/server/api/wire"
)

func init() {
	cmd := &cobra.Command{
		Use: "waiting", Short: "List the treasuries whose old coins don't move, and why", Args: cobra.NoArgs,
		Long: `List the treasuries whose old coins the budget would move, but for a reason of their own: closed, paused, min_fee_rate,
fee_rate, volume_limit or requests. It also lists each treasury that has frozen deposits, in whichever wallet.`,
	}
	walletCmd.AddCommand(withSession(cmd, asOperator, func(ctx context.Context, s session, _ []string) error {
		var from uint32
		return printPages(ctx, s, "treasury\twaits_for\tbalance\tfrozen", func(ctx context.Context) ([]wire.Treasury, bool, error) {
			page, err := s.Treasuries(ctx, from, wire.MaxPage)
			if err != nil {
				return nil, false, err
			}
			from = page.Next
			return slices.DeleteFunc(page.Treasuries, func(t wire.Treasury) bool { return t.MovesWait == "" && t.Frozen == 0 }), page.More, nil
		}, func(t wire.Treasury) string {
			return fmt.Sprintf("%d\t%s\t%d\t%d", t.Treasury, printable(cmp.Or(t.MovesWait, "release")), t.Balance, t.Frozen)
		})
	}))
}

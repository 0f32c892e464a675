package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

func init() {
	cmd := &cobra.Command{
		Use:   "uncredited",
		Short: "List the payments to closed wallets, which were not credited",
		Long: `List the payments to closed wallets, oldest first, each with the address that it paid. The treasury never gets them, so
repay or recover each yourself. With --treasury NAME.all, it covers all that the key may read.`,
		Args: cobra.NoArgs,
	}
	after := cmd.Flags().Uint64("after", 0, "begin after the one with this `number`")
	setAside := cmd.Flags().Bool("set-aside", false, "list those that wait for a closing to end instead; they are credited if it is cancelled")
	root.AddCommand(withSession(cmd, asReader, ofOneTreasury(func(ctx context.Context, s session, _ []string) error {
		list, unrecorded := s.Uncredited, false
		if *setAside {
			list = s.SetAside
		}
		const header = "number\tcoin\tamount\ttreasury\taddress\taddress_index\twallet\torigin\trecorded_at"
		err := printPages(ctx, s, header, func(ctx context.Context) ([]client.UncreditedPayment, bool, error) {
			page, err := list(ctx, *after, wire.MaxPage)
			*after, unrecorded = max(*after, page.Next), page.Unrecorded
			return page.Payments, page.More, err
		}, func(p client.UncreditedPayment) string {
			return fmt.Sprintf("%d\t%s\t%d\t%d\t%s\t%d\t%d\t%s\t%s", p.Number, p.Coin, p.UncreditedAmount, p.Treasury, p.Address, p.AddressIndex,
				p.Wallet, p.Origin, wire.TimeCell(p.RecordedAt))
		})
		if unrecorded && !*setAside {
			fmt.Fprintln(os.Stderr, "The group had further ones before plan 8, which have no record; 'quorate ledger deposits' marks those too.")
		}
		return err
	})))
}

package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/succession/salvage"
)

// Up to release 0.6.0, a group could be founded anew on an earlier charter's keys. The two share the charter's own address, and no
// other. Nothing that the group has stored says which charter that was, so the operator names it.

func strandedCommand() *cobra.Command {
	var f treasuryFlags
	var addresses uint32
	cmd := &cobra.Command{
		Use:   "stranded EARLIER_CHARTER",
		Short: "List the coins at an earlier charter's addresses, for a group on Bitcoin that was founded anew",
		Long: `List the unspent coins at an earlier charter's addresses, for a group on Bitcoin that an old release founded anew on the same keys.
The group doesn't watch those addresses, and its audit passes over them. The exit code is 1 if any has a coin.
It searches every treasury up to 20 past the one that --treasury names, or past the last in which it finds a coin.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			earlier, err := f.loadEarlier(args[0])
			if err != nil {
				return err
			}
			coins, err := f.findStranded(cmd.Context(), earlier, addresses)
			if err != nil {
				return classify(err)
			}
			return printStranded(earlier, coins, f.json)
		},
	}
	f.bind(cmd)
	searchedFlag(cmd, &addresses)
	return cmd
}

// loadEarlier refuses the group's own charter, all of whose coins would pass for stranded.
func (f *treasuryFlags) loadEarlier(file string) (*directory.Treasury, error) {
	_, group, err := f.loadDirectory()
	if err != nil {
		return nil, err
	}
	c, err := charter.Load(file)
	switch earlier := (&directory.Treasury{Charter: c}); {
	case err != nil:
		return nil, err
	case c.Fingerprint() == group.Charter.Fingerprint():
		return nil, usageError("%s is the present charter of %s; name the one that it replaced", file, group.Name)
	case c.Address() != group.Charter.Address():
		return nil, usageError("%s has other keys than the charter of %s; name the directory of the group that was founded anew", file, group.Name)
	case !c.OnBitcoin() || earlier.Committee().Deriver() == nil:
		return nil, usageError("%s has no deposit addresses on Bitcoin", file)
	default:
		return earlier, nil
	}
}

func (f *treasuryFlags) findStranded(ctx context.Context, earlier *directory.Treasury, addresses uint32) (coins []salvage.Coin, _ error) {
	own, err := f.ownNode()
	if err != nil {
		return nil, err
	}
	// The group's own spends come from addresses that no search of this charter's can reach, so they must not widen it.
	sought := chain.Sought{Treasury: client.All, Least: addresses, Salvage: true}
	if f.number != client.All {
		sought.Known.Cover(f.number, 0)
	}
	node, searched, err := chain.Search(ctx, earlier, own, sought)
	if err != nil {
		return nil, err
	}
	defer node.Close()
	fmt.Fprintf(os.Stderr, "Searched %s. To look further, give --addresses, or name the earlier group's last treasury with --treasury.\n", describeSearch(searched, client.All))
	wallet := earlier.Committee().Wallet()
	totals, err := node.Totals(ctx, wallet.Script())
	if err != nil {
		return nil, err
	}
	err = salvage.UnspentElsewhere(ctx, node, wallet, totals.Head, func(c salvage.Coin) { coins = append(coins, c) })
	return coins, err
}

func printStranded(earlier *directory.Treasury, coins []salvage.Coin, asJSON bool) (err error) {
	var sum bitcoin.Amount
	for _, c := range coins {
		at := bitcoin.Place{Treasury: c.Treasury, Index: c.Address}
		address := bitcoin.FormatAddress(earlier.Charter.Network, earlier.Committee().Deriver().Script(at))
		if asJSON {
			err = printJSON(map[string]any{
				"coin": c.Text(), "stranded_amount": c.Amount, "treasury": at.Treasury, "address": address, "address_index": at.Child(),
			})
		} else {
			_, err = fmt.Fprintf(stdout, "%d satoshis in %s, to %s, at address %d of treasury %d\n", c.Amount, c.Text(), address, at.Child(), at.Treasury)
		}
		if err != nil {
			return err
		}
		sum += c.Amount
	}
	if len(coins) > 0 {
		return fmt.Errorf("%d satoshis in %d coins were never credited; close wallet 0 before you spend one with its keys, or the group halts", sum, len(coins))
	}
	return nil
}

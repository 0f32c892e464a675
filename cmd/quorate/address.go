package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

func init() {
	var f treasuryFlags
	var count uint32
	var wallet int
	var offline bool
	var roll rollFlags
	cmd := &cobra.Command{
		Use:   "address INDEX",
		Short: "Derive one of the treasury's deposit addresses",
		Long: `Derive one of the treasury's deposit addresses in its present wallet, from the charter and the chain of eras.
It needs no key. It asks the signers only for that chain, which proves itself, so none can substitute an address.
It fails unless a quorum says that the chain is the latest, since a payment to a closed wallet is not credited.

They count from 1, and index 0 is the treasury's home. The group sees a payment to one once the
treasury exists, and its policy's addresses is at least the index.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			first, err := strconv.ParseUint(args[0], 10, 32)
			if err != nil || count == 0 || first+uint64(count)-1 > charter.MaxAddresses {
				return usageError("INDEX and --count must name some of the addresses from 0 to %d", charter.MaxAddresses)
			}
			_, t, err := f.loadDirectory()
			if err != nil {
				return err
			} else if f.number == client.All {
				return usageError("an address belongs to one treasury: name its number")
			}
			c, named := t.Committee(), cmd.Flags().Changed("wallet")
			if offline && !named {
				return usageError("--offline needs --wallet N, since only the group knows its present wallet; 'quorate members show' names it, and the first is 0")
			} else if !offline { // even a wallet that the file has may be closed by now
				if c, err = latestCommittee(cmd.Context(), roll, t); err != nil {
					return err
				}
			}
			if !named {
				wallet = c.Wallet().Number()
			}
			addresses, err := client.AddressesIn(c, wallet)
			if err != nil {
				return err
			}
			return printAddresses(&f, addresses, uint32(first), count)
		},
	}
	f.bind(cmd)
	cmd.Flags().Uint32Var(&count, "count", 1, "how many addresses, from that one on")
	cmd.Flags().IntVar(&wallet, "wallet", 0, "derive them in the wallet with this `number`, to look up an old address (default: the present one)")
	cmd.Flags().BoolVar(&offline, "offline", false, "ask no signer; you must know that --wallet is still open")
	roll.bind(cmd)
	root.AddCommand(cmd)
}

// latestCommittee returns the present members, and keeps their chain of eras if it can.
func latestCommittee(ctx context.Context, roll rollFlags, t *directory.Treasury) (*charter.Committee, error) {
	c, err := roll.present(ctx, t)
	if c.Era() > t.Committee().Era() {
		_ = c.SaveChain(t.ErasFile) // a folder that can't be written only costs the next run a fetch
	}
	if err != nil {
		return nil, fmt.Errorf("%w. If you know which wallet is open, as for a group that has yet to start, give --offline --wallet N", err)
	}
	return c, nil
}

func printAddresses(f *treasuryFlags, addresses *client.Addresses, first, count uint32) (err error) {
	for index := first; index < first+count && err == nil; index++ {
		var address string
		if address, err = addresses.Address(f.number, index); err != nil {
			return usageError("%v", err)
		} else if f.json {
			err = printJSON(map[string]any{"treasury": f.number, "address_index": index, "address": address, "wallet": addresses.Wallet()})
		} else {
			_, err = fmt.Fprintln(stdout, address)
		}
	}
	return err
}

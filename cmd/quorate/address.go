package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/charter"
)

func init() {
	var f treasuryFlags
	var count uint32
	cmd := &cobra.Command{
		Use:   "address INDEX",
		Short: "Derive one of the treasury's deposit addresses, offline",
		Long: `Derive one of the treasury's deposit addresses from its charter. No signer is asked.

They count from 1, and index 0 is the treasury's home. The group sees a payment to one once the
treasury exists, and its policy's addresses is at least the index.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			first, err := strconv.ParseUint(args[0], 10, 32)
			if err != nil || count == 0 || first+uint64(count)-1 > charter.MaxAddresses {
				return usageError("INDEX and --count must name some of the addresses from 0 to %d", charter.MaxAddresses)
			}
			return printAddresses(&f, uint32(first), count)
		},
	}
	f.bind(cmd)
	cmd.Flags().Uint32Var(&count, "count", 1, "how many addresses, from that one on")
	root.AddCommand(cmd)
}

func printAddresses(f *treasuryFlags, first, count uint32) error {
	_, t, err := f.loadDirectory()
	if err != nil {
		return err
	} else if f.number == client.All {
		return usageError("an address belongs to one treasury: name its number")
	}
	addresses := client.NewAddresses(t.Charter)
	for index := first; index < first+count && err == nil; index++ {
		var address string
		if address, err = addresses.Address(f.number, index); err != nil {
			return usageError("%v", err)
		} else if f.json {
			err = printJSON(map[string]any{"treasury": f.number, "address_index": index, "address": address})
		} else {
			_, err = fmt.Fprintln(stdout, address)
		}
	}
	return err
}

package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"quorate/internal/chain/btc"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

func init() {
	var f treasuryFlags
	check := &cobra.Command{
		Use:   "check [FILE]",
		Short: "Try every call that a signer needs against your Bitcoin node",
		Long: "Try every call that a signer needs against the node that FILE's [bitcoin] table names, and say what to change.\n" +
			"FILE is by default the folder's signer.toml. With a directory, the node is also checked against the group's charter.\n" +
			"This needs no key, and spends nothing: the only transactions that it sends are unsigned, and their coins don't exist.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && f.node != "" {
				return usageError("give either FILE or --node")
			} else if len(args) > 0 {
				f.node = args[0]
			}
			return checkNode(cmd, &f)
		},
	}
	f.bind(check)
	cmd := &cobra.Command{Use: "node", Short: "Work with your own Bitcoin node"}
	cmd.AddCommand(check)
	root.AddCommand(cmd)
}

func checkNode(cmd *cobra.Command, f *treasuryFlags) error {
	own, err := f.ownNode()
	if err != nil {
		return err
	}
	c, err := f.bitcoinCharter()
	if err != nil {
		return err
	}
	failed := 0
	err = btc.Check(cmd.Context(), own, c, func(found rpc.Finding) {
		if found.Result == rpc.Failed {
			failed++
		}
		if f.json {
			_ = printJSON(found) // a failure of stdout fails the command
		} else {
			fmt.Fprintf(stdout, "%-8s %-21s %s\n", found.Result, found.Check, found.Detail)
		}
	})
	if failed > 0 {
		return cmp.Or(err, fmt.Errorf("%s can't serve a signer yet: it failed %d of the checks", own.URL, failed))
	}
	return err
}

// bitcoinCharter returns nil if no directory is named or in the folder, since a node can be checked before its group exists.
func (f *treasuryFlags) bitcoinCharter() (*charter.Charter, error) {
	if f.directory == "" && f.treasury == "" && !exists(filepath.Join(f.dir, directory.FileName)) {
		return nil, nil
	}
	_, t, err := f.loadDirectory()
	if err != nil || !t.Charter.OnBitcoin() {
		return nil, err
	}
	return t.Charter, nil
}

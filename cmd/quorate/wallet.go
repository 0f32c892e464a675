package main

import "github.com/spf13/cobra"

var walletCmd = &cobra.Command{Use: "wallet", Short: "Empty the old wallets, after a change of wallet keys"}

func init() { root.AddCommand(walletCmd) }

package main

import (
	"crypto/x509"
	"encoding/pem"

	"github.com/spf13/cobra"

	"quorate/internal/identity/keys"
)

func revealRequesterCommand() *cobra.Command {
	var lock keys.Lock
	cmd := &cobra.Command{
		Use:   "reveal FILE",
		Short: "Print a requester's secret key unencrypted, for tools such as openssl",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := keys.LoadKey(args[0], &lock)
			if err != nil {
				return err
			}
			der, err := x509.MarshalPKCS8PrivateKey(key)
			if err != nil {
				return err
			}
			return pem.Encode(cmd.OutOrStdout(), &pem.Block{Type: "PRIVATE KEY", Bytes: der})
		},
	}
	passphraseFlag(cmd, &lock)
	return cmd
}

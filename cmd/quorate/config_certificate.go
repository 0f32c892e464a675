package main

import (
	"encoding/pem"

	"github.com/spf13/cobra"

	"quorate/internal/identity/keys"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/host"
)

func certificateCommand() *cobra.Command {
	var given keys.Lock
	cmd := &cobra.Command{
		Use:   "certificate FILE",
		Short: "Print the public certificates of a signer's identities, for Prometheus or curl to trust",
		Long: `Print the public certificates of a signer's identities, for Prometheus or curl to trust.

The signer shows these unless you set 'certificate'. They are valid for the name localhost, so give that as the
server's name, whichever host you dial. Print them again when you rotate an identity.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			c, err := host.Load(args[0], "")
			if err != nil {
				return err
			}
			host.Recall(c)
			lock := c.LockOr(&given)
			for _, seat := range c.Seats {
				ring, err := c.UnlockAll(seat, lock)
				if err != nil {
					return err
				}
				for _, k := range ring {
					if err := pem.Encode(stdout, &pem.Block{Type: "CERTIFICATE", Bytes: tlsid.Certificate(k.Identity).Certificate[0]}); err != nil {
						return err
					}
				}
			}
			return nil
		},
	}
	signerLockFlags(cmd, &given)
	return cmd
}

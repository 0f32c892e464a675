package main

import (
	"encoding/pem"

	"github.com/spf13/cobra"

	"quorate/internal/identity/keys"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/host"
)

func certificateCommand() *cobra.Command {
	var lock keys.Lock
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
			c.UseLock(c.Lock())
			if lock.Named() {
				c.UseLock(&lock)
			}
			for _, seat := range c.Seats {
				ring, err := c.UnlockAll(seat, c.Lock())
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
	lockFlags(cmd, &lock, "", "the key's passphrase (default: what the configuration names)")
	return cmd
}

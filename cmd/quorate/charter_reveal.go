package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/members"
)

func revealKeyCommand() *cobra.Command {
	var keyFile string
	var lock keys.Lock
	var span treasurySpan
	cmd := &cobra.Command{
		Use:   "reveal-key [FILE] --key KEYS",
		Short: "Print your SECRET wallet keys as WIF, to recover the funds with another wallet",
		Long: `Print your SECRET wallet key as WIF, to recover the funds with another wallet.
It also prints the treasuries' descriptors with that key in them, for that wallet to import.
If the group has had several wallets, it does so for each that the chain of eras beside the charter has.
A spend made elsewhere halts the group.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			c, err := loadCommittee(append(args, charterFile)[0])
			if err != nil {
				return err
			}
			descriptors, err := span.descriptors(c)
			if err != nil {
				return err
			}
			wallets, err := members.LoadWallets(keyFile, &lock)
			if err != nil {
				return err
			}
			own := members.InWallets(c, wallets) // it asks for no seat, since any holder of such a key can spend
			if own == nil {
				return fmt.Errorf("%s has no key of this charter's wallet, or of a later one in the chain of eras beside it; a member that took its seat without one can't help to spend", keyFile)
			}
			return revealKeys(c, bitcoin.NewKeyring(own...), descriptors)
		},
	}
	cmd.Flags().StringVar(&keyFile, "key", "", "the operator's key `file`")
	span.bind(cmd)
	passphraseFlag(cmd, &lock)
	cobra.CheckErr(cmd.MarkFlagRequired("key"))
	return cmd
}

func revealKeys(c *charter.Committee, own bitcoin.Keyring, descriptors []treasuryDescriptor) error {
	var text []byte
	for n, w := range c.Wallets() {
		if c.Wallet().Number() > 0 {
			text = fmt.Appendf(text, "wallet  %d\n", n)
		}
		heading := len(text)
		for seat := range c.Charter.Size() {
			public := w.Key(seat)
			secret, has := own[public]
			if !has {
				continue
			}
			wif := (&keys.Signer{Wallet: secret}).WIF(c.Charter.Network)
			text = fmt.Appendf(text, "public  %x\nsecret  %s\n", public[:], wif)
			for _, d := range descriptors {
				if d.Wallet == n {
					text = fmt.Appendf(text, "import  %s\n", bitcoin.WithSecret(d.Descriptor, public, wif))
				}
			}
		}
		if len(text) == heading {
			text = append(text, "missing no key of this wallet is in the key file or beside it\n"...)
		}
	}
	_, err := stdout.Write(text)
	return err
}

package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"quorate/internal/identity/keys"
	"quorate/internal/ops/members"
)

func membersRekeyCommand() *cobra.Command {
	var f treasuryFlags
	var keyFile, cardFile string
	var lock keys.Lock
	var roll rollFlags
	var more walletFlags
	cmd := &cobra.Command{
		Use: "rekey", Short: "Make your key for the group's next wallet, and its card", Args: cobra.NoArgs,
		Long: `Make your key for the group's next wallet. It is written beside your signer's keys, with the same passphrase, and
your signer loads it at SIGHUP. Nothing changes until the operators vote for its card, with 'quorate members propose --wallet'.

Keep your old wallet keys: the group needs them to spend from its old addresses.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, t, err := f.loadDirectory()
			if err != nil {
				return err
			}
			c, err := roll.present(cmd.Context(), t)
			if err != nil {
				return err
			}
			others, err := more.load(&lock)
			if err != nil {
				return err
			}
			r, err := members.Rekey(c, cmp.Or(keyFile, filepath.Join(f.dir, signerKeyFile)), &lock, others)
			if err != nil {
				return err
			}
			m := r.Card.Member
			cardFile := cmp.Or(cardFile, filepath.Join(f.dir, fmt.Sprintf("%s.wallet-%d.card", m.Name, c.Wallet().Number()+1)))
			if exists(cardFile) {
				return fmt.Errorf("%s exists, and is never overwritten; to make another key, delete it or give --card", cardFile)
			}
			if err := r.Save(cardFile); err != nil {
				return err
			}
			if f.json {
				return printJSON(map[string]any{"key_file": r.File, "card": cardFile, "wallet_key": m.Wallet.String()})
			}
			fmt.Fprintf(stdout, "%s is secret. Back it up with its passphrase, keep it beside your signer's keys, and send your signer SIGHUP.\n", r.File)
			fmt.Fprintf(stdout, "%s is public. Send it to the operator who runs 'quorate members propose --wallet'.\n", cardFile)
			fmt.Fprintf(stdout, "Each voter sees this key, and should compare it with you: %s\n", m.Wallet)
			return nil
		},
	}
	f.bind(cmd)
	cmd.Flags().StringVar(&keyFile, "key", "", "your signer's key `file`, if it is not "+signerKeyFile+" in the folder")
	cmd.Flags().StringVar(&cardFile, "card", "", "`file` to write the card to (default: NAME.wallet-N.card in the folder)")
	passphraseFlag(cmd, &lock)
	more.bind(cmd)
	roll.bind(cmd)
	return cmd
}

package main

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
)

func init() {
	cmd := &cobra.Command{Use: "keygen", Short: "Make secret keys, and the public card to hand out"}
	cmd.AddCommand(
		keygenSignerCommand(),
		keygenCommand("requester", "Make a key that may ask for withdrawals", directory.RequesterFile, requesterCard),
		keygenReaderCommand(), keygenVoterCommand(), keygenWalletCommand(), revealRequesterCommand())
	root.AddCommand(cmd)
}

// cardMaker returns the card of the keys at path. If create is set, it makes them first.
type cardMaker func(name, path string, create bool, lock *keys.Lock) (charter.Card, error)

func keygenCommand(kind, short, keyFile string, makeCard cardMaker) *cobra.Command {
	var name, dir, from string
	var lock keys.Lock
	cmd := &cobra.Command{
		Use:   kind + " --name NAME",
		Short: short,
		Long:  short + ".\n\nIt writes " + keyFile + ", which is secret and encrypted, and NAME.card, which is public.",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := charter.CheckName(name); err != nil {
				return usageError("--%v", err)
			}
			keyPath, cardPath := filepath.Join(dir, keyFile), filepath.Join(dir, name+".card")
			if from != "" {
				keyPath = from
			}
			if exists(cardPath) {
				return fmt.Errorf("%s exists, and is never overwritten", cardPath)
			}
			if err := os.MkdirAll(dir, 0o700); err != nil {
				return err
			}
			card, err := makeCard(name, keyPath, from == "", &lock)
			if err != nil {
				return err
			}
			if err := card.Save(cardPath); err != nil {
				return err
			}
			fmt.Fprintf(stdout, "%s is secret. Back it up with its passphrase: nobody else has a copy.\n", keyPath)
			if card.Consent != nil {
				fmt.Fprintf(stdout, "%s is public. Start your signer with these keys, and send the card to an operator of the group.\n", cardPath)
				fmt.Fprintf(stdout, "Each voter sees this identity, and should compare it with you: %x\n", []byte(card.Member.Identity))
				return nil
			}
			fmt.Fprintf(stdout, "%s is public. Send it to whoever assembles the charter.\n", cardPath)
			if card.Requester != nil {
				fmt.Fprintln(stdout, "A card in the charter lets its key withdraw. For an approver, copy only the key, into the policy's [[approver]].")
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&name, "name", "", "the name by which the charter knows this "+kind)
	cmd.Flags().StringVar(&dir, "dir", ".", "`folder` to write to")
	cmd.Flags().StringVar(&from, "from", "", "make only the card, for this existing key `file`")
	passphraseFlag(cmd, &lock)
	cobra.CheckErr(cmd.MarkFlagRequired("name"))
	return cmd
}

func signerCard(name, path string, at charter.Hints, create bool, lock *keys.Lock) (card charter.Card, err error) {
	var secrets *keys.Signer
	if !create {
		secrets, err = keys.Load(path, lock)
	} else if secrets, err = keys.NewSigner(); err == nil {
		err = secrets.Save(path, lock)
	}
	if err != nil {
		return card, err
	}
	if secrets.For != [32]byte{} {
		return card, fmt.Errorf("%w. For another card in that group, name its charter with --for", charter.NotAFounder(name))
	}
	m := secrets.Member(name)
	m.Hints = at
	return charter.Card{Member: &m}, nil
}

func requesterCard(name, path string, create bool, lock *keys.Lock) (card charter.Card, err error) {
	var key ed25519.PrivateKey
	if !create {
		key, err = keys.LoadKey(path, lock)
	} else if _, key, err = ed25519.GenerateKey(nil); err == nil {
		err = keys.SaveKey(path, key, lock)
	}
	if err != nil {
		return card, err
	}
	return charter.Card{Requester: &charter.Requester{Name: name, Key: key.Public().(ed25519.PublicKey)}}, nil
}

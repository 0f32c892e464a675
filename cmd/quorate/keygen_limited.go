package main

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
)

// The files of the keys that can't spend.
const (
	readerKeyFile = "reader.key"
	voterKeyFile  = "voter.key"
)

func keygenReaderCommand() *cobra.Command {
	var lock keys.Lock
	cmd := &cobra.Command{
		Use: "reader --name NAME", Short: "Make a key that may read and audit, and nothing else", Args: cobra.NoArgs,
		Long: "Write " + readerKeyFile + ", which is secret and encrypted, and print the table that lists it in a policy file.",
	}
	name := cmd.Flags().String("name", "", "the name by which the policy knows this reader")
	dir := cmd.Flags().String("dir", ".", "`folder` to write to")
	passphraseFlag(cmd, &lock)
	cobra.CheckErr(cmd.MarkFlagRequired("name"))
	cmd.RunE = func(*cobra.Command, []string) error {
		if err := charter.CheckName(*name); err != nil {
			return usageError("--%v", err)
		}
		public, key, err := ed25519.GenerateKey(nil)
		if err == nil {
			err = saveKeyIn(*dir, readerKeyFile, key, &lock)
		}
		if err == nil {
			fmt.Fprintf(stdout, "[[reader]]\nname = %q\nkey = \"%x\"\n", *name, []byte(public))
		}
		return err
	}
	return cmd
}

func keygenVoterCommand() *cobra.Command {
	var lock, newLock keys.Lock
	cmd := &cobra.Command{
		Use: "voter", Short: "Copy an operator's identity to a file without the wallet key", Args: cobra.NoArgs,
		Long: `Write ` + voterKeyFile + `, which has the identity from ` + signerKeyFile + ` and not its wallet key.

It votes, reads and audits as that operator, and can't sign a transaction. Commands prefer it to ` + signerKeyFile + `.
Keep it secret all the same: its holder can also speak to the other signers as yours.`,
	}
	dir := cmd.Flags().String("dir", ".", "`folder` to write to")
	from := cmd.Flags().String("from", "", "the operator's key `file` (default: "+signerKeyFile+" in the folder)")
	lockFlags(cmd, &newLock, "new-", "a passphrase for the copy (default: the same one)")
	passphraseFlag(cmd, &lock)
	cmd.RunE = func(*cobra.Command, []string) error {
		secrets, err := keys.Load(cmp.Or(*from, filepath.Join(*dir, signerKeyFile)), &lock)
		if err != nil {
			return err
		}
		if !newLock.Named() {
			return saveKeyIn(*dir, voterKeyFile, secrets.Identity, &lock)
		}
		return saveKeyIn(*dir, voterKeyFile, secrets.Identity, &newLock)
	}
	return cmd
}

func saveKeyIn(dir, file string, key ed25519.PrivateKey, lock *keys.Lock) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(dir, file)
	if err := keys.SaveKey(path, key, lock); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Wrote %s, which is secret.\n", path)
	return nil
}

package main

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"quorate/internal/identity/keys"
	"quorate/internal/server/config"
)

func init() {
	cmd := &cobra.Command{Use: "key", Short: "Change how key files are protected"}
	cmd.AddCommand(rewrapCommand())
	root.AddCommand(cmd)
}

func rewrapCommand() *cobra.Command {
	from, to := new(keys.Lock), &keys.Lock{New: true}
	cmd := &cobra.Command{
		Use:   "rewrap FILE...",
		Short: "Lock key files with another passphrase, age identity, age plugin or command",
		Long: `Lock key files with another passphrase, age identity, age plugin or command. The keys stay the same.
The wallet keys beside a signer's file are locked anew too, since the signer opens them all with one secret.

No file changes unless all can be opened and locked anew. If the command is interrupted, run it again.
Copies of the old files, as in your backups, still open with the old secret.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, files []string) (err error) {
			files = withWalletFiles(files)
			rewrapped := make([]keys.Rewrapped, len(files))
			for i, file := range files {
				if rewrapped[i], err = keys.Rewrap(file, from, to); err != nil {
					return err
				}
			}
			for i, r := range rewrapped {
				if err := r.Save(); err != nil {
					return err
				}
				if r.Done() {
					fmt.Fprintf(stdout, "%s had the new lock already.\n", files[i])
				} else {
					fmt.Fprintf(stdout, "%s has the new lock.\n", files[i])
				}
			}
			fmt.Fprintln(stdout, "Give the new secret to each signer and gateway that uses these keys, before its next start. Then replace the copies in your backups.")
			return nil
		},
	}
	passphraseFlag(cmd, from)
	lockFlags(cmd, to, "new-", "the new passphrase (default: a prompt)")
	return cmd
}

// withWalletFiles adds the files that a signer loads along with any of these.
func withWalletFiles(named []string) (files []string) {
	for _, file := range named {
		for _, one := range append([]string{file}, config.WalletFiles(file)...) {
			if one = filepath.Clean(one); !slices.Contains(files, one) {
				files = append(files, one)
			}
		}
	}
	return files
}

func passphraseFlag(cmd *cobra.Command, lock *keys.Lock) {
	lockFlags(cmd, lock, "", "the key's passphrase (default: $"+keys.PassphraseVariable+", $"+keys.CommandVariable+", or a prompt)")
}

// signerLockFlags is passphraseFlag for a command that reads a signer's configuration. Pass the lock to [config.Config.LockOr].
func signerLockFlags(cmd *cobra.Command, lock *keys.Lock) {
	lockFlags(cmd, lock, "", "the keys' passphrase (default: as the configuration says)")
}

// lockFlags adds the two flags that name a source for a secret.
func lockFlags(cmd *cobra.Command, lock *keys.Lock, prefix, secret string) {
	file, command := prefix+"passphrase-file", prefix+"passphrase-command"
	cmd.Flags().StringVar(&lock.File, file, "", "`file` with "+secret)
	cmd.Flags().StringVar(&lock.Command, command, "", "shell `command` that prints what --"+file+" would hold, as from a KMS")
	cmd.MarkFlagsMutuallyExclusive(file, command)
}

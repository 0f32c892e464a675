package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"quorate/internal/identity/keys"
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

No file changes unless all can be opened and locked anew. If the command is interrupted, run it again.
Copies of the old files, as in your backups, still open with the old secret.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, files []string) (err error) {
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

func passphraseFlag(cmd *cobra.Command, lock *keys.Lock) {
	lockFlags(cmd, lock, "", "the key's passphrase (default: $"+keys.PassphraseVariable+", $"+keys.CommandVariable+", or a prompt)")
}

// lockFlags adds the two flags that name a source for a secret.
func lockFlags(cmd *cobra.Command, lock *keys.Lock, prefix, secret string) {
	file, command := prefix+"passphrase-file", prefix+"passphrase-command"
	cmd.Flags().StringVar(&lock.File, file, "", "`file` with "+secret)
	cmd.Flags().StringVar(&lock.Command, command, "", "shell `command` that prints what --"+file+" would hold, as from a KMS")
	cmd.MarkFlagsMutuallyExclusive(file, command)
}

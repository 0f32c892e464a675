package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/replica"
	"quorate/internal/ops/review"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
	"quorate/internal/server/signer"
)

func init() {
	var file, data, only, passphraseFile string
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "moved --config FILE",
		Short: "Say that a restored group's data folders were only moved",
		Long: `Say that a group's copied data folders were only moved: each was copied from a stopped signer, and
no original has run since. Run it beside your running signer, when 'quorate health' says restored. Once a
quorum of operators has, the group starts paused. Check its rules, and then resume.

NEVER run it for backups. The group would forget all that came after them: it could pay a refused
request, or a removed key's. See 'quorate succession salvage' for those.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if timeout <= 0 {
				return usageError("--timeout must be positive")
			}
			c, seat, err := loadSeat(file, data, only)
			if err != nil {
				return err
			}
			s, err := operatorSession(c, seat, passphraseFile, timeout)
			if err != nil {
				return err
			}
			defer s.Close()
			if err := vouch(cmd.Context(), c, seat, timeout); err != nil {
				return err
			}
			return showMoved(cmd.Context(), s)
		},
	}
	cmd.Flags().StringVar(&file, "config", "", "the signer's configuration `file`")
	cmd.Flags().StringVar(&data, "data", "", "use this data `folder` instead of the file's")
	cmd.Flags().StringVar(&only, "treasury", "", "`name` of the group, if the signer serves several")
	cmd.Flags().StringVar(&passphraseFile, "passphrase-file", "", "use this `file` instead of the configuration's passphrase_file")
	cmd.Flags().DurationVar(&timeout, "timeout", 10*time.Second, "give up after this long without progress")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}

// operatorSession connects to a seat's group with its signer's key.
func operatorSession(c *config.Config, seat config.Seat, passphraseFile string, timeout time.Duration) (session, error) {
	lock := c.Lock()
	lock.File = cmp.Or(passphraseFile, lock.File)
	keys, err := c.Unlock(seat, lock)
	if err != nil {
		return session{}, err
	}
	s := session{clientFlags: &clientFlags{timeout: timeout}, config: client.Config{Charter: seat.Charter, Key: keys.Identity}}
	for _, signer := range seat.Signers {
		s.config.URLs = append(s.config.URLs, signer.API)
	}
	s.Client, err = client.New(s.config)
	return s, err
}

func vouch(ctx context.Context, c *config.Config, seat config.Seat, timeout time.Duration) error {
	folder, err := host.Folder(c, seat)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err = signer.Vouch(ctx, folder); errors.Is(err, signer.ErrNotRestored) {
		return fmt.Errorf("%w, so nothing was recorded; start the signers, and see 'quorate health'", err)
	}
	return err
}

// showMoved says whose word is still needed, or else shows the rules with which the group has started.
func showMoved(ctx context.Context, s session) error {
	fmt.Fprintln(stdout, "Your signer has your word, until it restarts.")
	own, _ := s.Charter().Member(s.config.Key.Public().(ed25519.PublicKey))
	health, err := ask(ctx, s, func(ctx context.Context) (client.Health, error) { return s.Health(ctx, own) })
	if err != nil {
		return err
	}
	if health.Phase == string(replica.Restored) {
		fmt.Fprintf(stdout, "The group still waits: %s.\n", printable(health.Detail))
		return nil
	}
	_, rules, err := readRules(ctx, s, s.RulesInForce)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "The group has started.\n%s\n  %s\n", headline(rules), strings.Join(review.Describe(rules.Policy), "\n  "))
	fmt.Fprintln(stdout, "Next: each operator checks these with 'quorate rules show'. If they are the latest, run 'quorate resume'.")
	return nil
}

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
	"quorate/internal/base/sleep"
	"quorate/internal/core/replica"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/review"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
	"quorate/internal/server/signer"
)

func init() {
	var file, data, only, to string
	var given keys.Lock
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "moved --config FILE [--to POINT]",
		Short: "Name the point from which a restored or moved group goes on",
		Long: `Let a group go on from copied data folders, or from its backups. Run it beside your running signer, when
'quorate health' says restored.

Without --to it shows the point that the copies lead to, with its time and its last request, and records nothing.
Compare those with the requesters' records, and with when the signers stopped. With --to you attest that the group
acknowledged NOTHING after that point: no request, refusal, cancel or change of rules. Once a quorum of operators
has, the group starts paused. Check its rules, and then resume.

If you are unsure, see 'quorate succession salvage' instead. A group that goes on from too early a point forgets
all that came after it: it could pay a refused request, or a removed key's.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if timeout <= 0 {
				return usageError("--timeout must be positive")
			}
			c, seat, err := loadSeat(file, data, only)
			if err != nil {
				return err
			}
			if to == "" {
				return offerPoint(cmd.Context(), c, seat, timeout)
			}
			s, err := operatorSession(c, seat, c.LockOr(&given), timeout)
			if err != nil {
				return err
			}
			defer s.Close()
			if _, err := showPoint(cmd.Context(), c, seat, to, timeout); err != nil {
				return err
			}
			return showMoved(cmd.Context(), s)
		},
	}
	cmd.Flags().StringVar(&file, "config", "", "the signer's configuration `file`")
	cmd.Flags().StringVar(&to, "to", "", "the `point` after which nothing was acknowledged")
	cmd.Flags().StringVar(&data, "data", "", "use this data `folder` instead of the file's")
	cmd.Flags().StringVar(&only, "treasury", "", "`name` of the group, if the signer serves several")
	signerLockFlags(cmd, &given)
	cmd.Flags().DurationVar(&timeout, "timeout", 10*time.Second, "give up after this long without progress")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}

// operatorSession connects to a seat's group with its signer's key.
func operatorSession(c *config.Config, seat config.Seat, lock *keys.Lock, timeout time.Duration) (session, error) {
	own, err := c.Unlock(seat, lock)
	if err != nil {
		return session{}, err
	}
	s := session{clientFlags: &clientFlags{timeout: timeout}, config: client.ConfigOf(seat.Treasury)}
	s.config.Key = own.Identity
	s.Client, err = client.New(s.config)
	return s, err
}

// offerPoint fails in any case, so that no script takes the showing for the word.
func offerPoint(ctx context.Context, c *config.Config, seat config.Seat, timeout time.Duration) error {
	name, err := showPoint(ctx, c, seat, "", timeout)
	if err != nil {
		return err
	}
	return fmt.Errorf("nothing was recorded. If you are sure that the group acknowledged nothing later, run this again with --to %s. "+
		"If you are unsure, salvage the group: see 'quorate succession salvage --help'", name)
}

// showPoint prints the signer's point, and returns its name. Unless to is empty, it gives the operator's word for that one.
func showPoint(ctx context.Context, c *config.Config, seat config.Seat, to string, timeout time.Duration) (string, error) {
	folder, err := host.Folder(c, seat)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	p, err := signer.Vouch(ctx, folder, to)
	if p.Name != "" {
		fmt.Fprint(stdout, describePoint(p))
	}
	switch {
	case errors.Is(err, signer.ErrNotRestored):
		return "", fmt.Errorf("%w, so nothing was recorded; start the signers, and see 'quorate health'", err)
	case err != nil:
		return "", fmt.Errorf("nothing was recorded: %w", err)
	}
	return p.Name, nil
}

func describePoint(p replica.Point) string {
	at, last := "none: the group has yet to run", "none"
	if !p.Time.IsZero() {
		at = p.Time.UTC().Format(time.RFC3339)
	}
	if r := p.Last; r != nil {
		last = printable(fmt.Sprintf("number %d, id %s from %s: %s", r.Number, r.ID, r.Requester, r.Summary))
	}
	text := fmt.Sprintf("point         %s\ntime          %s\nlast request  %s\n", p.Name, at, last)
	if p.Further != "" {
		text += fmt.Sprintf("These peers say that they are further on, so the point may yet move: %s.\n", p.Further)
	}
	return text
}

// awaitOutcome returns a signer's health once that is ready, has halted or asks for more words, or else the last that it gave in time.
// Between those it may be settling, or ending an era.
func awaitOutcome(ctx context.Context, patience time.Duration, ask func(context.Context) (client.Health, error)) (last client.Health, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		var health client.Health
		if health, err = ask(ctx); err == nil {
			last = health
		}
		if last.Ready || last.Phase == string(replica.Restored) || last.Phase == string(replica.Halted) || !sleep.For(ctx, 100*time.Millisecond) {
			break
		}
	}
	if last.Phase == "" {
		return last, err
	}
	return last, nil
}

// showMoved says whose word is still needed, or else shows the rules with which the group has started.
func showMoved(ctx context.Context, s session) error {
	fmt.Fprintln(stdout, "Your signer has your word, until it restarts.")
	own, _ := s.Committee().Member(s.config.Key.Public().(ed25519.PublicKey))
	health, err := awaitOutcome(ctx, s.timeout, func(ctx context.Context) (client.Health, error) { return s.Health(ctx, own) })
	if err != nil {
		return classify(err)
	}
	if health.Phase == string(replica.Halted) {
		return fmt.Errorf("the group has halted: %s", printable(health.Detail))
	}
	if !health.Ready {
		fmt.Fprintf(stdout, "The group still waits: %s.\n", printable(cmp.Or(health.Detail, health.Phase)))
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

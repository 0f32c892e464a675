package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/server/host"
)

func init() {
	var skipKeys bool
	check := &cobra.Command{
		Use:   "check FILE",
		Short: "Check a signer's configuration, and every file and bucket that it names",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := checkConfig(cmd.Context(), args[0], skipKeys)
			if err != nil {
				return err
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), report)
			return err
		},
	}
	check.Flags().BoolVar(&skipKeys, "skip-keys", false, "don't open the key files, so that no passphrase is needed")
	cmd := &cobra.Command{Use: "config", Short: "Work with a signer's configuration"}
	cmd.AddCommand(check, certificateCommand())
	root.AddCommand(cmd)
}

func checkConfig(ctx context.Context, path string, skipKeys bool) (string, error) {
	c, err := host.Load(path, "")
	if err != nil {
		return "", err
	}
	host.Recall(c)
	var report strings.Builder
	problems := []error{c.CheckBackup(), checkBucket(ctx, c)}
	lock := c.Lock()
	for _, seat := range c.Seats {
		problems = append(problems, seat.ErasErr)
		who, warnings := "keys not checked", seat.Warnings()
		if !skipKeys {
			ring, err := c.UnlockAll(seat, lock)
			if err != nil {
				problems = append(problems, err)
				continue
			}
			who = describeKeys(seat.Committee(), ring)
			warnings = append(warnings, missingWalletKeys(seat.Committee(), ring)...)
			if allRetired(seat.Committee(), ring) {
				problems = append(problems, fmt.Errorf("%s: %s has %s, so the signer would take no part. After a rotation, name the new key file in keys",
					seat.Name, seat.KeyFile, who))
			}
		}
		fmt.Fprintf(&report, "%s: %s, %d-of-%d, %s\n", seat.Name, who, seat.Charter.Threshold, seat.Charter.Size(), seat.Charter.Address())
		for _, warning := range warnings {
			fmt.Fprintln(&report, "warning:", warning)
		}
	}
	for _, warning := range slices.Concat(c.Certificates().Warnings(time.Now()), exposedKey(c)) {
		fmt.Fprintln(&report, "warning:", warning)
	}
	return report.String() + path + " is valid\n", errors.Join(problems...)
}

func allRetired(c *charter.Committee, ring []*keys.Signer) bool {
	return !slices.ContainsFunc(ring, func(k *keys.Signer) bool { return !c.Retired(k.Member("").Identity) })
}

// missingWalletKeys warns of each wallet key that the group expects of this signer, and that none of its files has.
func missingWalletKeys(c *charter.Committee, ring []*keys.Signer) (warnings []string) {
	member, seated := keys.Latest(c, ring...).Place(c)
	if !seated {
		return nil
	}
	has := map[bitcoin.PublicKey]bool{}
	for _, k := range ring {
		for _, secret := range k.WalletKeys() {
			has[secret.Public()] = true
		}
	}
	for _, w := range c.Missing(member, func(key bitcoin.PublicKey) bool { return has[key] }) {
		warnings = append(warnings, fmt.Sprintf("no file has this signer's key of wallet %d, %s, so it would sign for none of that wallet's coins; put that file beside its keys",
			w.Number(), w.Key(member)))
	}
	return warnings
}

// describeKeys says whose an operator's keys are, and any next ones.
func describeKeys(c *charter.Committee, ring []*keys.Signer) string {
	var roles []string
	for _, k := range ring {
		switch last, member := k.LastSeat(c); last {
		case nil:
			roles = append(roles, "a newcomer")
		case c:
			roles = append(roles, "member "+c.Card(member).Name)
		default:
			roles = append(roles, "the retired identity of "+last.Card(member).Name)
		}
	}
	return strings.Join(roles, ", and next ")
}

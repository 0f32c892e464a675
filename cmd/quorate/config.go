package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/server/config"
)

func init() {
	var skipKeys bool
	check := &cobra.Command{
		Use:   "check FILE",
		Short: "Check a signer's configuration and every file that it names",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := checkConfig(args[0], skipKeys)
			if err != nil {
				return err
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), report)
			return err
		},
	}
	check.Flags().BoolVar(&skipKeys, "skip-keys", false, "don't open the key files, so that no passphrase is needed")
	cmd := &cobra.Command{Use: "config", Short: "Work with a signer's configuration"}
	cmd.AddCommand(check)
	root.AddCommand(cmd)
}

func checkConfig(path string, skipKeys bool) (string, error) {
	c, err := config.Load(path, "")
	if err != nil {
		return "", err
	}
	var report strings.Builder
	problems := []error{c.CheckBackup()}
	lock := c.Lock()
	for _, seat := range c.Seats {
		who := "keys not checked"
		if !skipKeys {
			k, err := c.Unlock(seat, lock)
			if err != nil {
				problems = append(problems, err)
				continue
			}
			member, _ := k.Place(seat.Committee())
			who = "member " + seat.Committee().Card(member).Name
		}
		fmt.Fprintf(&report, "%s: %s, %d-of-%d, %s\n", seat.Name, who, seat.Charter.Threshold, seat.Charter.Size(), seat.Charter.Address())
	}
	for _, warning := range c.Certificates().Warnings(time.Now()) {
		fmt.Fprintln(&report, "warning:", warning)
	}
	return report.String() + path + " is valid\n", errors.Join(problems...)
}

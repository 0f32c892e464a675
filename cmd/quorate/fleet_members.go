package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/fleet"
	"quorate/internal/ops/review"
)

func fleetReplace(dir *string) *cobra.Command {
	r := fleet.Replacement{Lock: new(keys.Lock)}
	var wallet walletFlags
	cmd := &cobra.Command{
		Use:   "replace --dir DIR --leaver OPERATOR --newcomer OPERATOR",
		Short: "Make a newcomer's keys and cards for every group that has the leaver",
		Long: `Make a newcomer's keys and cards for every group that has the leaver, and configure its hosts to wait for those seats.
The newcomer runs it, once its hosts are listed. The same name twice rotates that operator's identity, on its own hosts.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if r.Wallets, err = wallet.load(r.Lock); err != nil {
				return err
			}
			if err := fleet.FetchEras(cmd.Context(), *dir); err != nil {
				return fmt.Errorf("can't tell whether an earlier change has taken effect: %w", classify(err))
			}
			plan, err := fleet.Open(*dir)
			if err != nil {
				return err
			}
			groups, err := plan.Replace(*dir, r)
			if err != nil {
				return err
			}
			for _, t := range groups {
				fmt.Fprintf(stdout, "%s: on %s, with the identity %s\n", t.Name, t.Joining.Host, t.Joining.Identity)
			}
			fmt.Fprintf(stdout, "Start or reload those hosts. Then send %s to the operators, who each run:\n", fleet.CardFolder(*dir, r.Newcomer))
			fmt.Fprintf(stdout, "  quorate fleet approve --dir DIR --operator THEIR_NAME --leaver %s THAT_FOLDER\n", r.Leaver)
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&r.Leaver, "leaver", "", "the `operator` who leaves")
	f.StringVar(&r.Newcomer, "newcomer", "", "the `operator` who takes its seats")
	f.StringVar(&r.Treasury, "treasury", "", "only in the group with this `name`")
	f.BoolVar(&r.Lost, "lost", false, "the leaver hands no wallet key over, so the seats will sign no payment")
	f.BoolVar(&r.Abandon, "abandon", false, "drop an earlier change of those groups, for which nobody will vote any more")
	wallet.bind(cmd)
	passphraseFlag(cmd, r.Lock)
	cmd.MarkFlagsMutuallyExclusive("wallet", "lost")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("leaver"), cmd.MarkFlagRequired("newcomer")))
	return cmd
}

func fleetApprove(dir *string) *cobra.Command {
	cmd := withRiskFlags(&cobra.Command{
		Use:   "approve --dir DIR --operator NAME --leaver NAME CARDS",
		Short: "Vote for a newcomer in each of your groups that it has a card for",
		Long: `Do what 'quorate members propose --replace' does, in each of your groups for which the folder CARDS has a card.
It takes one group at a time, and one that fails holds up no other. It may be run again.`,
		Args:        cobra.ExactArgs(1),
		Annotations: map[string]string{wholeGroup: ""},
	})
	var f clientFlags
	operator := cmd.Flags().String("operator", "", "your own `name`")
	leaver := cmd.Flags().String("leaver", "", "the `operator` who leaves")
	cmd.Flags().StringVar(&f.key, "key", "", "your key `file` for all those groups (default: each one's in your hosts' folders)")
	f.bindTimeout(cmd)
	passphraseFlag(cmd, &f.lock)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("operator"), cmd.MarkFlagRequired("leaver")))
	vote := voting(cmd, func(s session, now review.Rules, cards []string) (charter.Change, error) {
		return proposeReplacement(s, now, *leaver, cards[0])
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		plan, err := fleet.Open(*dir)
		if err != nil {
			return err
		}
		listed, err := directory.Load(filepath.Join(*dir, directory.FileName))
		if err != nil {
			return err
		}
		var failed []string
		groups, commonKey := 0, f.key
		for i := range plan.Treasuries {
			t := &plan.Treasuries[i]
			card := fleet.CardFile(args[0], t.Name)
			if !exists(card) || plan.SeatOf(t, *operator) < 0 && t.Joining == nil {
				continue
			}
			err := classify(t.Refresh(cmd.Context(), listed))
			seat := plan.SeatOf(t, *operator)
			if err == nil && seat < 0 {
				continue
			}
			groups++
			fmt.Fprintf(stdout, "%s: ", t.Name)
			var s session
			if err == nil {
				f.dir, f.treasury, f.key = *dir, t.Name, cmp.Or(commonKey, t.KeyFile(*dir, seat))
				s, err = f.connect(asOperator)
			}
			if err == nil {
				err = vote(cmd.Context(), s, []string{card})
				s.Close()
			}
			if err != nil {
				fmt.Fprintln(stdout, "failed")
				fmt.Fprintf(os.Stderr, "%s: %v\n", t.Name, err)
				failed = append(failed, t.Name)
			}
		}
		switch {
		case groups == 0:
			return fmt.Errorf("%s has no card for a group in which %s has a seat", filepath.Clean(args[0]), *operator)
		case failed != nil:
			return fmt.Errorf("the vote failed in %d of %d groups: %s", len(failed), groups, strings.Join(failed, ", "))
		}
		return nil
	}
	return cmd
}

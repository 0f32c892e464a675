package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/fleet"
	"quorate/internal/ops/members"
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
			fmt.Fprintf(stdout, "  quorate fleet approve --dir DIR --operator THEIR_NAME --leaver %s THAT_FOLDER --wallet\n", r.Leaver)
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&r.Leaver, "leaver", "", "the `operator` who leaves")
	f.StringVar(&r.Newcomer, "newcomer", "", "the `operator` who takes its seats")
	f.StringVar(&r.Treasury, "treasury", "", "only in the group with this `name`")
	f.BoolVar(&r.Lost, "lost", false, "the leaver hands no wallet key over, so the seats will sign only for later wallets")
	f.BoolVar(&r.Abandon, "abandon", false, "drop an earlier change of those groups, for which nobody will vote any more")
	wallet.bind(cmd)
	passphraseFlag(cmd, r.Lock)
	cmd.MarkFlagsMutuallyExclusive("wallet", "lost")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("leaver"), cmd.MarkFlagRequired("newcomer")))
	return cmd
}

func fleetRekey(dir *string) *cobra.Command {
	var lock keys.Lock
	var operator, only string
	cmd := &cobra.Command{
		Use:   "rekey --dir DIR --operator NAME",
		Short: "Make a new wallet key and its card in each of your groups",
		Long:  "Do what 'quorate members rekey' does, in each of your groups. The keys go to your hosts' folders.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			plan, err := fleet.Open(*dir)
			if err != nil {
				return err
			}
			made, err := plan.Rekey(cmd.Context(), *dir, operator, only, &lock)
			if err != nil {
				return classify(err)
			}
			for _, r := range made {
				fmt.Fprintf(stdout, "%s is secret. Its public key is %s\n", r.File, r.Card.Member.Wallet)
			}
			fmt.Fprintf(stdout, "Back those files up, copy them to your hosts, and send SIGHUP there. Then send %s to the operators, who each run:\n", fleet.WalletCardFolder(*dir, operator))
			fmt.Fprintln(stdout, "  quorate fleet approve --dir DIR --operator THEIR_NAME --wallet THAT_FOLDER OTHERS...")
			return nil
		},
	}
	cmd.Flags().StringVar(&operator, "operator", "", "your own `name`")
	cmd.Flags().StringVar(&only, "treasury", "", "only in the group with this `name`")
	passphraseFlag(cmd, &lock)
	cobra.CheckErr(cmd.MarkFlagRequired("operator"))
	return cmd
}

// cardsFor returns a group's card from each folder that has one. With a leaver, the group is concerned only if the first has.
func cardsFor(group string, folders []string, leaver string) (cards []string) {
	for i, folder := range folders {
		if card := fleet.CardFile(folder, group); exists(card) {
			cards = append(cards, card)
		} else if i == 0 && leaver != "" {
			return nil
		}
	}
	return cards
}

func fleetApprove(dir *string) *cobra.Command {
	cmd := withRiskFlags(&cobra.Command{
		Use:   "approve --dir DIR --operator NAME [--leaver NAME CARDS] [--wallet CARDS...]",
		Short: "Vote for a newcomer or a new wallet, in each of your groups that there is a card for",
		Long: `Do what 'quorate members propose' does, in each of your groups for which a folder CARDS has a card. A newcomer's
folder comes first, and only its groups vote. It takes one group at a time, and one that fails holds up no other. It may be run again.`,
		Args:        cobra.MinimumNArgs(1),
		Annotations: map[string]string{wholeGroup: ""},
	})
	var asked members.Proposal
	var f clientFlags
	operator := cmd.Flags().String("operator", "", "your own `name`")
	cmd.Flags().StringVar(&asked.Leaver, "leaver", "", "the `operator` who leaves")
	cmd.Flags().BoolVar(&asked.NewWallet, "wallet", false, "begin a new wallet in each group, with the keys on its cards")
	cmd.MarkFlagsOneRequired("leaver", "wallet")
	cmd.Flags().StringVar(&f.key, "key", "", "your key `file` for all those groups (default: each one's in your hosts' folders)")
	f.bindTimeout(cmd)
	passphraseFlag(cmd, &f.lock)
	cobra.CheckErr(cmd.MarkFlagRequired("operator"))
	vote := voting(cmd, func(s session, now review.Rules, cards []string) (charter.Change, error) {
		return proposeReplacement(s, now, asked, cards)
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if i := slices.IndexFunc(args, func(folder string) bool { return !exists(folder) }); i >= 0 {
			return usageError("%s does not exist", args[i])
		}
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
			cards := cardsFor(t.Name, args, asked.Leaver)
			if cards == nil || plan.SeatOf(t, *operator) < 0 && t.Joining == nil {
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
				err = vote(cmd.Context(), s, cards)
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

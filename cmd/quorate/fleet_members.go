package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"quorate/internal/identity/charter"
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
	voter := newFleetVoter(cmd, dir)
	cmd.Flags().StringVar(&asked.Leaver, "leaver", "", "the `operator` who leaves")
	cmd.Flags().BoolVar(&asked.NewWallet, "wallet", false, "begin a new wallet in each group, with the keys on its cards")
	cmd.MarkFlagsOneRequired("leaver", "wallet")
	vote := voting(cmd, func(s session, now review.Rules, cards []string) (charter.Change, error) {
		return proposeReplacement(s, now, asked, cards)
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if i := slices.IndexFunc(args, func(folder string) bool { return !exists(folder) }); i >= 0 {
			return usageError("%s does not exist", args[i])
		}
		concerns := func(group string) bool { return cardsFor(group, args, asked.Leaver) != nil }
		groups, err := voter.inEach(cmd.Context(), concerns, func(s session, group string) error {
			return vote(cmd.Context(), s, cardsFor(group, args, asked.Leaver))
		})
		if groups == 0 && err == nil {
			return fmt.Errorf("%s has no card for a group in which %s has a seat", filepath.Clean(args[0]), voter.operator)
		}
		return err
	}
	return cmd
}

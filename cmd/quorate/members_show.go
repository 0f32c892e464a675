package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/members"
	"quorate/internal/ops/review"
	"quorate/internal/server/api/wire"
)

// seatReport is who holds a seat, and that signer's word on its era.
type seatReport struct {
	Name     string  `json:"name"`
	Identity string  `json:"identity"`
	Signs    bool    `json:"signs"`         // it has a key of every open wallet
	Oldest   int     `json:"oldest_wallet"` // that its seat holds; above the present one if there is none
	Phase    string  `json:"phase"`
	Era      *uint64 `json:"era"`                       // nil without an answer
	Missing  []int   `json:"missing_wallets,omitempty"` // whose keys its signer should have, and has not loaded
}

func membersShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Show who holds each seat, how many can sign for each wallet, what lies there, and any vote to change that", Args: cobra.NoArgs}
	save := cmd.Flags().Bool("save", false, "also write the chain of eras beside the charter")
	return withSession(cmd, asOperator, func(ctx context.Context, s session, _ []string) error {
		reports, c := askHealth(ctx, s), s.Committee()
		seats, wallets := seatsOf(c, reports), walletsOf(c, reports)
		if !s.json { // first, since the rules can't be read while the group is between two eras
			printSeats(c, seats)
			printWallets(c, wallets)
			printMoves(movesOf(c, reports))
			printClosed(c, reports)
		}
		if *save {
			_, t, err := s.loadDirectory()
			if err == nil {
				err = saveEras(t, c, s.json)
			}
			if err != nil {
				return err
			}
		}
		told, now, err := readRules(ctx, s, s.Treasury(client.All).Rules)
		if err != nil {
			return err
		}
		if !s.json {
			printAmendments(s, now)
			return nil
		}
		return printJSON(map[string]any{
			"members": seats, "since_era": c.Era(), "holders": wallets[c.Open()].Holders, "exposed": c.Exposed(c.Open()),
			"written_off": middleOf(c, reports, writtenOffIn), "uncredited": middleOf(c, reports, uncreditedIn), "closure_awaits": closureAwaits(c, reports),
			"wallet": c.Wallet().Number(), "wallets": wallets, "closing": told.Closing, "pending": append([]wire.PendingChange{}, told.PendingAmendments...),
			"moves": movesOf(c, reports),
		})
	})
}

func seatsOf(c *client.Committee, reports []healthReport) (seats []seatReport) {
	for seat, r := range reports {
		card := c.Card(seat)
		report := seatReport{
			Name: card.Name, Identity: hex.EncodeToString(card.Identity), Phase: r.Phase,
			Signs: c.HoldsAll(seat) && len(r.MissingWallets) == 0, Oldest: c.Oldest(seat), Missing: r.MissingWallets,
		}
		if r.told() {
			report.Era = &r.Era
		}
		seats = append(seats, report)
	}
	return seats
}

func printSeats(c *client.Committee, seats []seatReport) {
	for i, seat := range seats {
		state := printable(seat.Phase)
		if seat.Era != nil {
			state = fmt.Sprintf("era %d, %s", *seat.Era, state)
		}
		if !c.HoldsAll(i) {
			state += "; " + members.Holding(c, i)
		}
		for _, wallet := range seat.Missing {
			state += fmt.Sprintf("; its signer has not loaded its key of wallet %d", wallet)
		}
		fmt.Fprintf(stdout, "%s: %s; identity %s\n", seat.Name, state, seat.Identity)
	}
	if last := members.LastChange(c); last != "" {
		fmt.Fprintln(stdout, last)
	}
}

func printAmendments(s session, now review.Rules) {
	if now.Closing {
		fmt.Fprintf(stdout, "The era is closing: it ends once %d signers are level with the ledger. Payments go on until then.\n", s.Charter().Quorum())
	}
	if now.Replaces != nil {
		fmt.Fprintf(stdout, "  %s\n", strings.Join(members.Describe(s.Committee(), now.Replaces), "\n  "))
		if now.Replaces.Newcomer != nil {
			fmt.Fprintln(stdout, "The leaver doesn't count among those signers.")
		}
		if now.Replaces.NewWallet {
			fmt.Fprintln(stdout, "Each of those signers also needs its ledger to watch the new wallet, which on Bitcoin can take minutes with millions of addresses.")
		}
		fmt.Fprintln(stdout, "To call it off, run 'quorate members cancel'.")
	}
	for _, pending := range now.Pending {
		if pending.Action.Enveloped() {
			printPending(now, pending)
			printApprovals(s, pending)
		}
	}
}

func membersSaveCommand() *cobra.Command {
	var f treasuryFlags
	var roll rollFlags
	cmd := &cobra.Command{
		Use: "save", Short: "Fetch each group's chain of eras, and write it beside the charter", Args: cobra.NoArgs,
		Long: `Fetch the chain of eras of each group in the directory, or of the one that --treasury names, and write it beside
the charter. It needs no key. The chain is checked link by link, and never goes back.

It fails unless a quorum says that the chain is the latest. It then still keeps any later links that it has got.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			groups, err := f.loadGroups()
			if err != nil {
				return err
			}
			var failures []error
			for _, t := range groups {
				c, err := roll.present(cmd.Context(), t)
				if err == nil {
					err = saveEras(t, c, f.json)
				} else if t.ErasErr == nil && c.Era() > t.Committee().Era() {
					err = errors.Join(err, c.SaveChain(t.ErasFile))
				}
				if err == nil && f.json {
					err = printJSON(map[string]any{"treasury": t.Name, "since_era": c.Era()})
				}
				failures = append(failures, err)
			}
			return classify(errors.Join(failures...))
		},
	}
	f.bind(cmd)
	roll.bind(cmd)
	return cmd
}

// loadGroups returns the group that --treasury names, or else all, even if their chains of eras are damaged.
func (f *treasuryFlags) loadGroups() ([]*directory.Treasury, error) {
	path, err := f.directoryFile()
	if err != nil {
		return nil, err
	}
	all, err := directory.LoadDespiteEras(path)
	if err != nil {
		return nil, err
	}
	if f.treasury == "" {
		return all.Treasuries, nil
	}
	t, _, err := all.Resolve(f.treasury)
	return []*directory.Treasury{t}, err
}

func saveEras(t *directory.Treasury, c *client.Committee, quietly bool) error {
	said := fmt.Sprintf("%s: the founders hold the seats, so there is no chain to save.", t.Name)
	if err := setDamagedErasAside(t, c); err != nil {
		return err
	}
	if c.Era() > 0 {
		if err := c.SaveChain(t.ErasFile); err != nil {
			return err
		}
		said = fmt.Sprintf("%s: %s has the members since era %d.", t.Name, t.ErasFile, c.Era())
	}
	if !quietly {
		fmt.Fprintln(stdout, said)
	}
	return nil
}

// setDamagedErasAside makes room for a fetched chain. The damaged file may have had a longer one, so it is kept.
func setDamagedErasAside(t *directory.Treasury, fetched *client.Committee) error {
	switch {
	case t.ErasErr == nil:
		return nil
	case fetched.Era() == 0:
		return fmt.Errorf("%s can't be read, and the signers know of no change of members; if there was none, delete it", t.ErasFile)
	}
	aside := t.ErasFile + ".damaged"
	if err := os.Rename(t.ErasFile, aside); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s could not be read, and is now %s. Check with an operator that era %d began with the last change.\n", t.ErasFile, aside, fetched.Era())
	return nil
}

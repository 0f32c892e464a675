package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/members"
	"quorate/internal/ops/review"
)

// The flags by which each voter accepts a risk of a replacement.
const exposedFlag, absentFlag = "exposed", "absent"

func init() {
	cmd := &cobra.Command{Use: "members", Short: "Replace an operator, or rotate any key, while payments go on"}
	cmd.AddCommand(membersRekeyCommand(), membersProposeCommand(), membersApproveCommand(), membersCancelCommand(), membersShowCommand(), membersSaveCommand())
	root.AddCommand(cmd)
}

func withRiskFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Bool(exposedFlag, false, "accept that former operators and dishonest members would have enough keys to spend from a wallet")
	cmd.Flags().Bool(absentFlag, false, "vote though a signer doesn't answer with its new keys yet")
	return cmd
}

func membersProposeCommand() *cobra.Command {
	cmd := withRiskFlags(&cobra.Command{
		Use:   "propose [--replace NAME CARD] [--wallet CARD...]",
		Short: "Vote for a newcomer or a new wallet, and print the digest for the others to approve",
		Long: `Vote to give a member's seat to the holder of a card, to begin a new wallet, or both. It prints the digest for the
others to approve. They may also run this same command. Requests, funds and rules stay as they are. Payments pause for a moment.

With --wallet, the next wallet has the key on each card, and the present keys of the other members. It takes all change,
and gives every deposit index a new address. Old addresses are still credited. The newcomer's card comes first, and the
others are from 'quorate members rekey'.

To rotate an identity, replace its member with a card of the same name. --same begins a new era, and changes no key.`,
		Annotations: map[string]string{wholeGroup: ""},
	})
	var asked members.Proposal
	same := cmd.Flags().Bool("same", false, "keep every member and every key")
	cmd.Flags().StringVar(&asked.Leaver, "replace", "", "the `name` of the member whose seat it is")
	cmd.Flags().BoolVar(&asked.NewWallet, "wallet", false, "begin a new wallet, with the keys on the cards")
	approvalCommand(cmd, func(s session, now review.Rules, cards []string) (charter.Change, error) {
		if *same {
			return charter.Change{Action: charter.Amend, Version: now.Version}, nil
		}
		return proposeReplacement(s, now, asked, cards)
	})
	cmd.PreRunE = func(_ *cobra.Command, cards []string) error {
		switch replaces := asked.Leaver != ""; {
		case *same == (replaces || asked.NewWallet), *same && len(cards) > 0, replaces && len(cards) == 0:
			return usageError("give --replace NAME and the newcomer's card, or --wallet and the new wallet keys' cards, or both; or give --same alone")
		case len(cards) > 1 && !asked.NewWallet:
			return usageError("one vote replaces one member; for cards with new wallet keys, give --wallet too")
		}
		return nil
	}
	return cmd
}

func proposeReplacement(s session, now review.Rules, asked members.Proposal, cardFiles []string) (change charter.Change, _ error) {
	for _, file := range cardFiles {
		card, err := charter.LoadCard(file)
		if err != nil {
			return change, err
		}
		asked.Cards = append(asked.Cards, card)
	}
	p, err := members.Propose(s.Committee(), asked)
	return charter.Change{Action: charter.Amend, Version: now.Version, Replaces: p}, err
}

func membersApproveCommand() *cobra.Command {
	cmd := withRiskFlags(withNoSeatFlag(withPredecessorFlags(&cobra.Command{
		Use: "approve DIGEST", Short: "Approve a change of members or keys that another operator proposed", Args: cobra.ExactArgs(1),
		Long: `Approve a change of members or keys that another operator proposed. First it checks that enough of the members that
stay are ready, that any newcomer's signer is waiting, and that each signer has loaded its new wallet key.`,
		Annotations: map[string]string{wholeGroup: ""},
	})))
	return approvalCommand(cmd, func(s session, now review.Rules, args []string) (charter.Change, error) {
		if pending, ok := now.Find(args[0]); ok && pending.Action != charter.Amend {
			return charter.Change{}, fmt.Errorf("that digest is of a vote to %v, which doesn't end the era", pending.Action)
		}
		return choosePending(s, now, args)
	})
}

func membersCancelCommand() *cobra.Command {
	return approvalCommand(&cobra.Command{
		Use: "cancel", Short: "Vote to call off a change that is voted, and has yet to take effect", Args: cobra.NoArgs,
		Long: `Vote to call off a change of members that has all its approvals, while the era is still closing. It takes as many
operators as the change did. A change that still waits for approvals needs none of this: it expires, and a pause voids it.`,
		Annotations: map[string]string{wholeGroup: ""},
	}, chooseAction(charter.Repeal))
}

// prepareAmendment is [vote.prepare] for an amendment or a repeal. The local checks come first, since they need no signer.
func (v *vote) prepareAmendment(ctx context.Context) (err error) {
	if !v.now.Amendable { // signers of the release before would take the change for a cancel
		return errors.New("the group's plan can't end an era yet; upgrade every signer first, and see 'quorate health'")
	}
	p := v.change.Replaces
	if p != nil {
		if err := v.Committee().Check(p); err != nil {
			return err
		}
	}
	if v.held, err = readPreview(ctx, v.session, v.change); err != nil || p == nil {
		return err
	}
	if p.Closes.Below > 0 {
		if err := v.prepareClosure(ctx, p); err != nil {
			return err
		}
	}
	if accepted, _ := v.cmd.Flags().GetBool(exposedFlag); p.Exposed && !accepted {
		unaccepted := *p
		unaccepted.Exposed = false
		if err := v.Committee().Check(&unaccepted); err != nil {
			return err
		}
	}
	_, t, err := v.loadDirectory()
	if err != nil {
		return err
	}
	t = t.Under(v.Committee())
	unloaded, err := v.checkLoaded(ctx, t, p)
	if err != nil {
		return err
	}
	if err := v.checkStaying(ctx, p, unloaded); err != nil || p.Newcomer == nil {
		return err
	}
	return v.checkNewcomer(ctx, t, p)
}

// checkLoaded fails if a member that stays could not sign for the new wallet. If the voter accepts that, it returns their seats.
func (v *vote) checkLoaded(ctx context.Context, t *directory.Treasury, p *charter.Replacement) (unloaded []int, _ error) {
	next, err := v.Committee().After(p)
	if err != nil {
		return nil, err
	}
	problems := make([]error, v.Charter().Size())
	var asking sync.WaitGroup
	for _, seat := range members.Rekeyed(v.Committee(), next) {
		if seat != p.Seat() {
			asking.Go(func() { problems[seat] = members.CheckLoaded(ctx, t, next.Card(seat)) })
		}
	}
	asking.Wait()
	for seat, problem := range problems {
		if problem != nil {
			unloaded = append(unloaded, seat)
		}
	}
	if absent, _ := v.cmd.Flags().GetBool(absentFlag); unloaded != nil && !absent {
		return nil, fmt.Errorf("nothing was approved: %w. To vote all the same, give --%s; the new wallet then lacks those signers until they have their keys", errors.Join(problems...), absentFlag)
	}
	return unloaded, nil
}

// checkStaying waits for no signer once enough have answered. Until then it waits as for any call, since a slow signer is no absent one.
// Nor is one that signs, though it is behind just now: the era ends only once enough of them are level.
func (v *vote) checkStaying(ctx context.Context, p *charter.Replacement, unloaded []int) (err error) {
	working := make([]bool, v.Charter().Size())
	for seat, r := range eachHealth(ctx, v.session, v.timeout) {
		working[seat] = r.atWork() && !slices.Contains(unloaded, seat)
		if err = members.CheckStaying(v.Committee(), p, working); err == nil {
			break
		}
	}
	return err
}

func (v *vote) checkNewcomer(ctx context.Context, t *directory.Treasury, p *charter.Replacement) error {
	_, _, needed := members.Needs(v.Committee(), p)
	absent, _ := v.cmd.Flags().GetBool(absentFlag)
	if absent && !needed {
		return nil
	}
	switch err := members.CheckWaiting(ctx, t, p.Newcomer.Member); {
	case err != nil && needed:
		return fmt.Errorf("nothing was approved: %w. Payments can't go on without that seat", err)
	case err != nil:
		return fmt.Errorf("nothing was approved: %w. To vote all the same, give --%s; the group then lacks a signer until that one starts", err, absentFlag)
	case needed:
		fmt.Fprintf(os.Stderr, "Payments can't go on without this seat, so they will wait until the signer of %s has caught up.\n", p.Newcomer.Member.Name)
	}
	return nil
}

// castReplacement is [vote.cast] for a replacement. The last approval may retire the very key that reads its result.
func (v *vote) castReplacement(ctx context.Context, expires time.Time) error {
	err := v.cast(ctx, expires)
	if err != nil || v.done {
		v.awaitSeating(ctx, err == nil)
	}
	if v.Committee().CameBy(v.change.Replaces) {
		v.done, err = true, nil
	}
	return err
}

// standsInHistory reads the group's changes since the vote's version, for [review.Stands].
func (v *vote) standsInHistory(ctx context.Context) (bool, error) {
	var since []client.Amendment
	err := v.eachChange(ctx, v.change.Version, func(m client.Amendment) error {
		since = append(since, m)
		return nil
	})
	return err == nil && review.Stands(v.change, since), err
}

// seatingPatience is how long the last voter waits to see its change take effect.
const seatingPatience = 10 * time.Second

// awaitSeating asks for the latest members once, or if it is sure to be voted, until the change shows.
func (v *vote) awaitSeating(ctx context.Context, voted bool) {
	ctx, cancel := context.WithTimeout(ctx, min(seatingPatience, v.timeout))
	defer cancel()
	for v.refresh(ctx); voted && !v.Committee().CameBy(v.change.Replaces) && sleep.For(ctx, 50*time.Millisecond); {
		v.refresh(ctx)
	}
}

func describeAmendment(c *client.Committee, change charter.Change) string {
	switch {
	case change.Action == charter.Repeal:
		return "call off the end of the era, and any change of members with it"
	case change.Replaces == nil:
		return "end the era, and begin the next with the same members"
	}
	return strings.Join(members.Describe(c, change.Replaces), "\n  ")
}

// amendmentInForce says how far an amendment that is voted has got.
func amendmentInForce(c *client.Committee, p *charter.Replacement) string {
	if p != nil && p.Closes.Below > c.Open() {
		return "In force. Deposits are credited until the closing point; 'quorate members show' says what that waits for."
	}
	if p == nil || !c.CameBy(p) {
		return "In force. The era ends as soon as the signers are ready; see 'quorate members show'."
	}
	said := "In force."
	if p.Newcomer != nil {
		said += fmt.Sprintf(" %s has the seat from era %d on.", p.Newcomer.Member.Name, c.Era())
	}
	if p.NewWallet {
		said += fmt.Sprintf(" Wallet %d gives the addresses from era %d on. Keep the old wallet keys, and back up the chain of eras: recovering the funds needs it.", c.Wallet().Number(), c.Era())
	}
	if p.Closes.Below > 0 {
		said += fmt.Sprintf(" Wallet %d is closed from era %d on.", p.Closes.Below-1, c.Era())
	}
	return said + " Give the chain of eras to the clients, and to any signer that is away: see 'quorate members save'."
}

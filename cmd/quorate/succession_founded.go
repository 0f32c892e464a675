package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/members"
	"quorate/internal/server/api/wire"
)

// A successor's further treasuries have addresses that follow from its whole charter. Two drafts from the same cards
// share only treasury 0's, so what is sent under the one that nobody runs reaches no group.

// checkTakesFunds fails unless a quorum of a successor's signers run its charter, and say that wallet 0 is open. Every
// sweep and move goes there. They are named by the directory beside the charter's file, unless own lists them.
func checkTakesFunds(ctx context.Context, own *directory.Directory, successor *charter.Charter, path string) error {
	listed, err := findSuccessor(own, successor, path)
	if err != nil {
		return fmt.Errorf("the successor's signers must be asked whether they take the funds, so put its %s beside %s: %w", directory.FileName, path, err)
	}
	if err := checkFounded(ctx, listed, successor, path); err != nil {
		return err
	}
	if listed.Charter.Fingerprint() != successor.Fingerprint() {
		return fmt.Errorf("the directory lists %s with another charter than %s, which its signers run; replace that file", listed.Name, path)
	}
	barred, err := members.Bars(ctx, listed, successor.Address())
	if err != nil {
		return classify(fmt.Errorf("the successor may not take the funds: %w", err))
	}
	if barred {
		return errors.New("the successor has closed wallet 0, or is closing it, so it would not be credited with these funds; send them to its present address, " +
			"with 'quorate treasury retire --to' if this group still runs, and otherwise with ordinary wallets")
	}
	return nil
}

func checkFounded(ctx context.Context, listed *directory.Treasury, successor *charter.Charter, path string) (err error) {
	cfg := client.ConfigOf(listed)
	if cfg.Charter.Fingerprint() != successor.Fingerprint() { // only its addresses are of use
		cfg = client.Config{Charter: successor, URLs: cfg.URLs}
	}
	if _, cfg.Key, err = ed25519.GenerateKey(nil); err != nil {
		return err
	}
	c, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	c.Refresh(ctx)
	failures := make([]error, successor.Size())
	var asking sync.WaitGroup
	for i, member := range c.Committee().Members() {
		asking.Go(func() {
			same, err := c.RunsCharter(ctx, i)
			if failures[i] = err; err == nil && !same {
				failures[i] = fmt.Errorf("signer %s runs another charter with this address", member.Name)
			}
		})
	}
	asking.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > successor.Absentees() {
		return fmt.Errorf("only %d of the successor's signers run the charter %s, and it takes %d; found and start it, or get the charter that its operators have:\n%s",
			successor.Size()-len(failures), path, successor.Quorum(), errors.Join(failures...).Error())
	}
	return nil
}

func directoryBeside(charterPath string) (*directory.Directory, error) {
	return directory.Load(filepath.Join(filepath.Dir(charterPath), directory.FileName))
}

func findSuccessor(own *directory.Directory, successor *charter.Charter, path string) (*directory.Treasury, error) {
	if listed, err := own.Find(successor.Address()); err == nil {
		return listed, nil
	}
	theirs, err := directoryBeside(path)
	if err != nil {
		return nil, err
	}
	return theirs.Find(successor.Address())
}

// checkGroupsHeir fails if a sweep is in force for another charter with the same address.
func checkGroupsHeir(ctx context.Context, s session, successor *charter.Charter) error {
	other, err := hasEnacted(ctx, s, s.Treasury(client.All), func(change wire.PendingChange) bool {
		return change.Action == charter.Sweep.String() && charter.Heir(change.Heir) != successor.AsHeir()
	})
	if other {
		return errors.New("the further treasuries' funds already go to another charter with this address; " +
			"'quorate charter reveal-key' with that one lets wallets spend them, and 'quorate treasury retire' redirects each treasury")
	}
	return err
}

// hasEnacted reports whether such a change has taken effect in the rules of a treasury, or of the group.
func hasEnacted(ctx context.Context, s session, of *client.Client, such func(wire.PendingChange) bool) (found bool, err error) {
	for page := (client.RulesHistory{More: true}); page.More && !found && err == nil; {
		after := page.Next
		page, err = ask(ctx, s, func(ctx context.Context) (client.RulesHistory, error) { return of.RulesHistory(ctx, after, 0) })
		found = slices.ContainsFunc(page.Changes, func(a wire.Amendment) bool { return !a.Voided && such(a.Change) })
	}
	return found, err
}

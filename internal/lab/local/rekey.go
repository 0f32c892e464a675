package local

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/sleep"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/fleet"
	"quorate/internal/ops/members"
)

// Rekey gives every group of some signers a new wallet, in which those have new keys. They must be running. It returns
// once each group has begun its wallet, and the fleet's folder says so.
func (c *Cluster) Rekey(ctx context.Context, signers []int) error {
	plan, err := fleet.Open(c.dir)
	if err != nil {
		return err
	}
	listed, err := directory.Load(c.directoryFile())
	if err != nil {
		return err
	}
	votes := map[*directory.Treasury]members.Proposal{}
	for _, i := range signers {
		p := c.signers[i]
		for _, name := range p.groups {
			t, err := listed.Find(name)
			if err != nil {
				return err
			}
			placed := plan.Treasury(name)
			r, err := members.Rekey(t.Committee(), placed.KeyFile(c.dir, slices.Index(placed.Signers, p.name)), keys.Plain(), nil)
			if err == nil {
				err = r.SaveKey()
			}
			if err != nil {
				return err
			}
			votes[t] = members.Proposal{Cards: append(votes[t].Cards, r.Card), NewWallet: true}
		}
		if err := p.refresh(); err != nil {
			return err
		}
	}
	var groups errgroup.Group
	for t, asked := range votes {
		groups.Go(func() error {
			if err := c.rekeyIn(ctx, t, asked); err != nil {
				return fmt.Errorf("changing the wallet of %s: %w", t.Name, err)
			}
			return nil
		})
	}
	return groups.Wait()
}

func (c *Cluster) rekeyIn(ctx context.Context, t *directory.Treasury, asked members.Proposal) error {
	ctx, stop := context.WithTimeout(ctx, voteLife)
	defer stop()
	for _, card := range asked.Cards {
		for err := members.CheckLoaded(ctx, t, *card.Member); err != nil; err = members.CheckLoaded(ctx, t, *card.Member) {
			if !sleep.For(ctx, pollInterval) {
				return err
			}
		}
	}
	vote, err := members.Propose(t.Committee(), asked)
	if err != nil {
		return err
	}
	b, err := OpenBoard(c.dir, t)
	if err != nil {
		return err
	}
	defer b.Close()
	return b.replace(ctx, t, vote)
}

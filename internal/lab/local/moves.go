package local

import (
	"context"
	"errors"
	"fmt"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

// MoveCoins has the operators of every group that has an old wallet vote for a budget of moves.
func (c *Cluster) MoveCoins(ctx context.Context, budget charter.MoveBudget) error {
	listed, err := directory.Load(c.directoryFile())
	if err != nil {
		return err
	}
	voted := false
	for _, t := range listed.Treasuries {
		if t.Committee().Wallet().Number() == 0 {
			continue
		}
		if err := c.moveIn(ctx, t, budget); err != nil {
			return fmt.Errorf("moving the coins of %s: %w", t.Name, err)
		}
		voted = true
	}
	if !voted {
		return errors.New("no group has an old wallet")
	}
	return nil
}

func (c *Cluster) moveIn(ctx context.Context, t *directory.Treasury, budget charter.MoveBudget) error {
	b, err := OpenBoard(c.dir, t)
	if err != nil {
		return err
	}
	defer b.Close()
	group, err := b.client.Treasury(client.All).RulesInForce(ctx)
	if err != nil {
		return err
	}
	return b.enact(ctx, charter.Change{Action: charter.Move, Treasury: charter.Group, Version: group.Version, Moves: budget})
}

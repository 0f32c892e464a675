package main

import (
	"context"
	"errors"
	"fmt"

	"quorate/client"
	"quorate/internal/ops/succession"
)

// checkOneTreasury keeps a running group of several treasuries from beginning a succession that it couldn't finish.
func checkOneTreasury(ctx context.Context, s session) error {
	page, err := ask(ctx, s, func(ctx context.Context) (client.Treasuries, error) { return s.Treasuries(ctx, 0, 2) })
	if err != nil || len(page.Treasuries) < 2 {
		return err
	}
	return fmt.Errorf("%w.\nEnd each treasury with 'quorate treasury retire --to ADDRESS' instead, and keep this group running to answer "+
		"for its ids. Another group would pay them again, so send it only new ids and those that got \"closed\"", succession.ErrSeveral)
}

// adviseOnSeveral adds the way out for a stopped group of several treasuries.
func adviseOnSeveral(err error) error {
	if !errors.Is(err, succession.ErrSeveral) {
		return err
	}
	return fmt.Errorf("%w.\nBring the group back with 'quorate backup restore'. Failing that, move its funds with descriptor wallets. "+
		"A new group would pay its ids again, so settle those from the ledger, and never send one there", err)
}

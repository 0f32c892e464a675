package members

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

// RollPatience is how long [Present] waits, unless its context has a deadline.
const RollPatience = 10 * time.Second

// Present returns a group's present members and wallets. It takes no key, and writes no file.
//
// A file may be stale, and so may any one signer. So it fails unless rollCall members, or for zero a quorum, say that they
// know of no later era. With an error it returns the latest that were proved, which the group may have left behind.
func Present(ctx context.Context, t *directory.Treasury, rollCall int) (*charter.Committee, error) {
	return afterRoll(ctx, t, rollCall, func(context.Context, *client.Client, *charter.Committee) error { return nil })
}

var errUnlisted = errors.New("it has closed a wallet, or is closing one, and has yet to list that wallet's addresses; it does so once all its signers are upgraded")

// Bars reports whether an address is in one of a group's wallets that is closed or closing. It takes no key, and fails
// unless the group says so or rules it out.
func Bars(ctx context.Context, t *directory.Treasury, address string) (barred bool, err error) {
	_, err = afterRoll(ctx, t, 0, func(ctx context.Context, c *client.Client, present *charter.Committee) error {
		if present.Wallet().Number() == 0 { // the present wallet can't be closed
			return nil
		}
		said, err := c.Bars(ctx, address)
		if err != nil {
			return fmt.Errorf("%s has an old wallet, and did not say whether the address is open, as no signer of release 0.7.0 can: %w", t.Name, err)
		} else if !said.Known {
			return errUnlisted
		}
		barred = said.Barred
		return nil
	})
	return barred, err
}

func afterRoll(ctx context.Context, t *directory.Treasury, rollCall int, then func(context.Context, *client.Client, *charter.Committee) error) (*charter.Committee, error) {
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, RollPatience)
		defer cancel()
	}
	cfg := client.ConfigOf(t)
	cfg.ErasFile, cfg.RollCall = "", rollCall
	cfg.Key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) // no such call needs a key
	c, err := client.New(cfg)
	if err != nil {
		return t.Committee(), err
	}
	defer c.Close()
	present, err := c.CallRoll(ctx)
	if err != nil {
		return c.Committee(), fmt.Errorf("too few signers of %s answer to show its present members and wallets: %w", t.Name, err)
	}
	return present, then(ctx, c, present)
}

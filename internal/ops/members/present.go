package members

import (
	"context"
	"crypto/ed25519"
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
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, RollPatience)
		defer cancel()
	}
	cfg := client.ConfigOf(t)
	cfg.ErasFile, cfg.RollCall = "", rollCall
	cfg.Key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) // a roll call signs nothing
	c, err := client.New(cfg)
	if err != nil {
		return t.Committee(), err
	}
	defer c.Close()
	present, err := c.CallRoll(ctx)
	if err != nil {
		return c.Committee(), fmt.Errorf("too few signers of %s answer to show its present members and wallets: %w", t.Name, err)
	}
	return present, nil
}

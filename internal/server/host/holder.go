package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

// An address depends only on the wallet keys and the threshold, so two charters from the same cards share their
// coins. Each group then halts for good on the other's first payment, and two closed ones sweep the funds to each other
// until fees have taken them. So one charter holds an address, and the ledger node notes which. On Bitcoin each
// operator does: see [holderMarks].

// ErrAddressTaken means that another group may be spending an address's coins.
var ErrAddressTaken = errors.New("two groups on one address halt each other for good, so a new treasury or a successor needs new keys")

// claimRetry is how often a running signer tries to reach the ledger node with its claim.
const claimRetry = 2 * time.Second

// CheckAddress fails if another charter holds c's address, or if none does and it has spent.
func CheckAddress(ctx context.Context, node ledger.Node, c *charter.Charter) error {
	totals, err := node.Totals(ctx, c.Wallet().Script()) // first, since a group holds its address before it spends
	if err != nil {
		return err
	}
	holder, err := holderOf(ctx, node, c)
	switch {
	case err != nil || holder == c.Fingerprint():
		return err
	case holder != [32]byte{}:
		return errHeldBy(holder, c)
	case totals.Spends > 0 || totals.Mempool > 0:
		return fmt.Errorf("%s has already spent coins: %w", c.Address(), ErrAddressTaken)
	}
	return nil
}

func holderOf(ctx context.Context, node ledger.Node, c *charter.Charter) ([32]byte, error) {
	holder, err := node.Holder(ctx, c.Wallet().Script())
	if errors.Is(err, ledger.ErrNotFound) {
		err = fmt.Errorf("%w: the node can't say which charter holds an address; upgrade it", err)
	}
	return holder, err
}

func errHeldBy(holder [32]byte, c *charter.Charter) error {
	return fmt.Errorf("%s is the address of the group with the charter %x: %w", c.Address(), holder, ErrAddressTaken)
}

// claimAddress makes c the holder of its address. It displaces another only if that one's group has ended.
func claimAddress(ctx context.Context, node ledger.Node, c *charter.Charter, otherEnded bool) (err error) {
	var from [32]byte
	if otherEnded {
		if from, err = holderOf(ctx, node, c); err != nil {
			return err
		}
	}
	holder, err := node.SwapHolder(ctx, c.Wallet().Script(), from, c.Fingerprint())
	if err == nil && holder != c.Fingerprint() {
		return errHeldBy(holder, c)
	}
	return err
}

// renewClaim is for a signer that starts, since its group may be older than the node's notes. It returns once the
// node has answered, or ctx ends. The signer runs whatever the answer is: anyone can write a note.
func renewClaim(ctx context.Context, node ledger.Node, c *charter.Charter, log *slog.Logger) {
	err := claimAddress(ctx, node, c, false)
	for errors.Is(err, ledger.ErrNoAnswer) && sleep.For(ctx, claimRetry) {
		err = claimAddress(ctx, node, c, false)
	}
	if err != nil && ctx.Err() == nil {
		log.Warn("the ledger node doesn't note this charter as the holder of its address", "error", err)
	}
}

package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/ledger"
	"quorate/internal/core/plan"
	"quorate/internal/identity/charter"
	"quorate/internal/server/signer"
)

// An address depends only on the wallet keys and the threshold, so two charters from the same cards share their
// coins. Each group then halts for good on the other's first payment, and two closed ones sweep the funds to each other
// until fees have taken them. So one charter holds an address, and the ledger node notes which. On Bitcoin each
// operator does: see [holderMarks].

// ErrAddressTaken means that another group may be spending an address's coins.
var ErrAddressTaken = errors.New("two groups on one address halt each other for good, so a new treasury or a successor needs new keys")

const (
	// claimRetry is how often a running signer claims its address, until it has it.
	claimRetry = 2 * time.Second
	// holderRecheck is the least time between its looks at whether it still has it.
	holderRecheck = 15 * time.Second
)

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

// noteHolder makes c the holder of its address if that has none, and returns the holder. guarded says that only the members'
// claims can replace that. Where it is not, this does, if the other's group has ended.
func noteHolder(ctx context.Context, node ledger.Node, c *charter.Charter, otherEnded bool) (holder [32]byte, turn uint64, guarded bool, err error) {
	if claiming, ok := node.(ledger.Claiming); ok {
		if holder, turn, err = claiming.NoteHolder(ctx, c.Wallet().WitnessScript(), c.Fingerprint()); !errors.Is(err, ledger.ErrNotFound) {
			return holder, turn, true, err
		}
	}
	if otherEnded {
		if holder, err = holderOf(ctx, node, c); err != nil {
			return holder, 0, false, err
		}
	}
	holder, err = node.SwapHolder(ctx, c.Wallet().Script(), holder, c.Fingerprint())
	return holder, 0, false, err
}

// claimAddress is for a founding. It fails unless c holds its address, or its signers may take it from a group that has ended.
func claimAddress(ctx context.Context, node ledger.Node, c *charter.Charter, otherEnded bool) error {
	holder, _, guarded, err := noteHolder(ctx, node, c, otherEnded)
	if err != nil || holder == c.Fingerprint() || guarded && otherEnded {
		return err
	}
	return errHeldBy(holder, c)
}

// running is what a claim needs of a [signer.Signer].
type running interface {
	View(ctx context.Context, read func(*plan.View) error) error
}

// renewClaim has a running signer claim its address until it holds it, and again if the ledger is restored to an earlier turn.
// It returns once another quorum has taken the address, so two groups that both run don't trade it for ever.
func renewClaim(ctx context.Context, node ledger.Node, c *signer.Config, s running) {
	own, warnOfLook, warnOfClaim := c.Charter, claimWarner(ctx, c.Log), claimWarner(ctx, c.Log)
	claiming, simulated := node.(ledger.Claiming)
	held, heldAt, feeds := false, uint64(0), uint64(0)
	for ctx.Err() == nil {
		holder, turn, guarded, err := noteHolder(ctx, node, own, false) // the group may be older than the node's notes
		if err == nil && holder != own.Fingerprint() {
			err = errHeldBy(holder, own)
		}
		switch warnOfLook(err); {
		case !simulated, held && errors.Is(err, ErrAddressTaken) && turn >= heldAt:
			return
		case err == nil:
			held, heldAt = guarded, turn
			for sleep.For(ctx, holderRecheck) && held && claiming.Feeds() == feeds { // so the node has not been restored
			}
			feeds = claiming.Feeds()
			continue
		case held && !errors.Is(err, ErrAddressTaken): // the turn is unknown
		case guarded && !errors.Is(err, ledger.ErrNoAnswer):
			if err = awaitApplied(ctx, node, own, s); err == nil {
				holder, err = claiming.ClaimHolder(ctx, ledger.Member{Witness: own.Wallet().WitnessScript(), Key: c.Keys.Wallet}, own.Fingerprint())
			}
			if warnOfClaim(err); err == nil && holder == own.Fingerprint() { // by the next look, a rival may have taken it
				held, heldAt = true, turn+1
			}
		}
		sleep.For(ctx, claimRetry)
	}
}

// claimWarner returns a function that logs an error, unless that repeats the last.
func claimWarner(ctx context.Context, log *slog.Logger) func(error) {
	last := ""
	return func(err error) {
		if err != nil && !errors.Is(err, ledger.ErrNoAnswer) && ctx.Err() == nil && err.Error() != last {
			log.Warn("the ledger node doesn't note this charter as the holder of its address; a quorum of running signers can claim it", "error", err)
			last = err.Error()
		}
	}
}

// awaitApplied returns once a quorum runs, and has applied all that the feed had at the call. No group gets past another's spend.
func awaitApplied(ctx context.Context, node ledger.Node, c *charter.Charter, s running) error {
	totals, err := node.Totals(ctx, c.Wallet().Script())
	if err != nil {
		return err
	}
	var position atomic.Uint64 // a read that has failed may still run
	read := func(t *plan.View) error { position.Store(t.Position()); return nil }
	for s.View(ctx, read) != nil || position.Load() < totals.Head {
		if !sleep.For(ctx, ledgerRetry) {
			return ctx.Err()
		}
	}
	return nil
}

package host

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/base/store"
	"quorate/internal/core/access"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/signer"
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

// factReplaced has the holder of the address at a founding whose operator said that its group had ended.
const factReplaced store.Fact = "host/replaced"

// claimAddress makes c the holder of its address. It displaces another only if that one's group has ended. On the simulated
// ledger that takes the members' keys, which a founding lacks, so it leaves a fact for the [claimant].
func claimAddress(ctx context.Context, node ledger.Node, c *charter.Charter, otherEnded bool, facts store.Changes) (err error) {
	var from [32]byte
	if otherEnded {
		if from, err = holderOf(ctx, node, c); err != nil {
			return err
		}
	}
	holder, err := node.SwapHolder(ctx, c.Wallet().Script(), from, c.Fingerprint())
	if err != nil || holder == c.Fingerprint() {
		return err
	}
	if _, later := node.(ledger.Claiming); !later || !otherEnded {
		return errHeldBy(holder, c)
	}
	facts[factReplaced] = holder[:]
	return nil
}

// claimant claims a running signer's address for its charter.
type claimant struct {
	node     ledger.Node
	config   *signer.Config
	replaced atomic.Pointer[[32]byte]
}

// newClaimant has the signer's start show it the folder's facts.
func newClaimant(node ledger.Node, config *signer.Config) *claimant {
	c, accept := &claimant{node: node, config: config}, config.Accept
	c.replaced.Store(new(config.Charter.Fingerprint()))
	config.Accept = func(disk store.Disk) error {
		if stored := disk.Facts.Get(factReplaced); len(stored) == 32 {
			c.replaced.Store(new([32]byte(stored)))
		}
		return accept(disk)
	}
	return c
}

// running is what a claim needs of a [signer.Signer].
type running interface {
	Keys() *access.Keys
	View(ctx context.Context, read func(*treasury.Treasury) error) error
}

// errTakesNoClaims means that a node of release 0.5.0 notes another charter. Once upgraded, it watches none of the group's
// deposit addresses until it has their claims.
var errTakesNoClaims = errors.New("this signer claims the address once the node is upgraded")

// renew returns once the node has judged the claim, or ctx ends. The signer runs whatever the answer is.
func (c *claimant) renew(ctx context.Context, s running) {
	for warned := false; ; {
		err := c.claim(ctx, s)
		silent, old := errors.Is(err, ledger.ErrNoAnswer), errors.Is(err, errTakesNoClaims)
		if repeated := old && warned; err != nil && !silent && !repeated && ctx.Err() == nil {
			c.config.Log.Warn("the ledger node doesn't note this charter as the holder of its address", "error", err)
			warned = true
		}
		if again := silent || old; !again || !sleep.For(ctx, claimRetry) {
			return
		}
	}
}

func (c *claimant) claim(ctx context.Context, s running) error {
	own := c.config.Charter
	unsigned := claimAddress(ctx, c.node, own, false, nil) // the group may be older than the node's notes
	node, claiming := c.node.(ledger.Claiming)
	if !claiming || errors.Is(unsigned, ledger.ErrNoAnswer) {
		return unsigned
	}
	for s.Keys() == nil { // it began empty, so its charter may be one that no founding would take
		if !sleep.For(ctx, ledgerRetry) {
			return ctx.Err()
		}
	}
	from, member := *c.replaced.Load(), ledger.Member{Witness: own.Wallet().WitnessScript(), Key: c.config.Keys.Wallet}
	holder, err := node.ClaimHolder(ctx, member, from, own.Fingerprint(), own.Opening.Position)
	if err != nil && !errors.Is(err, ledger.ErrNotFound) && !errors.Is(err, ledger.ErrNoAnswer) { // the spends may be the group's own
		c.config.Log.Info("the ledger node refused this charter's claim; it is made again once a quorum runs", "error", err)
		holder, err = node.ClaimHolder(ctx, member, from, own.Fingerprint(), appliedPosition(ctx, s))
	}
	switch {
	case errors.Is(err, ledger.ErrNotFound): // a node of release 0.5.0
		if errors.Is(unsigned, ErrAddressTaken) {
			return fmt.Errorf("%w; %w", unsigned, errTakesNoClaims)
		}
		return unsigned
	case err != nil || holder == own.Fingerprint():
		return err
	case holder != from:
		return errHeldBy(holder, own)
	}
	c.config.Log.Info("the address passes to this charter once enough of its signers have started", "signers", own.WeakQuorum())
	return nil
}

// appliedPosition waits for a quorum, and returns how far the group has applied the feed, or 0 if ctx ends. No group gets
// past another's spend.
func appliedPosition(ctx context.Context, s running) uint64 {
	var position atomic.Uint64 // a read that has failed may still run
	for s.View(ctx, func(t *treasury.Treasury) error { position.Store(t.Position()); return nil }) != nil {
		if !sleep.For(ctx, claimRetry) {
			return 0
		}
	}
	return position.Load()
}

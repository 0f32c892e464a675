package succession

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
)

// An address doesn't show whose it is. So before a vote sends funds to one, each group that the voter knows of must be ruled out:
//
//  1. A running group is asked whether it has given the address up.
//  2. One that has ended credits nothing, and can't answer. Deriving its addresses rules it out only if the voter's files have
//     all its wallets, and only the charter of a later group proves that.
//  3. Any other group is ruled out only if the address is a running group's.

// The voter can't read how many addresses another group has. A search covers so many homes, so many deposit addresses of
// treasury 0, and a few of each of the first treasuries, unless more are known.
const (
	searchedHomes, searchedAddresses = 100_000, 100_000
	firstTreasuries, theirAddresses  = 100, 1000
)

// askedAtOnce is how many groups are asked at a time.
const askedAtOnce = 16

// Neighbour is a group that a voter knows of.
type Neighbour struct {
	Name string

	// Bars asks a running group whether the address is in a wallet that is closed or closing. It is nil for any other.
	Bars func(context.Context) (bool, error)
	// Present asks a running group for its wallets.
	Present func(context.Context) (*charter.Committee, error)

	// Ended is the last known members of a group whose signers have stopped for good. It credits nothing in any wallet.
	Ended *charter.Committee
	// Inherited is the addresses of a later group, which began with as many as this one had.
	Inherited ledger.Extent
	// Doubt says why the group may have addresses that the voter can neither ask about nor derive.
	Doubt error
}

// Unasked is a [Neighbour] that gave no answer.
type Unasked struct {
	Name string
	Err  error
}

func (u Unasked) Error() string {
	return fmt.Sprintf("the address may be in a wallet that the group %s has closed: %v", u.Name, u.Err)
}

func (u Unasked) Unwrap() error { return u.Err }

// CheckDestination fails if a script is one at which a neighbour credits nothing any more. If it can't tell, it fails with
// an [Unasked], or with a neighbour's doubt.
func CheckDestination(ctx context.Context, script []byte, neighbours []Neighbour) error {
	if !bitcoin.IsP2WSH(script) {
		return nil
	}
	jobs, asking := errgroup.WithContext(ctx)
	jobs.SetLimit(askedAtOnce)
	for _, n := range neighbours {
		jobs.Go(func() error { return n.checkTakes(asking, script) })
	}
	doubtful := slices.IndexFunc(neighbours, func(n Neighbour) bool { return n.Doubt != nil })
	if err := jobs.Wait(); err != nil || doubtful < 0 {
		return err
	}
	for _, n := range neighbours {
		if running, err := n.runsWith(ctx, script); running || err != nil {
			return err
		}
	}
	return neighbours[doubtful].Doubt
}

func (n Neighbour) checkTakes(ctx context.Context, script []byte) error {
	if n.Ended != nil {
		return n.checkNotOwn(ctx, script)
	} else if n.Bars == nil {
		return nil
	}
	if barred, err := n.Bars(ctx); err != nil {
		return Unasked{n.Name, err}
	} else if barred {
		return fmt.Errorf("the address is in a wallet that the group %s has closed or is closing, so the funds would be lost; name a present address", n.Name)
	}
	return nil
}

func (n Neighbour) checkNotOwn(ctx context.Context, script []byte) error {
	at, err := n.find(ctx, n.Ended, script)
	if at == nil {
		return err
	}
	return fmt.Errorf("the address is in wallet %d of the group %s, which has ended, so the funds would be lost; name the present home of a running group",
		at.Wallet(), n.Name)
}

// runsWith reports whether the group is running, and has a script.
func (n Neighbour) runsWith(ctx context.Context, script []byte) (bool, error) {
	if n.Present == nil {
		return false, nil
	}
	present, err := n.Present(ctx)
	if err != nil {
		return false, Unasked{n.Name, err}
	}
	at, err := n.find(ctx, present, script)
	return at != nil, err
}

func (n Neighbour) find(ctx context.Context, c *charter.Committee, script []byte) (*bitcoin.Place, error) {
	for number, w := range c.Wallets() { // a group that derives no address still has these
		if slices.Equal(script, w.Script()) {
			return new(bitcoin.Place{}.In(number)), nil
		}
	}
	return review.FindOwn(ctx, c.Wallet(), n.searched(c.Charter), script)
}

func (n Neighbour) searched(c *charter.Charter) ledger.Extent {
	e := make(ledger.Extent, max(searchedHomes, c.Predecessor.Treasuries))
	for treasury := range firstTreasuries {
		e[treasury] = theirAddresses
	}
	e[0] = max(searchedAddresses, c.Policy.Addresses)
	for treasury, addresses := range n.Inherited {
		e.Cover(uint32(treasury), addresses)
	}
	return e
}

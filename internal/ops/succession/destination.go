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

// A retired treasury sweeps to its address for ever, and an address doesn't show whose it is. So a voter derives the
// addresses that other groups have given up. It has no key of theirs, and can't read how many they watch.

// The search covers so many homes, so many deposit addresses of treasury 0 unless its charter has more, and a few of
// each of the first treasuries.
const (
	searchedHomes, searchedAddresses = 100_000, 100_000
	firstTreasuries, theirAddresses  = 100, 1000
)

// askedAtOnce is how many groups are asked at a time.
const askedAtOnce = 16

// Neighbour is another group that a voter knows of.
type Neighbour struct {
	Name string
	// Members asks the group who they are now. For one that has ended, it returns the last that are known.
	Members func(context.Context) (*charter.Committee, error)
	// Ended says that its signers have stopped for good, so it credits nothing in any wallet.
	Ended bool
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

// CheckDestination fails if a script is one at which a neighbour credits nothing any more, or with an [Unasked] if it can't tell.
func CheckDestination(ctx context.Context, script []byte, neighbours []Neighbour) error {
	if !bitcoin.IsP2WSH(script) {
		return nil
	}
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(askedAtOnce)
	for _, n := range neighbours {
		jobs.Go(func() error { return n.checkTakes(ctx, script) })
	}
	return jobs.Wait()
}

func (n Neighbour) checkTakes(ctx context.Context, script []byte) error {
	c, err := n.Members(ctx)
	if err != nil {
		return Unasked{n.Name, err}
	}
	lastLost, why := c.Open()-1, "closed that wallet"
	if n.Ended {
		lastLost, why = c.Wallet().Number(), "ended"
	}
	if lastLost < 0 {
		return nil
	}
	at := new(bitcoin.Place)
	if !slices.Equal(script, c.Charter.Wallet().Script()) { // a group that derives no address still has that one
		at, err = review.FindOwn(ctx, c.Wallet().At(lastLost), searched(c.Charter), script)
	}
	if at == nil {
		return err
	}
	return fmt.Errorf("the address is in wallet %d of the group %s, which has %s, so the funds would be lost; name the present home of a running group",
		at.Wallet(), n.Name, why)
}

func searched(c *charter.Charter) ledger.Extent {
	e := make(ledger.Extent, max(searchedHomes, c.Predecessor.Treasuries))
	for n := range firstTreasuries {
		e[n] = theirAddresses
	}
	e[0] = max(searchedAddresses, c.Policy.Addresses)
	return e
}

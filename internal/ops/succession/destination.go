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

// An address doesn't show whose it is. So before a vote sends funds to one, the voter asks each group that it knows of whether
// it has given that address up. One that has ended can't answer, so the voter derives its addresses.

// The voter can't read how many those are. The search covers so many homes, so many deposit addresses of treasury 0 unless
// its charter has more, and a few of each of the first treasuries.
const (
	searchedHomes, searchedAddresses = 100_000, 100_000
	firstTreasuries, theirAddresses  = 100, 1000
)

// askedAtOnce is how many groups are asked at a time.
const askedAtOnce = 16

// Neighbour is another group that a voter knows of.
type Neighbour struct {
	Name string
	// Bars asks a running group whether the address is in a wallet that is closed or closing.
	Bars func(context.Context) (bool, error)
	// Ended is the last known members of a group whose signers have stopped for good. It credits nothing in any wallet.
	Ended *charter.Committee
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
	if n.Ended != nil {
		return n.checkNotOwn(ctx, script)
	}
	if barred, err := n.Bars(ctx); err != nil {
		return Unasked{n.Name, err}
	} else if barred {
		return fmt.Errorf("the address is in a wallet that the group %s has closed or is closing, so the funds would be lost; name a present address", n.Name)
	}
	return nil
}

func (n Neighbour) checkNotOwn(ctx context.Context, script []byte) (err error) {
	c, at := n.Ended, new(bitcoin.Place)
	if !slices.Equal(script, c.Charter.Wallet().Script()) { // a group that derives no address still has that one
		at, err = review.FindOwn(ctx, c.Wallet(), searched(c.Charter), script)
	}
	if at == nil {
		return err
	}
	return fmt.Errorf("the address is in wallet %d of the group %s, which has ended, so the funds would be lost; name the present home of a running group",
		at.Wallet(), n.Name)
}

func searched(c *charter.Charter) ledger.Extent {
	e := make(ledger.Extent, max(searchedHomes, c.Predecessor.Treasuries))
	for n := range firstTreasuries {
		e[n] = theirAddresses
	}
	e[0] = max(searchedAddresses, c.Policy.Addresses)
	return e
}

package local

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/fleet"
	"quorate/internal/ops/review"
)

// A Board votes as all the operators of one of a test fleet's groups.
type Board struct {
	client *client.Client
	keys   []ed25519.PrivateKey
}

// ClientConfig is for a client of a group's first treasury.
func ClientConfig(t *directory.Treasury, key ed25519.PrivateKey) client.Config {
	config := client.ConfigOf(t)
	config.Key = key
	return config
}

// OpenBoard reads a group's keys from its fleet's folder.
func OpenBoard(dir string, t *directory.Treasury) (*Board, error) { return openBoard(dir, t, -1) }

// openBoard puts a leaver last, so that it votes only where every member must.
func openBoard(dir string, t *directory.Treasury, leaver int) (*Board, error) {
	plan, err := fleet.Open(dir)
	if err != nil {
		return nil, err
	}
	placed, b := plan.Treasury(t.Name), &Board{}
	if !plan.Test || placed == nil {
		return nil, fmt.Errorf("%s is not a test fleet's group, so only its operators can create treasuries", t.Name)
	}
	for seat := range placed.Signers {
		key, err := keys.LoadKey(placed.KeyFile(dir, seat), keys.Plain())
		if err != nil {
			return nil, err
		}
		b.keys = append(b.keys, key)
	}
	if leaver >= 0 {
		b.keys = slices.Concat(b.keys[:leaver], b.keys[leaver+1:], b.keys[leaver:leaver+1])
	}
	b.client, err = client.New(ClientConfig(t, b.keys[0]))
	return b, err
}

// Close ends the board's connections.
func (b *Board) Close() { b.client.Close() }

// A block has room for only four approvals, so votes gain little from being side by side.
const readsAtOnce, votesAtOnce = 128, 4

// Grow creates treasuries until the group has count of them.
func (b *Board) Grow(ctx context.Context, count uint32, policyOf func(number uint32) *charter.Policy) error {
	for {
		group, err := b.client.Treasury(client.All).RulesInForce(ctx)
		if err != nil || group.Treasuries >= count {
			return err
		}
		var policies []*charter.Policy
		for n := group.Treasuries; n < min(count, group.Treasuries+charter.MaxCreated); n++ {
			policies = append(policies, policyOf(n))
		}
		creates := charter.NewCreation(group.Treasuries, policies)
		if err := b.enact(ctx, charter.Change{Action: charter.Create, Treasury: charter.Group, Version: group.Version, Creates: creates}); err != nil {
			return err
		}
	}
}

// Watched returns how many addresses each treasury watches, for as many of the first count as exist.
func (b *Board) Watched(ctx context.Context, count uint32) ([]uint32, error) {
	group, err := b.client.Treasury(client.All).RulesInForce(ctx)
	if err != nil {
		return nil, err
	}
	watched := make([]uint32, min(count, group.Treasuries))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for n := range watched {
		reads.Go(func() error {
			told, err := b.client.Treasury(uint32(n)).RulesInForce(ctx)
			watched[n] = told.Policy.Addresses
			return err
		})
	}
	return watched, reads.Wait()
}

// Watch has treasuries watch other numbers of addresses, and otherwise keep their policies. That takes a vote for each.
func (b *Board) Watch(ctx context.Context, addresses map[uint32]uint32) error {
	votes, ctx := errgroup.WithContext(ctx)
	votes.SetLimit(votesAtOnce)
	for treasury, count := range addresses {
		votes.Go(func() error { return b.watch(ctx, treasury, count) })
	}
	return votes.Wait()
}

func (b *Board) watch(ctx context.Context, treasury, addresses uint32) error {
	told, err := b.client.Treasury(treasury).RulesInForce(ctx)
	if err != nil {
		return err
	}
	rules, err := review.Decode(b.client.Charter().Network, told)
	if err != nil {
		return err
	}
	rules.Policy.Addresses = addresses
	return b.enact(ctx, charter.Change{Action: charter.SetPolicy, Treasury: treasury, Version: rules.Version, Policy: rules.Policy})
}

const voteLife = 5 * time.Minute

// enact votes for a change, and waits until it is in force.
func (b *Board) enact(ctx context.Context, change charter.Change) error {
	ctx, stop := context.WithTimeout(ctx, voteLife)
	defer stop()
	c := b.client.Treasury(change.Treasury)
	var voters errgroup.Group
	for _, key := range b.keys[:c.Charter().Needs(change.Action)] {
		voters.Go(func() error {
			approval, err := c.Committee().Approve(key, change, time.Now().Add(voteLife))
			if err != nil {
				return err
			}
			return c.Approve(ctx, approval)
		})
	}
	rules, err := client.Rules{Version: change.Version}, voters.Wait()
	for err == nil && rules.Version == change.Version { // each read takes a round of the group
		rules, err = c.RulesInForce(ctx)
	}
	return err
}

// CreatePacked creates the treasuries that the fleet has packed onto its groups, and returns how many it has packed.
func (c *Cluster) CreatePacked(ctx context.Context) (packed int, _ error) {
	counts := map[string]uint32{}
	for p, err := range directory.ReadPacked(c.dir) {
		if err != nil {
			return 0, err
		}
		counts[p.Group], packed = max(counts[p.Group], p.Number+1), packed+1
	}
	groups, ctx := errgroup.WithContext(ctx)
	for _, t := range c.directory.Treasuries {
		if counts[t.Name] == 0 {
			continue
		}
		groups.Go(func() error {
			b, err := OpenBoard(c.dir, t)
			if err != nil {
				return err
			}
			defer b.Close()
			return b.Grow(ctx, counts[t.Name], func(uint32) *charter.Policy { return &t.Charter.Policy })
		})
	}
	return packed, groups.Wait()
}

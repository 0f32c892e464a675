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

// Most treasuries that exist need only a read of their rules. A signer queues no more than four of one operator's approvals.
const readsAtOnce, votesAtOnce = 128, 4

// Grow creates treasuries until the group has count of them. Those that it has already come to watch as many addresses as
// their policyOf, and otherwise keep their own policy.
func (b *Board) Grow(ctx context.Context, count uint32, policyOf func(number uint32) *charter.Policy) error {
	group, err := b.client.Treasury(client.All).RulesInForce(ctx)
	if err != nil {
		return err
	}
	votes, voting := errgroup.WithContext(ctx)
	votes.SetLimit(readsAtOnce)
	turns := make(chan struct{}, votesAtOnce)
	for n := range min(count, group.Treasuries) {
		if addresses := policyOf(n).Addresses; addresses > 0 && voting.Err() == nil {
			votes.Go(func() error { return b.watch(voting, n, addresses, turns) })
		}
	}
	err = votes.Wait()
	for err == nil {
		if group, err = b.client.Treasury(client.All).RulesInForce(ctx); err != nil || group.Treasuries >= count {
			break
		}
		var policies []*charter.Policy
		for n := group.Treasuries; n < min(count, group.Treasuries+charter.MaxCreated); n++ {
			policies = append(policies, policyOf(n))
		}
		creates := charter.NewCreation(group.Treasuries, policies)
		err = b.enact(ctx, charter.Change{Action: charter.Create, Treasury: charter.Group, Version: group.Version, Creates: creates})
	}
	return err
}

// watch has a treasury watch at least so many addresses. Its vote takes one of the turns.
func (b *Board) watch(ctx context.Context, treasury, addresses uint32, turns chan struct{}) error {
	told, err := b.client.Treasury(treasury).RulesInForce(ctx)
	if err != nil || told.Policy.Addresses >= addresses {
		return err
	}
	rules, err := review.Decode(b.client.Charter().Network, told)
	if err != nil {
		return err
	}
	rules.Policy.Addresses = addresses
	turns <- struct{}{}
	defer func() { <-turns }()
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

package bench

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/csv"
	"errors"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/bench/workload"
)

// locate returns the group that has one of the workload's treasuries, and its number there. Groups take
// treasuries in turn, which evens out a load that falls with the number.
func (r *run) locate(treasury int) (*group, uint32) {
	return r.groups[treasury%len(r.groups)], uint32(treasury / len(r.groups))
}

// spread says which deposit address each coin goes to. The zero value has none.
type spread struct {
	addresses []uint32 // by treasury
	used      []uint32 // how many of those the workload's coins reach
	coins     []int64  // given out so far
}

// newSpread divides addresses among the treasuries in proportion to their coins.
func newSpread(w *workload.Workload, addresses int64) (s spread, err error) {
	if addresses == 0 {
		return s, nil
	}
	s = spread{make([]uint32, w.Treasuries), make([]uint32, w.Treasuries), make([]int64, w.Treasuries)}
	var total, sum, given int64
	for row, err := range w.AllCoins {
		if err != nil {
			return s, err
		}
		s.coins[row.Treasury] += row.Count
		total += row.Count
	}
	for t, coins := range s.coins {
		sum += coins
		upTo := int64(float64(sum) / float64(max(total, 1)) * float64(addresses))
		s.addresses[t], s.used[t], given = uint32(upTo-given), uint32(min(upTo-given, coins)), upTo
	}
	clear(s.coins)
	return s, nil
}

// of returns how many deposit addresses a treasury has, and how many get a coin.
func (s spread) of(treasury int) (watched, used uint32) {
	if s.addresses == nil {
		return 0, 0
	}
	return s.addresses[treasury], s.used[treasury]
}

// next returns the index of the address for a treasury's next coin.
func (s spread) next(treasury int) uint32 {
	watched, _ := s.of(treasury)
	if watched == 0 {
		return 0
	}
	s.coins[treasury]++
	return 1 + uint32((s.coins[treasury]-1)%int64(watched))
}

// createTreasuries has each group's operators vote for its share of the workload's treasuries and addresses.
func (r *run) createTreasuries(ctx context.Context, operators func(group int) ([]ed25519.PrivateKey, error)) error {
	return r.eachGroup(ctx, func(ctx context.Context, place int, g *group) error {
		keys, err := operators(place)
		policyOf := func(treasury int) *charter.Policy {
			p := g.Charter.Policy
			p.Addresses, _ = r.spread.of(treasury)
			return &p
		}
		if first := policyOf(place); err == nil && first.Addresses > 0 {
			err = r.enact(ctx, g, keys, charter.Change{Action: charter.SetPolicy, Policy: first})
		}
		for t := place + len(r.groups); err == nil && t < r.Workload.Treasuries; {
			var policies []*charter.Policy
			_, first := r.locate(t)
			for ; t < r.Workload.Treasuries && len(policies) < charter.MaxCreated; t += len(r.groups) {
				policies = append(policies, policyOf(t))
			}
			err = r.enact(ctx, g, keys, charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(first, policies)})
		}
		return err
	})
}

// enact votes for a change of the present rules, and waits until it is in force.
func (r *run) enact(ctx context.Context, g *group, keys []ed25519.PrivateKey, change charter.Change) error {
	ctx, stop := context.WithTimeout(ctx, r.Patience)
	defer stop()
	config := configOf(g.Treasury, keys[0])
	config.Treasury = change.Treasury
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	rules, err := c.RulesInForce(ctx)
	if err != nil {
		return err
	}
	change.Version = rules.Version
	var voters errgroup.Group
	for _, key := range keys[:g.Charter.Needs(change.Action)] {
		voters.Go(func() error { return approve(ctx, c, key, change) })
	}
	err = voters.Wait()
	for err == nil && rules.Version == change.Version { // each read takes a round of the group
		rules, err = c.RulesInForce(ctx)
	}
	return err
}

func approve(ctx context.Context, c *client.Client, key ed25519.PrivateKey, change charter.Change) error {
	approval, err := c.Charter().Approve(key, change, time.Now().Add(time.Hour))
	if err != nil {
		return err
	}
	return c.Approve(ctx, approval)
}

// writeTreasuries lists each treasury's home, and then those of its deposit addresses that get a coin.
func (r *run) writeTreasuries(ctx context.Context) error {
	return workload.WriteCSV(filepath.Join(r.Out, TreasuriesFile), treasuryColumns, func(out *csv.Writer) (err error) {
		for place := range r.groups {
			err = errors.Join(err, r.writeAddresses(ctx, out, place))
		}
		return err
	})
}

func (r *run) writeAddresses(ctx context.Context, out *csv.Writer, place int) (err error) {
	const atOnce = 1024 // deriving many costs far less each
	c := r.groups[place].Charter
	deriver := c.Deriver()
	var places []bitcoin.Place
	flush := func() {
		for i, script := range deriver.WitnessScripts(places) {
			treasury := int(places[i].Treasury)*len(r.groups) + place
			if err == nil {
				err = out.Write([]string{strconv.Itoa(treasury), bitcoin.FormatAddress(c.Network, bitcoin.P2WSH(script))})
			}
		}
		places, err = places[:0], cmp.Or(err, ctx.Err())
	}
	for t := place; t < r.Workload.Treasuries && err == nil; t += len(r.groups) {
		_, number := r.locate(t)
		_, used := r.spread.of(t)
		for index := uint32(0); index <= used && err == nil; index++ {
			if len(places) == atOnce {
				flush()
			}
			places = append(places, bitcoin.Place{Treasury: number, Index: index})
		}
	}
	flush()
	return err
}

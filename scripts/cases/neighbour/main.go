// Command neighbour measures a quiet requester's wait beside a flood, on seven one-core signers with
// fsync and TLS. journal/tuning-numbers.md has its cases and figures.
//
//	go run ./scripts/cases/neighbour --rate 90000
package main

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"time"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/local"
	"quorate/internal/ops/fleet"
	"quorate/scripts/cases/internal/rig"
)

var (
	binary    = flag.String("quorate", "bin/quorate", "the `program` to measure")
	duration  = flag.Duration("duration", 20*time.Second, "how long the flood lasts")
	rate      = flag.Int("rate", 0, "the flood's withdrawals a second; with 0 it is a payout file, which keeps 4,000 unacknowledged")
	apart     = flag.Bool("groups", false, "the flood goes to another group of the same processes, which has its own ledger node")
	alone     = flag.Bool("alone", false, "the quiet requester sends nothing, which gives the capacity")
	unfunded  = flag.Bool("unfunded", false, "the flood asks for more than the wallet holds")
	deposits  = flag.Int("deposits", 0, "deposits a second to the flooded treasury")
	coins     = flag.Int("coins", 1_000_000, "the flooded treasury's opening coins")
	others    = flag.Int("treasuries", 0, "the quiet load goes to this many further treasuries, under the flood's key and through its client")
	spread    = flag.Bool("spread", false, "the flood goes to those treasuries too")
	quietRate = flag.Int("quiet-rate", 50, "the quiet load's withdrawals a second")
)

func main() {
	flag.Parse()
	sizes := []int{*coins}
	if *apart {
		sizes = append(sizes, 10_000)
	}
	rig.Main(local.Options{Binary: *binary, LedgerNodes: len(sizes)}, sizes, run)
}

func run(ctx context.Context, cluster rig.Rig) error {
	treasuries := cluster.Directory().Treasuries
	flooded, calm := treasuries[0], treasuries[len(treasuries)-1]
	key, err := addRequester(ctx, cluster, calm)
	if err != nil {
		return err
	}
	loud, err := cluster.Connect(ctx, flooded, cluster.Requester())
	if err != nil {
		return err
	}
	defer loud.Close()
	quiet, err := cluster.Connect(ctx, calm, key)
	if err != nil {
		return err
	}
	defer quiet.Close()
	faucet := cluster.Ledger(flooded)
	defer faucet.Close()
	if *others > 0 {
		if err := addTreasuries(ctx, cluster, flooded, loud, faucet); err != nil {
			return err
		}
		quiet = loud
	}
	return measure(ctx, loud, quiet, faucet)
}

// addRequester has all operators list a new key.
func addRequester(ctx context.Context, cluster rig.Rig, t *directory.Treasury) (ed25519.PrivateKey, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	c, err := cluster.Open(t, key)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	policy := t.Charter.Policy
	policy.Requesters = append([]charter.Requester{{Name: "quiet", Key: public}}, policy.Requesters...)
	return key, enact(ctx, cluster, t, c, charter.Change{Action: charter.SetPolicy, Policy: &policy})
}

// enact has all operators approve a change.
func enact(ctx context.Context, cluster rig.Rig, t *directory.Treasury, c *client.Client, change charter.Change) error {
	for _, member := range t.Committee().Members() {
		secrets, err := keys.Load(fleet.KeyFile(cluster.Dir, member.Name, t.Name), keys.Plain())
		if err != nil {
			return err
		}
		approval, err := t.Committee().Approve(secrets.Identity, change, time.Now().Add(time.Hour))
		if err != nil {
			return err
		}
		if err := c.Approve(ctx, approval); err != nil {
			return fmt.Errorf("%v: %w", change.Action, err)
		}
	}
	return nil
}

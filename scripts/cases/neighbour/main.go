// Command neighbour measures a quiet requester's wait beside a flood, on seven one-core signers with
// fsync and TLS. docs/fairness.md has its cases and figures.
//
//	go run ./scripts/cases/neighbour --rate 90000
package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"time"

	"quorate/client"
	"quorate/internal/bitcoin"
	"quorate/internal/charter"
	"quorate/internal/directory"
	"quorate/internal/fleet"
	"quorate/internal/keys"
	"quorate/internal/ledger/remote"
	"quorate/internal/local"
)

const (
	funds  = 1e13 // of each treasury at the start, in equal coins
	amount = 10_000
)

var (
	binary   = flag.String("quorate", "bin/quorate", "the `program` to measure")
	duration = flag.Duration("duration", 20*time.Second, "how long the flood lasts")
	rate     = flag.Int("rate", 0, "the flood's withdrawals a second; with 0 it is a payout file, which keeps 4,000 unacknowledged")
	apart    = flag.Bool("groups", false, "the flood goes to another group of the same processes, which has its own ledger node")
	alone    = flag.Bool("alone", false, "the quiet requester sends nothing, which gives the capacity")
	unfunded = flag.Bool("unfunded", false, "the flood asks for more than the wallet holds")
	deposits = flag.Int("deposits", 0, "deposits a second to the flooded treasury")
	coins    = flag.Int("coins", 1_000_000, "the flooded treasury's opening coins")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp("", "quorate-neighbour-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	cluster, err := start(ctx, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	treasuries := cluster.Directory().Treasuries
	flooded, calm := treasuries[0], treasuries[len(treasuries)-1]
	key, err := addRequester(ctx, dir, calm)
	if err != nil {
		return err
	}
	loud, err := connect(ctx, dir, flooded, cluster.Requester())
	if err != nil {
		return err
	}
	defer loud.Close()
	quiet, err := connect(ctx, dir, calm, key)
	if err != nil {
		return err
	}
	defer quiet.Close()
	faucet := remote.New(flooded.Ledger.Address, flooded.Ledger.Key).WithCredential(cluster.Requester())
	defer faucet.Close()
	return measure(ctx, loud, quiet, faucet)
}

func start(ctx context.Context, dir string) (*local.Cluster, error) {
	program, err := filepath.Abs(*binary)
	if err != nil {
		return nil, err
	}
	sizes := []int{*coins}
	if *apart {
		sizes = append(sizes, 10_000)
	}
	return local.Start(ctx, dir, local.Options{
		Binary: program, Treasuries: len(sizes), LedgerNodes: len(sizes), TLS: true, SignerCores: 1,
		Fund: func(treasury int, node *remote.Client, script []byte) error {
			_, err := node.Fund(ctx, script, slices.Values(slices.Repeat([]bitcoin.Amount{funds / bitcoin.Amount(sizes[treasury])}, sizes[treasury])))
			return err
		},
	})
}

func connect(ctx context.Context, dir string, t *directory.Treasury, key ed25519.PrivateKey) (*client.Client, error) {
	c, err := client.Open(filepath.Join(dir, directory.FileName), t.Name, key)
	if err != nil {
		return nil, err
	}
	return c, c.Warm(ctx)
}

// addRequester has all operators list a new key.
func addRequester(ctx context.Context, dir string, t *directory.Treasury) (ed25519.PrivateKey, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	c, err := client.Open(filepath.Join(dir, directory.FileName), t.Name, key)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	policy := t.Charter.Policy
	policy.Requesters = append([]charter.Requester{{Name: "quiet", Key: public}}, policy.Requesters...)
	for _, member := range t.Charter.Members {
		secrets, err := keys.Load(fleet.KeyFile(dir, member.Name, t.Name), keys.Plain())
		if err != nil {
			return nil, err
		}
		approval, err := t.Charter.Approve(secrets.Identity, charter.Change{Action: charter.SetPolicy, Policy: &policy}, time.Now().Add(time.Hour))
		if err != nil {
			return nil, err
		}
		if err := c.Approve(ctx, approval); err != nil {
			return nil, fmt.Errorf("adding a requester: %w", err)
		}
	}
	return key, nil
}

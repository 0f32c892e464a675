// Package rig is what the programs in scripts/cases share: a funded cluster of one-core signers with fsync
// and TLS, and load for it.
package rig

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/local"
)

const (
	// Amount is that of every withdrawal.
	Amount = 10_000

	funds      = 1e13 // of each treasury at the start, in equal coins
	fileWindow = 4000
)

var payee = bitcoin.FormatAddress(bitcoin.Regtest, append([]byte{0, 20}, make([]byte, 20)...))

// Withdrawal returns the nth of a series.
func Withdrawal(series string, n int) client.Withdrawal {
	return client.Withdrawal{ID: fmt.Sprint(series, "-", n), Address: payee, Amount: Amount}
}

// Rig is a running cluster.
type Rig struct {
	*local.Cluster
	Dir string
}

// Main starts a cluster with a treasury for each number of coins, measures it, and exits.
func Main(o local.Options, coins []int, measure func(context.Context, Rig) error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, o, coins, measure)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, o local.Options, coins []int, measure func(context.Context, Rig) error) (err error) {
	if o.Binary, err = filepath.Abs(o.Binary); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "quorate-case-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	o.Treasuries, o.TLS, o.SignerCores = len(coins), true, 1
	if cores := runtime.NumCPU(); cores < 8 {
		o.SignerCores = 0
		log.Printf("all processes share %d cores", cores)
	}
	o.Fund = func(treasury int, node *remote.Client, script []byte) error {
		n := coins[treasury]
		_, err := node.Fund(ctx, script, slices.Values(slices.Repeat([]bitcoin.Amount{funds / bitcoin.Amount(n)}, n)))
		return err
	}
	cluster, err := local.Start(ctx, dir, o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	return measure(ctx, Rig{cluster, dir})
}

// Open returns a client that has yet to connect.
func (r Rig) Open(t *directory.Treasury, key ed25519.PrivateKey) (*client.Client, error) {
	return client.Open(filepath.Join(r.Dir, directory.FileName), t.Name, key)
}

// Connect returns a client that is warm.
func (r Rig) Connect(ctx context.Context, t *directory.Treasury, key ed25519.PrivateKey) (*client.Client, error) {
	c, err := r.Open(t, key)
	if err != nil {
		return nil, err
	}
	return c, c.Warm(ctx)
}

// Ledger returns a client of a treasury's ledger node.
func (r Rig) Ledger(t *directory.Treasury) *remote.Client {
	return remote.New(t.Ledger.Address, t.Ledger.Key).WithCredential(r.Requester())
}

// AtRate calls do at a steady rate, whatever becomes of earlier calls, until ctx ends.
func AtRate(ctx context.Context, rate int, do func(n int, due time.Time)) {
	began := time.Now()
	for n := 0; ; n++ {
		due := began.Add(time.Duration(n) * time.Second / time.Duration(rate))
		if !sleep.For(ctx, time.Until(due)) {
			return
		}
		do(n, due)
	}
}

// AsFile calls send as a payout file would, with 4,000 unanswered at a time, until ctx ends or it has made so many calls.
func AsFile(ctx context.Context, rows int, send func(n int, answered func())) {
	window := make(chan struct{}, fileWindow)
	for n := range rows {
		select {
		case window <- struct{}{}:
			send(n, sync.OnceFunc(func() { <-window }))
		case <-ctx.Done():
			return
		}
	}
}

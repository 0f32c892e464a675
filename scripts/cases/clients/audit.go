package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/scripts/cases/internal/rig"
)

const payees = 50_000

// payee returns the address of the nth withdrawal, as drive.py does.
func payee(n int) string {
	program := sha256.Sum256([]byte(strconv.Itoa(n % payees)))
	return bitcoin.FormatAddress(bitcoin.Regtest, append([]byte{0, 20}, program[:20]...))
}

// audit checks that the ledger paid exactly what was asked, that each answer is what another client reads, and each
// receipt that came with one. It returns how many did.
func audit(ctx context.Context, r rig.Rig, answers []answer) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	t := r.Directory().Treasuries[0]
	c, err := r.Connect(ctx, t, r.Requester())
	if err != nil {
		return 0, err
	}
	defer c.Close()
	for b, err := c.Balance(ctx); err != nil || b.Waiting+b.InFlight > 0; b, err = c.Balance(ctx) {
		if err != nil {
			return 0, err
		}
		sleep.For(ctx, 100*time.Millisecond)
	}
	totals, err := r.Ledger(t).Totals(ctx, t.Charter.Wallet().Script())
	if paid := int(totals.Paid/rig.Amount) - 1; err != nil || paid != len(answers) { // less the one that warmed the client
		return 0, errors.Join(err, fmt.Errorf("the ledger paid %d, and %d were answered", paid, len(answers)))
	}
	var receipts atomic.Int64
	var checks errgroup.Group
	checks.SetLimit(min(8, runtime.NumCPU()))
	for some := range slices.Chunk(answers, 1000) {
		checks.Go(func() error {
			n, err := checkAnswers(ctx, c, some)
			receipts.Add(n)
			return err
		})
	}
	err = checks.Wait()
	return receipts.Load(), err
}

func checkAnswers(ctx context.Context, c *client.Client, answers []answer) (receipts int64, err error) {
	ids := make([]string, len(answers))
	for i, a := range answers {
		ids[i] = a.Result.ID
	}
	truths, err := c.Status(ctx, ids...)
	if err != nil {
		return 0, err
	}
	for i, truth := range truths {
		got, n := answers[i].Result, 0
		if _, err := fmt.Sscanf(got.ID, "w-%d", &n); err != nil {
			return 0, err
		}
		early := got.Status == client.Received && *until == "received"
		sameOutput := got.TxID == truth.TxID && got.Vout == truth.Vout && (got.Status == client.Confirmed || *until != "confirmed")
		if truth.Status != client.Confirmed || got.Number != truth.Number || !early && !sameOutput ||
			truth.Address != payee(n) || got.Address != truth.Address || got.Amount != rig.Amount {
			return 0, fmt.Errorf("the client heard %+v, and the group has %+v", got, truth)
		}
		if len(got.Receipt) == 0 {
			continue
		}
		if err := client.CheckReceiptUnder(c.Committee(), got); err != nil && !errors.Is(err, client.ErrUnboundReceipt) {
			return 0, fmt.Errorf("%s: %w", got.ID, err)
		}
		receipts++
	}
	return receipts, nil
}

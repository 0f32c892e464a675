package signer_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

var errAllSeen = errors.New("the stream has shown all that was wanted")

// followAll reads a signer's two streams from their beginnings, until each has shown so many payments.
func followAll(ctx context.Context, readers *errgroup.Group, s *signer.Signer, payments int) {
	until := func(stream func(seen func(string) error) error) {
		readers.Go(func() error {
			ids := map[string]bool{}
			err := stream(func(id string) error {
				if ids[id] {
					return fmt.Errorf("a stream shows %s twice", id)
				}
				if ids[id] = true; len(ids) == payments {
					return errAllSeen
				}
				return nil
			})
			if errors.Is(err, errAllSeen) {
				return nil
			}
			return err
		})
	}
	until(func(seen func(string) error) error {
		return s.Confirmations(ctx, 0, access.Everything, func(_ uint64, records []request.Record, _ bool) (err error) {
			for _, r := range records {
				err = errors.Join(err, seen(r.ID))
			}
			return err
		})
	})
	until(func(seen func(string) error) error {
		confirmed := treasury.Filter{Statuses: 1 << request.Confirmed}
		return s.Follow(ctx, 0, confirmed, access.Everything, func(events []treasury.Event, _ uint64, _ bool) (err error) {
			for _, e := range events {
				err = errors.Join(err, seen(e.Record.ID))
			}
			return err
		})
	})
}

// The race detector sees anything that the loop still shares with an epoch.
func TestClientsAreServedWhileEpochsRunBesideTheLoop(t *testing.T) {
	if runtime.NumCPU() == 1 {
		t.Skip("a signer with one core lends nothing")
	}
	const waves, inWave = 6, 100
	signer.LendEveryEpoch(t)
	g := signertest.Start(t)
	readers, ctx := errgroup.WithContext(g.Context())
	followAll(ctx, readers, g.Signer(0), waves*inWave)
	for wave := range waves {
		var payers errgroup.Group
		for i := range inWave {
			payers.Go(func() error {
				w := client.Withdrawal{ID: fmt.Sprintf("%d-%d", wave, i), Address: apitest.Address(1), Amount: 5000}
				_, err := g.Client.Withdraw(g.Context(), w, client.Confirmed)
				return err
			})
		}
		readers.Go(func() error { return g.Signer(1).View(ctx, func(v *plan.View) error { _ = v.Summary(); return nil }) })
		if wave == waves/2 {
			check(t, g.Signer(6).Stop())
			g.Run(6)
		}
		check(t, payers.Wait())
	}
	check(t, readers.Wait())
	g.Await("all have confirmed every payment", everyone, func(h signer.Health) bool { return h.Overview.Totals.Confirmed == waves*inWave })
	lent, err := g.Signer(0).HasLent(g.Context())
	check(t, err)
	require.True(t, lent)
}

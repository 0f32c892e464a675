package signer_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

func TestOneKeysCostlyViewsHoldUpNeitherTheRoundsNorAnotherKey(t *testing.T) {
	const views = 2000
	g := signertest.Start(t)
	g.Withdraw("first", request.Confirmed)
	lookUp(t, g, 0, "unknown") // the signer is ready

	var ran atomic.Int64
	var over atomic.Bool
	var flood sync.WaitGroup
	defer flood.Wait()
	defer over.Store(true)
	underWay := make(chan struct{})
	for i := range views {
		ctx := signer.WithCaller(g.Context(), replica.Caller{Key: access.Key{1}, Name: fmt.Sprint(i, "/bulk")})
		flood.Go(func() {
			_ = g.Signer(0).View(ctx, func(*plan.View) error { // a flood may time out
				if ran.Add(1) == 20 {
					close(underWay)
				}
				if !over.Load() {
					time.Sleep(2 * time.Millisecond)
				}
				return nil
			})
		})
	}
	select {
	case <-underWay:
	case <-g.Context().Done():
		t.Fatal("the flood's views don't run")
	}

	var before int64
	ctx := signer.WithCaller(g.Context(), replica.Caller{Key: access.Key{2}})
	check(t, g.Signer(0).View(ctx, func(*plan.View) error { // it takes several rounds
		before = ran.Load()
		return nil
	}))
	if before > views*3/4 {
		t.Errorf("the other key's view waited for %d of the flood's %d", before, views)
	}
}

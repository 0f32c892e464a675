package review

import (
	"context"
	"iter"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

// derivedAtOnce is how many addresses one job of [FindOwn] derives.
const derivedAtOnce = 1024

// FindOwn returns the place of a script among the addresses that a group watches, in any wallet up to the present one, or nil.
func FindOwn(ctx context.Context, present *bitcoin.Wallet, watched ledger.Extent, script []byte) (*bitcoin.Place, error) {
	if !bitcoin.IsP2WSH(script) {
		return nil, nil
	}
	return FindAnyOwn(ctx, present, watched, map[string]bool{string(script): true})
}

// FindAnyOwn is [FindOwn] for any of some scripts. Nothing leads back from a script, so it derives all addresses, on every core.
func FindAnyOwn(ctx context.Context, present *bitcoin.Wallet, watched ledger.Extent, scripts map[string]bool) (*bitcoin.Place, error) {
	if len(scripts) == 0 || present.Deriver() == nil {
		return nil, nil
	}
	var found atomic.Pointer[bitcoin.Place]
	var jobs errgroup.Group
	jobs.SetLimit(runtime.GOMAXPROCS(0))
	search := func(places []bitcoin.Place) {
		jobs.Go(func() error {
			for i, witness := range present.Deriver().WitnessScripts(places) {
				if scripts[string(bitcoin.P2WSH(witness))] {
					found.Store(&places[i])
				}
			}
			return nil
		})
	}
	var places []bitcoin.Place
	for at := range placesIn(watched, present.Number()) {
		places = append(places, at)
		if len(places) < derivedAtOnce {
			continue
		}
		search(places)
		places = nil
		if found.Load() != nil || ctx.Err() != nil {
			break
		}
	}
	search(places)
	_ = jobs.Wait() // none fails
	return found.Load(), ctx.Err()
}

func placesIn(watched ledger.Extent, lastWallet int) iter.Seq[bitcoin.Place] {
	return func(yield func(bitcoin.Place) bool) {
		for wallet := lastWallet; wallet >= 0; wallet-- {
			if !yield(bitcoin.Place{Index: bitcoin.ChildZero}.In(wallet)) {
				return
			}
			for treasury, addresses := range watched {
				for index := range addresses + 1 {
					if !yield(bitcoin.Place{Treasury: uint32(treasury), Index: index}.In(wallet)) {
						return
					}
				}
			}
		}
	}
}

package review

import (
	"bytes"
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
// Nothing leads back from a script, so it derives them all, on every core.
func FindOwn(ctx context.Context, present *bitcoin.Wallet, watched ledger.Extent, script []byte) (*bitcoin.Place, error) {
	if !bitcoin.IsP2WSH(script) || present.Deriver() == nil {
		return nil, nil
	}
	var found atomic.Pointer[bitcoin.Place]
	var jobs errgroup.Group
	jobs.SetLimit(runtime.GOMAXPROCS(0))
	search := func(places []bitcoin.Place) {
		jobs.Go(func() error {
			for i, witness := range present.Deriver().WitnessScripts(places) {
				if bytes.Equal(bitcoin.P2WSH(witness), script) {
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

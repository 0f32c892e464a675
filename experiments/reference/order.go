package main

import (
	"math/rand/v2"
	"slices"
)

const minRound = 4.0

// orderFirst models the rounds of the block graph. A signer makes a block once it has the last round's
// blocks of all live signers. A request rides in the next block of the signer that received it, is
// ordered when the blocks of two rounds later are in, and is committed when the votes of the round after
// are in. Every signer then picks from the same sequence, so there is nothing to propose again.
func orderFirst(s setting, rng *rand.Rand, arrivals []arrival) result {
	made := make([][]float64, s.alive) // by signer and round
	for i := range made {
		made[i] = []float64{0}
	}
	nextRound := func() {
		last := len(made[0]) - 1
		for i := range made {
			at := made[i][last] + minRound
			for j := range made {
				if j != i {
					at = max(at, made[j][last]+fsync+s.hop(rng))
				}
			}
			made[i] = append(made[i], at)
		}
	}

	var r result
	for _, a := range arrivals {
		for len(made[0]) < 5 || made[a.signer][len(made[0])-5] < a.at {
			nextRound()
		}
		round, _ := slices.BinarySearch(made[a.signer], a.at)
		r.waits = append(r.waits, made[a.signer][round+4]-a.at)
	}
	r.messages = len(made[0]) * s.alive * (s.alive - 1)
	return r
}

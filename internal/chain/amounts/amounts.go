// Package amounts draws realistic amounts for the simulated ledger's coins and payments.
package amounts

import (
	"math"
	"math/rand/v2"

	"quorate/internal/base/bitcoin"
)

// The percentiles of the MoneyPot hot wallet's payments, as published with
// CoinSelectionSimulator. Most withdrawals exceed the median deposit, so one
// coin often does not cover a payment.
var (
	Deposits    = newSizes(1, 1, 21_700, 990_000, 20_786_198, 156_122_517, 1_000_000_000)
	Withdrawals = newSizes(10_000, 20_000, 100_000, 1_743_500, 50_000_000, 306_515_200, 2_500_010_000)
)

// OpeningStream is the first of a seed's random streams that Opening uses, one
// for each treasury. Those below it are free.
const OpeningStream = 2

// Opening returns an endless source of amounts like those of deposits.
// It gives the same amounts on every machine, so a charter may hash them.
func Opening(seed uint64, treasury int) func() bitcoin.Amount {
	r := rand.New(rand.NewPCG(seed, OpeningStream+uint64(treasury)))
	return func() bitcoin.Amount { return bitcoin.Amount(Deposits.Draw(r)) }
}

// ladder divides the amounts between two percentiles into steps of equal
// ratio, each as likely as the others.
type ladder [ladderSteps + 1]int64

const ladderSteps = 256

// Sizes is a distribution of amounts: the ladder for each percent of them.
type Sizes [100]*ladder

// newSizes takes the amounts at the percentiles 0, 1, 10, 50, 90, 99 and 100.
func newSizes(amounts ...float64) *Sizes {
	var s Sizes
	percent := 0
	for i, upTo := range []int{1, 10, 50, 90, 99, 100} {
		l := new(ladder)
		l.fill(0, ladderSteps, amounts[i], amounts[i+1])
		for ; percent < upTo; percent++ {
			s[percent] = l
		}
	}
	return &s
}

// fill uses only products and square roots, which every processor rounds
// alike. That is not so for math.Exp and math.Pow.
func (l *ladder) fill(from, to int, low, high float64) {
	l[from], l[to] = int64(low), int64(high)
	if middle, amount := (from+to)/2, math.Sqrt(low*high); middle > from {
		l.fill(from, middle, low, amount)
		l.fill(middle, to, amount, high)
	}
}

// Draw returns one amount, in satoshis.
func (s *Sizes) Draw(r *rand.Rand) int64 {
	l, step := s[r.IntN(len(s))], r.IntN(ladderSteps)
	return l[step] + r.Int64N(l[step+1]-l[step]+1)
}

// Mean is the mean amount, in satoshis.
func (s *Sizes) Mean() float64 {
	var sum int64
	for _, l := range s {
		for step := range ladderSteps {
			sum += l[step] + l[step+1]
		}
	}
	return float64(sum) / float64(2*ladderSteps*len(s))
}

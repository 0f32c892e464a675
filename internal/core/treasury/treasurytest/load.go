package treasurytest

import (
	"encoding/binary"
	"encoding/hex"
	"iter"
	"math/rand/v2"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/amounts"
	"quorate/internal/core/request"
	"quorate/internal/lab/bench/workload"
)

// MoneyPotCoins returns n amounts like the deposits of the MoneyPot wallet.
func MoneyPotCoins(n int) iter.Seq[bitcoin.Amount] {
	return func(yield func(bitcoin.Amount) bool) {
		next := amounts.Opening(1, 0)
		for range n {
			if !yield(next()) {
				return
			}
		}
	}
}

// Load is endless traffic like MoneyPot's, with random ids and payees, and deposits that keep the
// pool's value level. It costs little itself, so that a benchmark measures the treasury.
type Load struct {
	rng     *rand.Rand
	amounts []bitcoin.Amount
	deposit func() bitcoin.Amount
	owed    bitcoin.Amount
}

// NewLoad returns the load of a seed.
func NewLoad(seed uint64) *Load {
	sample, err := workload.Generate(workload.Spec{Seed: seed, Rates: []float64{100_000}, Duration: time.Second})
	check(err)
	l := &Load{rng: rand.New(rand.NewPCG(seed, 0)), deposit: amounts.Opening(seed, 1)}
	for w, err := range sample.Withdrawals {
		check(err)
		l.amounts = append(l.amounts, bitcoin.Amount(w.Amount))
	}
	return l
}

// Next returns the amount of the next withdrawal, after the deposits that make up for the last.
func (l *Load) Next(deposit func(bitcoin.Amount)) bitcoin.Amount {
	const typicalFee = 1000
	for l.owed > 0 {
		amount := l.deposit()
		l.owed -= amount
		deposit(amount)
	}
	amount := l.amounts[l.rng.IntN(len(l.amounts))]
	l.owed += amount + typicalFee
	return amount
}

// Add puts n withdrawals, and their deposits, in w's next epoch.
func (l *Load) Add(w *World, n int) {
	const idSize, scriptSize = 32, 22
	random := make([]byte, 0, n*scriptSize+8)
	for len(random) < n*scriptSize {
		random = binary.LittleEndian.AppendUint64(random, l.rng.Uint64())
	}
	ids := hex.EncodeToString(random[:n*scriptSize])
	for i := range n {
		script := random[i*scriptSize:][:scriptSize]
		script[0], script[1] = Payee[0], Payee[1]
		w.Send(request.Withdrawal{ID: ids[2*i*scriptSize:][:idSize], Script: script, Amount: l.Next(w.Deposit)})
	}
}

package workload

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/amounts"
)

// Spec is what a generated workload is made from.
type Spec struct {
	Rates    []float64     // new withdrawals a second, for each treasury
	Duration time.Duration // how long they keep coming
	Coins    int64         // opening coins of each treasury
	Burst    int           // more withdrawals, all sent at BurstAt
	BurstAt  time.Duration
	Seed     uint64

	// Pools, unless nil, replaces Coins with a count for each treasury.
	Pools []int64
	// With AllPay, every treasury pays once more within the second from AllPayAt.
	AllPay   bool
	AllPayAt time.Duration
	// Bursty is the share of the load that comes in bursts: one treasury's withdrawals, all at one instant.
	Bursty float64
}

// The unevenness of generated load.
const (
	clumpShare    = 0.1                   // of the withdrawals come in clumps, all at one instant...
	clumpSpan     = 20 * time.Millisecond // ...of up to this much of the load
	largestBurst  = 200                   // see [Spec.Bursty]; each doubling of the size is as likely
	busyShare     = 0.15                  // of the withdrawals go to a few busy addresses
	busyAddresses = 16
	retryShare    = 0.01   // of the withdrawals are followed by a repeat of a recent one...
	conflictShare = 0.0005 // ...or by a recent id with another amount
	recentRows    = 4096   // how far back those reach

	// depositEvery is how often deposits arrive, as a block's worth does.
	depositEvery = 50 * time.Millisecond
	// typicalFee is what a payment of two inputs costs the treasury.
	typicalFee = 1000
	// One of Pools that is smaller begins with a large coin, or it would refuse most withdrawals.
	smallPool = 1000
	largeCoin = 100 * 100_000_000
)

// Each stream has a random source of its own, so that changing one flag
// leaves the other streams as they were. They lie below amounts.OpeningStream.
const (
	withdrawalStream = iota
	depositStream
)

// Generate returns an open-loop workload without faults. The same Spec gives
// the same rows.
func Generate(s Spec) (*Workload, error) {
	switch {
	case len(s.Rates) < 1 || len(s.Rates) > MaxTreasuries:
		return nil, fmt.Errorf("treasuries: want 1 to %d", MaxTreasuries)
	case !(slices.Min(s.Rates) >= 0 && s.rate() <= 10_000_000):
		return nil, errors.New("rate: want 0 to 10,000,000 withdrawals a second")
	case s.Duration <= 0 || s.Duration > maxTime:
		return nil, fmt.Errorf("duration: want more than 0, and at most %v", maxTime)
	case s.Coins < 0 || s.Coins > maxCount:
		return nil, fmt.Errorf("coins: want 0 to %d", maxCount)
	case s.Burst < 0:
		return nil, errors.New("burst: want 0 or more")
	case s.Burst > 0 && (s.BurstAt < 0 || s.BurstAt >= s.Duration):
		return nil, errors.New("burst-at: want a time within the duration")
	case !(s.Bursty >= 0 && s.Bursty <= 1):
		return nil, errors.New("bursty: want a share from 0 to 1")
	case s.AllPay && (s.AllPayAt < 0 || s.AllPayAt >= s.Duration):
		return nil, errors.New("all-pay-at: want a time within the duration")
	}
	s.BurstAt = s.BurstAt.Truncate(time.Millisecond)
	return &Workload{Treasuries: len(s.Rates), Opening: s.opening, Deposits: s.deposits, Withdrawals: s.withdrawals}, nil
}

// Skewed returns weights for n treasuries that follow a power law, from 1 for
// the first down to 1/skew for the last.
func Skewed(n int, skew float64) []float64 {
	exponent := math.Log(skew) / math.Log(float64(max(n, 2)))
	weights := make([]float64, n)
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -exponent)
	}
	return weights
}

// Divide splits rate in proportion to weights.
func Divide(rate float64, weights []float64) []float64 {
	rates, total := make([]float64, len(weights)), sum(weights)
	for i, weight := range weights {
		rates[i] = rate * weight / total
	}
	return rates
}

func sum(numbers []float64) (total float64) {
	for _, n := range numbers {
		total += n
	}
	return total
}

func (s Spec) rate() float64 { return sum(s.Rates) }

// Pools divides coins in proportion to weights, after giving each one.
func Pools(coins int64, weights []float64) []int64 {
	pools, left := make([]int64, len(weights)), coins
	for i, share := range Divide(float64(coins-int64(len(weights))), weights) {
		pools[i] = 1 + int64(share)
		left -= pools[i]
	}
	pools[0] += left
	return pools
}

func (s Spec) opening(from, to int) iter.Seq2[Coins, error] {
	return func(yield func(Coins, error) bool) {
		for treasury := from; treasury < to; treasury++ {
			amount, count := amounts.Opening(s.Seed, treasury), s.Coins
			if s.Pools != nil {
				count = s.Pools[treasury]
			}
			for i := range count {
				c := Coins{Treasury: treasury, Amount: int64(amount()), Count: 1}
				if i == 0 && s.Pools != nil && count < smallPool {
					c.Amount = min(largeCoin, int64(bitcoin.MaxAmount)/int64(2*len(s.Rates)))
				}
				if !yield(c, nil) {
					return
				}
			}
		}
	}
}

// deposits yields coins worth what the steady load takes out of each pool.
func (s Spec) deposits(yield func(Coins, error) bool) {
	r := rand.New(rand.NewPCG(s.Seed, depositStream))
	cost := amounts.Withdrawals.Mean() + typicalFee
	owed := make([]float64, len(s.Rates))
	for t, rate := range s.Rates {
		if t > 0 && rate*depositEvery.Seconds() < 1 { // or all the quiet ones' first deposits would come together
			owed[t] = -r.Float64() * cost
		}
	}
	for at := depositEvery; at < s.Duration; at += depositEvery {
		for t, rate := range s.Rates {
			for owed[t] += rate * depositEvery.Seconds() * cost; owed[t] > 0; {
				c := Coins{At: at, Treasury: t, Amount: amounts.Deposits.Draw(r), Count: 1}
				if owed[t] -= float64(c.Amount); !yield(c, nil) {
					return
				}
			}
		}
	}
}

// withdrawals yields Poisson arrivals, of which some are clumps and some are bursts.
func (s Spec) withdrawals(yield func(Withdrawal, error) bool) {
	g, rate := newRequests(s, yield), s.rate()
	largestClump := max(2, int(rate*clumpSpan.Seconds()))
	mixed, meanBurst := rate*(1-s.Bursty), (largestBurst-1)/math.Log(largestBurst)
	singles, clumps, bursts := mixed*(1-clumpShare), mixed*clumpShare/(float64(largestClump+1)/2), rate*s.Bursty/meanBurst
	arrivals := singles + clumps + bursts
	burst, round := s.Burst, s.newRound(g)
	for now := 0.0; ; {
		now = min(now+g.ExpFloat64()/arrivals, s.Duration.Seconds())
		at := time.Duration(now*1000) * time.Millisecond
		over := now == s.Duration.Seconds()
		if burst > 0 && (over || at >= s.BurstAt) {
			if !round(s.BurstAt) || !g.send(s.BurstAt, burst, anyTreasury) {
				return
			}
			burst = 0
		}
		count, treasury := 1, anyTreasury
		switch kind := g.Float64() * arrivals; {
		case kind < clumps:
			count += g.IntN(largestClump)
		case kind < clumps+bursts:
			count, treasury = int(math.Round(math.Pow(largestBurst, g.Float64()))), g.treasury()
		}
		if over {
			round(math.MaxInt64)
		}
		if over || !round(at) || !g.send(at, count, treasury) {
			return
		}
	}
}

// newRound returns a function that yields the withdrawals of AllPay that are due by a time.
func (s Spec) newRound(g *requests) func(time.Duration) bool {
	next := 0
	return func(until time.Duration) bool {
		for ; s.AllPay && next < len(s.Rates); next++ {
			at := (s.AllPayAt + time.Second*time.Duration(next)/time.Duration(len(s.Rates))).Truncate(time.Millisecond)
			if at > until {
				break
			}
			w := g.draw(at)
			if w.Treasury = next; !g.yield(w, nil) {
				return false
			}
		}
		return true
	}
}

// requests draws the content of withdrawals.
type requests struct {
	*rand.Rand
	yield  func(Withdrawal, error) bool
	upTo   []float64 // running sum of the treasuries' rates
	busy   []string
	recent [recentRows]Withdrawal
	made   int
}

func newRequests(s Spec, yield func(Withdrawal, error) bool) *requests {
	g := &requests{Rand: rand.New(rand.NewPCG(s.Seed, withdrawalStream)), yield: yield, upTo: slices.Clone(s.Rates)}
	for i := 1; i < len(g.upTo); i++ {
		g.upTo[i] += g.upTo[i-1]
	}
	for range busyAddresses {
		g.busy = append(g.busy, g.newAddress())
	}
	return g
}

// anyTreasury lets each withdrawal draw its own.
const anyTreasury = -1

// send yields count new withdrawals from a treasury, and the repeats that follow them.
func (g *requests) send(at time.Duration, count, treasury int) bool {
	for range count {
		w := g.draw(at)
		if treasury != anyTreasury {
			w.Treasury = treasury
		}
		g.recent[g.made%recentRows] = w
		if g.made++; !g.yield(w, nil) {
			return false
		}
		if chance := g.Float64(); chance < retryShare+conflictShare {
			w = g.recent[g.IntN(min(g.made, recentRows))]
			if w.At = at; chance < conflictShare {
				w.Amount++
			}
			if !g.yield(w, nil) {
				return false
			}
		}
	}
	return true
}

func (g *requests) draw(at time.Duration) Withdrawal {
	var id [16]byte
	g.fill(id[:])
	return Withdrawal{
		At: at, Treasury: g.treasury(), ID: hex.EncodeToString(id[:]),
		Address: g.address(), Amount: amounts.Withdrawals.Draw(g.Rand), Via: ViaClient,
	}
}

// treasury draws one in proportion to its rate.
func (g *requests) treasury() int {
	treasury, _ := slices.BinarySearch(g.upTo, g.Float64()*g.upTo[len(g.upTo)-1])
	return treasury
}

func (g *requests) address() string {
	if g.Float64() < busyShare {
		return g.busy[g.IntN(1+g.IntN(busyAddresses))] // the first ones are the busiest
	}
	return g.newAddress()
}

// scriptTypes lists the standard output scripts: the bytes around a hash, and
// the running sum of their shares of new addresses.
var scriptTypes = []struct {
	upTo           float64
	prefix, suffix string
	hash           int
}{
	{0.55, "\x00\x14", "", 20},             // P2WPKH
	{0.70, "\xa9\x14", "\x87", 20},         // P2SH
	{0.83, "\x51\x20", "", 32},             // P2TR
	{0.95, "\x76\xa9\x14", "\x88\xac", 20}, // P2PKH
	{1.00, "\x00\x20", "", 32},             // P2WSH
}

func (g *requests) newAddress() string {
	i, chance := 0, g.Float64()
	for chance >= scriptTypes[i].upTo {
		i++
	}
	t := scriptTypes[i]
	var hash [32]byte
	g.fill(hash[:])
	return bitcoin.FormatAddress(bitcoin.Regtest, slices.Concat([]byte(t.prefix), hash[:t.hash], []byte(t.suffix)))
}

// fill writes random bytes over b, whose length is a multiple of 8.
func (g *requests) fill(b []byte) {
	for ; len(b) > 0; b = b[8:] {
		binary.LittleEndian.PutUint64(b, g.Uint64())
	}
}

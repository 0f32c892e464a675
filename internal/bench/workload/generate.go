package workload

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/bitcoin"
)

// Spec is what a generated workload is made from.
type Spec struct {
	Rate       float64       // new withdrawals a second, for all treasuries together
	Duration   time.Duration // how long they keep coming
	Coins      int64         // opening coins of each treasury
	Treasuries int
	Skew       float64 // the busiest treasury's load over the quietest one's
	Burst      int     // more withdrawals, all sent at BurstAt
	BurstAt    time.Duration
	Seed       uint64
}

// The unevenness of generated load.
const (
	clumpShare    = 0.1                   // of the withdrawals come in clumps, all at one instant...
	clumpSpan     = 20 * time.Millisecond // ...of up to this much of the load
	busyShare     = 0.15                  // of the withdrawals go to a few busy addresses
	busyAddresses = 16
	retryShare    = 0.01   // of the withdrawals are followed by a repeat of a recent one...
	conflictShare = 0.0005 // ...or by a recent id with another amount
	recentRows    = 4096   // how far back those reach

	// depositEvery is how often deposits arrive, as a block's worth does.
	depositEvery = 50 * time.Millisecond
	// maxOpeningRows bounds the distinct amounts of an opening pool. A larger
	// pool repeats each, which the ledger mints much faster.
	maxOpeningRows = 1 << 16
	// typicalFee is what a payment of two inputs costs the treasury.
	typicalFee = 1000
)

// Each stream has a random source of its own, so that changing one flag
// leaves the other streams as they were.
const (
	withdrawalStream = iota
	depositStream
	openingStream // and up, one for each treasury
)

// Generate returns an open-loop workload without faults. The same Spec gives
// the same rows.
func Generate(s Spec) (*Workload, error) {
	switch {
	case !(s.Rate >= 0 && s.Rate <= 10_000_000):
		return nil, errors.New("rate: want 0 to 10,000,000 withdrawals a second")
	case s.Duration <= 0 || s.Duration > maxTime:
		return nil, fmt.Errorf("duration: want more than 0, and at most %v", maxTime)
	case s.Coins < 0 || s.Coins > maxCount:
		return nil, fmt.Errorf("coins: want 0 to %d", maxCount)
	case s.Treasuries < 1 || s.Treasuries > MaxTreasuries:
		return nil, fmt.Errorf("treasuries: want 1 to %d", MaxTreasuries)
	case !(s.Skew >= 1 && s.Skew <= 1e9):
		return nil, errors.New("skew: want 1 (even load) or more")
	case s.Burst < 0:
		return nil, errors.New("burst: want 0 or more")
	case s.Burst > 0 && (s.BurstAt < 0 || s.BurstAt >= s.Duration):
		return nil, errors.New("burst-at: want a time within the duration")
	}
	s.BurstAt = s.BurstAt.Truncate(time.Millisecond)
	return &Workload{Treasuries: s.Treasuries, Coins: s.coins, Withdrawals: s.withdrawals}, nil
}

// shares returns each treasury's part of the load. They follow a power law,
// from the busiest, number 0, down to 1/Skew of its load.
func (s Spec) shares() []float64 {
	exponent := math.Log(s.Skew) / math.Log(float64(max(s.Treasuries, 2)))
	shares := make([]float64, s.Treasuries)
	var sum float64
	for i := range shares {
		shares[i] = math.Pow(float64(i+1), -exponent)
		sum += shares[i]
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
}

// coins yields the opening pools, and then deposits worth what the steady
// load takes out of each.
func (s Spec) coins(yield func(Coins, error) bool) {
	for t := range s.Treasuries {
		rows, amount := min(s.Coins, maxOpeningRows), OpeningCoins(s.Seed, t)
		for row := range rows {
			c := Coins{Treasury: t, Amount: int64(amount()), Count: s.Coins / rows}
			if row < s.Coins%rows {
				c.Count++
			}
			if !yield(c, nil) {
				return
			}
		}
	}
	r := rand.New(rand.NewPCG(s.Seed, depositStream))
	outflow := s.Rate * depositEvery.Seconds() * (withdrawalSizes.mean() + typicalFee)
	shares, owed := s.shares(), make([]float64, s.Treasuries)
	for at := depositEvery; at < s.Duration; at += depositEvery {
		for t, share := range shares {
			for owed[t] += share * outflow; owed[t] > 0; {
				c := Coins{At: at, Treasury: t, Amount: depositSizes.draw(r), Count: 1}
				if owed[t] -= float64(c.Amount); !yield(c, nil) {
					return
				}
			}
		}
	}
}

// withdrawals yields Poisson arrivals, of which some are clumps.
func (s Spec) withdrawals(yield func(Withdrawal, error) bool) {
	g := newRequests(s, yield)
	largestClump := max(2, int(s.Rate*clumpSpan.Seconds()))
	singles, clumps := s.Rate*(1-clumpShare), s.Rate*clumpShare/(float64(largestClump+1)/2)
	burst := s.Burst
	for now := 0.0; ; {
		now = min(now+g.ExpFloat64()/(singles+clumps), s.Duration.Seconds())
		at := time.Duration(now*1000) * time.Millisecond
		over := now == s.Duration.Seconds()
		if burst > 0 && (over || at >= s.BurstAt) {
			if !g.send(s.BurstAt, burst) {
				return
			}
			burst = 0
		}
		count := 1
		if g.Float64()*(singles+clumps) < clumps {
			count += g.IntN(largestClump)
		}
		if over || !g.send(at, count) {
			return
		}
	}
}

// requests draws the content of withdrawals.
type requests struct {
	*rand.Rand
	yield  func(Withdrawal, error) bool
	upTo   []float64 // running sum of the treasuries' shares
	busy   []string
	recent [recentRows]Withdrawal
	made   int
}

func newRequests(s Spec, yield func(Withdrawal, error) bool) *requests {
	g := &requests{Rand: rand.New(rand.NewPCG(s.Seed, withdrawalStream)), yield: yield, upTo: s.shares()}
	for i := 1; i < len(g.upTo); i++ {
		g.upTo[i] += g.upTo[i-1]
	}
	for range busyAddresses {
		g.busy = append(g.busy, g.newAddress())
	}
	return g
}

// send yields count new withdrawals, and the repeats that follow them.
func (g *requests) send(at time.Duration, count int) bool {
	for range count {
		var id [16]byte
		g.fill(id[:])
		treasury, _ := slices.BinarySearch(g.upTo[:len(g.upTo)-1], g.Float64())
		w := Withdrawal{
			At: at, Treasury: treasury, ID: hex.EncodeToString(id[:]),
			Address: g.address(), Amount: withdrawalSizes.draw(g.Rand), Via: ViaClient,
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

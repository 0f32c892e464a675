package workload

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/chain/amounts"
)

// An outage lasts only seconds: what a long one leaves is sent in a burst.
const (
	outageBegins, outageBurst = time.Second, 2 * time.Second
	// OutageEnds is when five signers are in touch again.
	OutageEnds = 6 * time.Second

	mostQuiet   = 50                    // treasuries with no backlog
	quietEvery  = 20 * time.Millisecond // one of them pays so often
	quietAmount = 20_000

	quietStream, outageStream = math.MaxUint64, math.MaxUint64 - 1 // above those of the opening coins
)

// Backlog says which rows of a workload wait through an outage, and which must not wait for those.
type Backlog struct {
	// FirstQuiet is the first of the treasuries that send nothing until the outage ends.
	FirstQuiet int
}

// GenerateBacklog returns s with an outage, in which two signers die and the other five are split. So many requests wait
// at its end, and so many deposits have arrived besides the steady ones. The last treasuries have no backlog.
func GenerateBacklog(s Spec, requests, deposits int) (*Workload, error) {
	quiet := min(mostQuiet, len(s.Rates)/2)
	switch {
	case quiet == 0:
		return nil, errors.New("backlog: want two or more treasuries, so that one can have none")
	case requests < 0 || deposits < 0:
		return nil, errors.New("backlog: want 0 or more requests and deposits")
	case s.Duration <= OutageEnds:
		return nil, fmt.Errorf("duration: want more than the %v until the outage ends", OutageEnds)
	}
	b := &Backlog{FirstQuiet: len(s.Rates) - quiet}
	s.Rates = slices.Concat(s.Rates[:b.FirstQuiet], make([]float64, quiet))
	s.Burst, s.BurstAt = max(requests-int(s.rate()*(OutageEnds-outageBegins).Seconds()), 0), outageBurst
	w, err := Generate(s)
	if err != nil {
		return nil, err
	}
	w.Backlog = b
	w.Withdrawals = inOrder(w.Withdrawals, s.quietRows(b), func(w Withdrawal) time.Duration { return w.At })
	w.Deposits = inOrder(w.Deposits, s.outageDeposits(deposits), func(c Coins) time.Duration { return c.At })
	w.Faults = []Fault{
		{At: outageBegins, Action: Kill, Signers: []int{5, 6}},
		{At: outageBegins, Action: Partition, Sides: [][]int{{0, 1, 2}, {3, 4, 5, 6}}},
		{At: OutageEnds, Action: Heal},
	}
	return w, nil
}

func (s Spec) quietRows(b *Backlog) iter.Seq[Withdrawal] {
	return func(yield func(Withdrawal) bool) {
		g := &requests{Rand: rand.New(rand.NewPCG(s.Seed, quietStream))}
		for i, at := 0, OutageEnds; at < s.Duration; i, at = i+1, at+quietEvery {
			treasury := b.FirstQuiet + i%(len(s.Rates)-b.FirstQuiet)
			if !yield(Withdrawal{At: at, Treasury: treasury, ID: fmt.Sprint("quiet-", i), Address: g.newAddress(), Amount: quietAmount, Via: ViaClient}) {
				return
			}
		}
	}
}

func (s Spec) outageDeposits(count int) iter.Seq[Coins] {
	return func(yield func(Coins) bool) {
		g := newRequests(s, nil)
		g.Rand = rand.New(rand.NewPCG(s.Seed, outageStream))
		for range count {
			if !yield(Coins{At: outageBurst, Treasury: g.treasury(), Amount: amounts.Deposits.Draw(g.Rand), Count: 1}) {
				return
			}
		}
	}
}

// inOrder merges more rows into a stream.
func inOrder[T any](rows iter.Seq2[T, error], more iter.Seq[T], at func(T) time.Duration) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		next, stop := iter.Pull(more)
		defer stop()
		extra, ok := next()
		for row, err := range rows {
			for ; ok && err == nil && at(extra) < at(row); extra, ok = next() {
				if !yield(extra, nil) {
					return
				}
			}
			if !yield(row, err) || err != nil {
				return
			}
		}
		for ok && yield(extra, nil) {
			extra, ok = next()
		}
	}
}

package cosign

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/order"
)

const (
	missPenalty = 8 * time.Millisecond  // for each of the last eight epochs that a signer was late for
	rotation    = 40 * time.Millisecond // signers whose scores are closer than this take turns
	// MaxBacklog is the longest signing backlog that a signer can claim.
	MaxBacklog = 10 * time.Second
)

// Roster is what the order has lately shown of each signer. It depends on the order alone, so
// signers pick the same crews without a word between them.
type Roster struct {
	missed  []uint8 // one bit for each of the last eight epochs
	backlog []time.Duration
}

// NewRoster returns a roster on which every signer is present and idle.
func NewRoster(size int) *Roster {
	return &Roster{missed: make([]uint8, size), backlog: make([]time.Duration, size)}
}

// Epoch records whose slots committed in an epoch.
func (r *Roster) Epoch(onTime order.Set) {
	for signer := range r.missed {
		r.missed[signer] <<= 1
		if !onTime.Has(signer) {
			r.missed[signer] |= 1
		}
	}
}

// Backlog records how far behind with signing a signer said it was, in an ordered block.
func (r *Roster) Backlog(signer int, d time.Duration) { r.backlog[signer] = d }

// Absent returns the signers that were late for all of the last four epochs.
func (r *Roster) Absent() order.Set {
	var absent order.Set
	for signer, missed := range r.missed {
		if missed&0xf == 0xf {
			absent = absent.With(signer)
		}
	}
	return absent
}

// crew lists all signers in the order that a slice calls on them: the first few sign, and the
// very first collects.
type crew []int

// pick ranks the signers for the slice with the given seed. Slow and late ones get less work.
func (r *Roster) pick(seed uint64, threshold int) crew {
	dice := rand.NewPCG(seed, 0)
	absent := r.Absent()
	c, score := make(crew, len(r.missed)), make([]time.Duration, len(r.missed))
	for signer := range c {
		c[signer] = signer
		score[signer] = r.backlog[signer] + time.Duration(bits.OnesCount8(r.missed[signer]))*missPenalty +
			time.Duration(dice.Uint64()%uint64(rotation))
		if absent.Has(signer) {
			score[signer] += 2 * MaxBacklog
		}
	}
	slices.SortStableFunc(c, func(a, b int) int { return cmp.Compare(score[a], score[b]) })
	// The collector is any of the signers, so that claiming to be idle doesn't win the post.
	collector := int(dice.Uint64() % uint64(max(1, min(threshold, len(c)-absent.Len()))))
	c[0], c[collector] = c[collector], c[0]
	return c
}

func (c crew) first(n int) order.Set {
	var s order.Set
	for _, signer := range c[:min(n, len(c))] {
		s = s.With(signer)
	}
	return s
}

package cosign

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
)

const (
	missPenalty = 8 * time.Millisecond  // for each of the last eight epochs that a signer was late for
	rotation    = 40 * time.Millisecond // signers whose scores are closer than this take turns
	// nearEnough is how much further from the ledger than the nearest signer a collector may be.
	nearEnough = 15 * time.Millisecond
	// MaxReported is the longest time that a [LoadReport] can hold.
	MaxReported = 10 * time.Second
)

// LoadReport is what a signer says of itself in its blocks. A false one wins it work, or spares it some.
type LoadReport struct {
	Backlog  time.Duration // how far behind it is with signing
	Distance time.Duration // its round trip to the ledger, plus that to the other signers if they are far; zero if unknown
}

// Roster is what the order has lately shown of each signer. It depends on the order alone, so
// signers pick the same signing sets without a word between them.
type Roster struct {
	// These have one bit for each of the last eight epochs.
	missed  []uint8 // it held no recent block of the signer
	late    []uint8 // the signer's own slot was skipped
	reports []LoadReport
	// holders says, by wallet, who can sign a template that spends from none older. Each set includes the one before.
	holders [bitcoin.MaxWallets]order.Set
}

// NewRoster returns a roster on which every signer is present and idle.
func NewRoster(size int) *Roster {
	r := &Roster{missed: make([]uint8, size), late: make([]uint8, size), reports: make([]LoadReport, size)}
	for wallet := range r.holders {
		r.holders[wallet] = order.Everyone(size)
	}
	return r
}

// Excuse leaves a signer out of the signing set of every template that spends from a wallet, or from an older one. Its shares
// of those count for nothing.
func (r *Roster) Excuse(signer, wallet int) {
	for ; wallet >= 0; wallet-- {
		r.holders[wallet] = r.holders[wallet].Without(signer)
	}
}

// anyHolders returns who has a key of any wallet.
func (r *Roster) anyHolders() order.Set { return r.holders[len(r.holders)-1] }

// holdersOf returns who has the key of each of a template's inputs.
func (r *Roster) holdersOf(t *bitcoin.Template) order.Set {
	if r.holders[0] == r.anyHolders() {
		return r.holders[0]
	}
	oldest, _ := t.Wallets()
	return r.holders[oldest]
}

// Epoch records who had a recent block in an epoch, and whose own slot committed.
func (r *Roster) Epoch(present, onTime order.Set) {
	for signer := range r.missed {
		r.missed[signer] = r.missed[signer]<<1 | uint8(^present>>signer&1)
		r.late[signer] = r.late[signer]<<1 | uint8(^onTime>>signer&1)
	}
}

// punctual returns the signers that were late for at most one of the last eight epochs.
func (r *Roster) punctual() order.Set {
	var punctual order.Set
	for signer, late := range r.late {
		if bits.OnesCount8(late) <= 1 {
			punctual = punctual.With(signer)
		}
	}
	return punctual
}

// Report records what a signer said in an ordered block.
func (r *Roster) Report(signer int, c LoadReport) { r.reports[signer] = c }

// Absent returns the signers that had no recent block in any of the last eight epochs.
func (r *Roster) Absent() order.Set {
	var absent order.Set
	for signer, missed := range r.missed {
		if missed == 0xff {
			absent = absent.With(signer)
		}
	}
	return absent
}

// signingSet lists all holders of keys in the order that a batch calls on them: the first few sign, and the
// very first collects.
type signingSet []int

// pick ranks the signers for the batch with the given seed. Slow and late ones get less work.
func (r *Roster) pick(seed uint64, threshold int, holders order.Set) signingSet {
	dice := rand.NewPCG(seed, 0)
	absent := r.Absent()
	// Where all have work in hand, nobody runs dry, and an even mix keeps each queue level among them.
	turns := rotation + r.least(holders&^absent).Backlog/2
	c, score := make(signingSet, len(r.missed)), make([]time.Duration, len(r.missed))
	for signer := range c {
		c[signer] = signer
		score[signer] = r.reports[signer].Backlog + time.Duration(bits.OnesCount8(r.late[signer]))*missPenalty +
			time.Duration(dice.Uint64()%uint64(turns))
		if absent.Has(signer) {
			score[signer] += 2 * MaxReported
		}
	}
	c = slices.DeleteFunc(c, func(signer int) bool { return !holders.Has(signer) })
	slices.SortStableFunc(c, func(a, b int) int { return cmp.Compare(score[a], score[b]) })

	// The collector is any that suits, so that claiming to be idle doesn't win the post.
	suitable := r.near(holders &^ absent)
	for _, preferred := range []order.Set{r.punctual(), c.first(threshold), r.keepingUp(c.first(threshold))} {
		suitable = cmp.Or(suitable&preferred, suitable)
	}
	if choice := slices.Collect(suitable.All()); len(choice) > 0 {
		at := slices.Index(c, choice[dice.Uint64()%uint64(len(choice))])
		c[0], c[at] = c[at], c[0]
	}
	return c
}

// keepingUp returns those of the signers that are not much further behind than their median. Where all of
// them must sign, collecting is the one job that can move off the slowest, who sets the group's rate.
func (r *Roster) keepingUp(signers order.Set) order.Set {
	median := r.backlogs(signers)[signers.Len()/2]
	for signer := range signers.All() {
		if r.reports[signer].Backlog > median+rotation {
			signers = signers.Without(signer)
		}
	}
	return signers
}

// least returns the lowest of each figure that the signers report.
func (r *Roster) least(signers order.Set) LoadReport {
	least := LoadReport{MaxReported, MaxReported}
	for signer := range signers.All() {
		c := r.reports[signer]
		least = LoadReport{min(least.Backlog, c.Backlog), min(least.Distance, c.Distance)}
	}
	return least
}

// near returns those of the signers that are about as near to the ledger as any of them.
// Transactions are ten times the size of a share, and a long way takes them several round trips.
func (r *Roster) near(signers order.Set) order.Set {
	nearest := r.least(signers).Distance
	for signer := range signers.All() {
		if r.reports[signer].Distance > nearest+nearest/4+nearEnough {
			signers = signers.Without(signer)
		}
	}
	return signers
}

// Reach returns the distance within which n of the signers that are present are known to lie.
func (r *Roster) Reach(n int) time.Duration {
	distances, absent := make([]time.Duration, len(r.reports), charter.MaxSize), r.Absent()
	for signer, c := range r.reports {
		if distances[signer] = c.Distance; c.Distance == 0 || absent.Has(signer) {
			distances[signer] = MaxReported
		}
	}
	return charter.NthHighest(distances, len(distances)+1-n)
}

// Backlog returns the signing backlog that n of the signers that are present are within: that of the slowest
// whom a transaction can't do without. A report of [MaxReported] is a returning signer's, and no sign of load.
func (r *Roster) Backlog(n int) time.Duration {
	backlogs := r.backlogs(r.anyHolders() &^ r.Absent())
	if backlogs = slices.DeleteFunc(backlogs, func(b time.Duration) bool { return b >= MaxReported }); len(backlogs) < n {
		return 0
	}
	return backlogs[n-1]
}

// backlogs returns what the signers report, in ascending order.
func (r *Roster) backlogs(signers order.Set) []time.Duration {
	backlogs := make([]time.Duration, 0, signers.Len())
	for signer := range signers.All() {
		backlogs = append(backlogs, r.reports[signer].Backlog)
	}
	slices.Sort(backlogs)
	return backlogs
}

// firstOutside returns the first signer that is not in s, if there is one.
func (c signingSet) firstOutside(s order.Set) order.Set {
	return slices.DeleteFunc(slices.Clone(c), s.Has).first(1)
}

func (c signingSet) first(n int) order.Set {
	var s order.Set
	for _, signer := range c[:min(n, len(c))] {
		s = s.With(signer)
	}
	return s
}

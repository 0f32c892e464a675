package order

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"quorate/internal/base/invariant"
)

// Peers can accept a block only with its whole unsettled history, and any of that may be a twin to
// them. So a signer lets no author put more than an allowance into the history of its blocks, until
// the order has settled some. A punctual block by an author without recent twins is free, which
// leaves an honest group unhindered. That ends while the author is [proposer.overdrawn].
const (
	// allowance is in bytes of memory. It holds the largest block, and what two liars can make of it
	// until their places are settled fits a budget.
	allowance = budget / 24
	// crowdedWait is how long a signer waits for a quorum of blocks that fit the allowances.
	crowdedWait = 500 * time.Millisecond
	// absentRounds is how many rounds a peer may have missed, and still be worth a long wait.
	absentRounds = 3
)

// proposer picks the references of the signer's own blocks, and signs them.
//
// Invariant: it references only accepted blocks, so its own are complete. Of the round before, it references only
// the first of each place.
type proposer struct {
	*dag
	key ed25519.PrivateKey

	disownedFrom, disownedTo uint64 // the rounds of the own blocks that it has last let go of
}

// sign gives b its references, and seals it. It supports the outsiders only if it needs them for a quorum.
func (p *proposer) sign(b *Block, outsiders Set) {
	b.Parents = p.chooseParents(b.Round, outsiders).link()
	p.group.Seal(b, p.key)
}

// parentsDue returns when to pick the parents of a block of round r. Rather than go beyond an allowance, it
// waits for the other blocks of the round before. But not for suspects', which it would pick last: they could
// cost every round that wait by keeping silent. So would a dead peer.
func (p *proposer) parentsDue(now time.Time, r uint64) time.Time {
	if row := p.peek(r - 1); (row.authors|p.suspects()|p.absent()).Len() < p.group.size() && p.crowded() {
		if at := row.quorumAt.Add(crowdedWait); at.After(now) && p.chooseParents(r, 0).strained {
			return at
		}
	}
	return now
}

// absent returns the signers that have no block in the last few rounds.
func (d *dag) absent() (s Set) {
	for signer, round := range d.latest {
		if round+absentRounds < d.top {
			s = s.With(signer)
		}
	}
	return s
}

// choice is the references of a block in the making.
type choice struct {
	*proposer
	round    uint64
	parents  []*vertex
	reached  []*vertex // their history, as far as it is not linked yet
	stamp    uint64    // the visit that marks reached
	used     []int     // by author: of its allowance
	barred   Set       // see [proposer.overdrawn]
	strained bool      // the quorum took more than an allowance
}

// burden returns what v takes of its author's allowance, unless it is free. To a peer a suspect's
// block may well be a twin, so it counts for as much as it would take of a budget.
func (p *proposer) burden(v *vertex) int {
	if p.suspect(v.Author) {
		return v.budgetCost()
	}
	return v.weight()
}

// overdrawn returns the peers that have more than an allowance in this signer's history which the epochs of its own
// rounds have left out. Blocks that are punctual only here are late for everyone else. If they stayed free, this signer's
// history would grow faster than its peers take it in. It also returns the [proposer.hoarders].
// Nobody is overdrawn while the order is stuck, since only an epoch would end that.
func (p *proposer) overdrawn() (s Set) {
	if p.top > p.next+usualLag {
		return 0
	}
	leftOut := make([]int, p.group.size())
	p.steps += len(p.loose)
	for _, v := range p.loose {
		if v.free && v.Round < p.next {
			if leftOut[v.Author] += v.weight(); leftOut[v.Author] > allowance {
				s = s.With(v.Author)
			}
		}
	}
	return (s | p.hoarders()).Without(p.self)
}

// crowded reports whether the allowances could matter.
func (p *proposer) crowded() bool {
	total := 0
	p.steps += len(p.loose)
	for _, v := range p.loose {
		if !v.free {
			total += p.burden(v)
		}
	}
	return total > allowance
}

// chooseParents picks one block of each author in the round before r, and then the late blocks that
// no block of this signer reaches yet, as far as the allowances go. It walks in vain a few times for
// each author at most.
func (p *proposer) chooseParents(r uint64, outsiders Set) *choice {
	p.visit++
	c := &choice{proposer: p, round: r, stamp: p.visit, used: make([]int, p.group.size()), barred: p.overdrawn()}
	var late []*vertex
	p.steps += len(p.loose)
	for _, v := range p.loose {
		if v.linked && !v.free {
			c.used[v.Author] += p.burden(v)
		}
		previous := v.Author == p.self && v.Round == p.latest[p.self] // it may have reached nobody
		if unfit := v.twin || v.disowned; (!v.linked || previous) && !unfit && v.Round < r-1 {
			late = append(late, v)
		}
	}
	c.addQuorum(outsiders)
	slices.SortStableFunc(late, func(a, b *vertex) int { return cmp.Compare(b.Round, a.Round) })
	// An author's newest block usually brings all its others. If it doesn't fit, the oldest may.
	heavy := c.addLate(late, Everyone(p.group.size()))
	slices.Reverse(late)
	c.addLate(late, heavy)
	c.addStranded()
	return c
}

// addQuorum references the blocks of the round before that fit, and more if those are no quorum.
// Nobody is shut out when the group needs it: an honest signer's history can be heavy too.
func (c *choice) addQuorum(outsiders Set) {
	left := c.addPunctual(^outsiders)
	if len(c.parents) < c.group.Quorum {
		left = append(left, c.addPunctual(outsiders)...)
	}
	short := min(c.group.Quorum-len(c.parents), len(left))
	if short <= 0 {
		return
	}
	prices := make([]int, c.group.size())
	for _, v := range left {
		prices[v.Author] = c.price(v)
	}
	slices.SortStableFunc(left, func(a, b *vertex) int { return cmp.Compare(prices[a.Author], prices[b.Author]) })
	for _, v := range left[:short] {
		c.add(v, true)
	}
	// What kept the rest out may have come with those. If it left them out even so, it would be short of the
	// next round's history in turn, and signers that each support only a quorum may decide nothing for ever.
	for _, v := range left[short:] {
		c.add(v, false)
	}
	c.strained = true
}

// addPunctual references the authors' blocks of the round before, and returns those that don't fit.
func (c *choice) addPunctual(authors Set) (left []*vertex) {
	for _, v := range c.peek(c.round - 1).vertices {
		if authors.Has(v.Author) && !c.add(v, false) {
			left = append(left, v)
		}
	}
	return left
}

// addLate references the authors' blocks in turn, each author's until one doesn't fit. It returns the
// authors for which one didn't.
func (c *choice) addLate(late []*vertex, authors Set) (heavy Set) {
	for _, v := range late {
		if (authors &^ heavy).Has(v.Author) && v.visit != c.stamp && !c.add(v, false) {
			heavy = heavy.With(v.Author)
		}
	}
	return heavy
}

// addStranded references the [dag.stranded] blocks, the latest first. Until they are ordered they take up their author's
// allowance, which keeps out its later blocks and all that build on those. They are linked, so they add no history.
func (c *choice) addStranded() {
	c.steps += len(c.loose)
	for _, v := range slices.Backward(c.loose) {
		taken := func(parent *vertex) bool { return parent.place() == v.place() }
		if v.Round < c.round-1 && c.stranded(v) && !slices.ContainsFunc(c.parents, taken) {
			c.add(v, false)
		}
	}
}

// add references v if it fits the allowances, or regardless, and reports whether it did.
func (c *choice) add(v *vertex, regardless bool) bool {
	if len(c.parents) == parentsPerSigner*c.group.size() {
		return false
	}
	before := len(c.reached)
	if !c.reach(v, regardless) {
		c.retreat(before)
		return false
	}
	c.parents = append(c.parents, v)
	return true
}

// reach adds v's history to reached. Unless regardless, it gives up where an allowance is exceeded.
func (c *choice) reach(v *vertex, regardless bool) bool {
	if v.linked || v.visit == c.stamp {
		return true
	}
	v.visit, c.reached = c.stamp, append(c.reached, v)
	c.steps += len(v.parents)
	cost := c.cost(v)
	c.used[v.Author] += cost
	exceeds := cost > 0 && c.used[v.Author] > max(allowance, cost) // the first block fits, whatever its size
	if (exceeds || c.barred.Has(v.Author)) && !regardless {
		return false
	}
	return !slices.ContainsFunc(v.parents, func(p *vertex) bool { return !c.reach(p, regardless) })
}

// retreat undoes all but the first n of reached, and returns what the rest had cost.
func (c *choice) retreat(n int) (cost int) {
	for _, v := range c.reached[n:] {
		v.visit, cost = 0, cost+c.cost(v)
		c.used[v.Author] -= c.cost(v)
	}
	c.reached = c.reached[:n]
	return cost
}

func (c *choice) cost(v *vertex) int {
	if v.Round == c.round-1 && !c.suspect(v.Author) || c.Settled(v.Ref) {
		return 0
	}
	return c.burden(v)
}

// price ranks the blocks that don't fit: the lightest history first, and suspects last.
func (c *choice) price(v *vertex) int {
	before := len(c.reached)
	c.reach(v, true)
	if c.suspect(v.Author) {
		return c.retreat(before) + budget
	}
	return c.retreat(before)
}

// link makes the choice final, and returns the references.
func (c *choice) link() []Ref {
	for _, v := range c.reached {
		v.linked, v.free, v.linkedIn = true, c.cost(v) == 0, c.round
	}
	var refs []Ref
	for _, v := range c.parents {
		invariant.Assert(v.accepted && (!v.twin || v.Round < c.round-1), "a signer supports only the first accepted block of a place")
		refs = append(refs, v.Ref)
	}
	slices.SortFunc(refs, compareRefs)
	return refs
}

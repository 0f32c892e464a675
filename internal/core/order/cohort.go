package order

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/base/codec"
)

// A slot is decided at once if a quorum supports its block, or if a quorum doesn't. Otherwise it waits three rounds or more
// for an anchor, and every later epoch waits with it. Where signers are unevenly far apart, a block is on time for some
// and late for the rest in every round, unless they agree whom to wait for.
//
// So distant signers share their measurements, and each works out the same cohort from those: the most signers that
// make rounds about as short as any quorum can. Its members wait for each other, and support only each other. The
// others' slots are skipped, and their blocks are ordered as late ones, two rounds on.
//
// Nothing here bears on safety, since a block that a signer passes over might just as well have come late. Signers that
// disagree lose time. While the order is stuck, or somebody signs twins, everyone supports and awaits everyone.

const (
	// farFrom is the round trip from which signers count as far apart.
	farFrom = 20 * time.Millisecond
	// A signer that has been away is on probation for so many rounds, in which it may still be catching up. One that
	// keeps falling out of step gets twice as many for each time, from the third on, since each costs a linger.
	probation, firstStrike, lastStrike = 16, 3, 5
	// inStepFrom is how many slots in a row show a signer in step. Before a cohort has formed, anyone's may be skipped.
	inStepFrom = 4
	// forgiveAfter is how many rounds in step wipe out a signer's strikes.
	forgiveAfter = 128
)

// cohort is who keeps step in a round. The zero value is for signers that are near each other, or too far to measure, or not measured yet.
type cohort struct {
	members Set
	round   time.Duration // the longest hop among them, which is what a round takes
	// slack is how long this signer can hold its block back, once it has the last round's, and make nobody wait. One
	// that lies between the others has much, and the requests that come meanwhile needn't wait for the next round.
	slack time.Duration
}

// cohorts picks the cohort of each round.
type cohorts struct {
	*dag
	sounder *sounder

	records []record // by author
	from    uint64   // the epochs before this one are in the records already, if those were recalled

	last    cohort
	lastFor basis
}

// record follows from the order alone, so all signers take an author back in the same round.
type record struct {
	ordered uint64 // the round of its latest ordered block
	run     int    // epochs in a row in which its slot has committed
	strikes int    // how often it has lately fallen out of step
	backIn  uint64 // the round in which its probation ends
}

// basis is all that a cohort is picked from.
type basis struct {
	present, steady Set
	changes         uint64 // of the sounder
}

func newCohorts(d *dag, s *sounder) *cohorts {
	return &cohorts{dag: d, sounder: s, records: slices.Repeat([]record{{ordered: d.next}}, d.group.size())}
}

// noteEpoch brings the records up to date.
func (c *cohorts) noteEpoch(e Epoch) {
	if e.Round < c.from {
		return
	}
	for _, b := range e.Blocks {
		c.records[b.Author].ordered = max(c.records[b.Author].ordered, b.Round)
	}
	for author := range c.records {
		c.records[author].note(e.Round, e.Slots.Has(author))
	}
}

func (r *record) note(epoch uint64, committed bool) {
	if committed {
		r.run = min(r.run+1, inStepFrom)
	} else {
		if r.run == inStepFrom {
			r.strike(epoch)
		}
		r.run = 0
	}
	if r.ordered+absentRounds < epoch {
		r.backIn = max(r.backIn, epoch+probation)
	}
}

func (r *record) strike(epoch uint64) {
	if epoch > r.backIn+forgiveAfter {
		r.strikes = 0
	}
	r.strikes, r.backIn = min(r.strikes+1, lastStrike), max(r.backIn, epoch)
	if r.strikes >= firstStrike {
		r.backIn = epoch + probation<<r.strikes
	}
}

func (c *cohorts) appendRecords(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, max(c.next, c.from))
	for _, r := range c.records {
		dst = codec.AppendInt(codec.AppendInt(binary.AppendUvarint(dst, r.ordered), r.run), r.strikes)
		dst = binary.AppendUvarint(dst, r.backIn)
	}
	return dst
}

// readRecords reads what [cohorts.appendRecords] wrote, and the first epoch that those don't cover.
func (c *cohorts) readRecords(r *codec.Reader) (records []record, from uint64) {
	from = r.Uvarint()
	for range c.group.size() {
		read := record{ordered: r.Uvarint(), run: r.Int(inStepFrom), strikes: r.Int(lastStrike), backIn: r.Uvarint()}
		if from < c.next { // a copy of a peer's state has come since, and nobody is known to have missed those epochs
			read.ordered = c.next
		}
		records = append(records, read)
	}
	return records, from
}

// current returns the cohort of the top round. It does without those on probation, unless that makes rounds longer.
func (c *cohorts) current() cohort {
	c.sounder.advance(c.top)
	b := basis{present: Everyone(c.group.size()) &^ c.absent(), changes: c.sounder.changes}
	for author := range b.present.All() {
		if c.records[author].backIn <= c.top {
			b.steady = b.steady.With(author)
		}
	}
	if b != c.lastFor {
		c.last, c.lastFor = c.sounder.pick(b.present, c.group.Quorum), b
		if steady := c.sounder.pick(b.steady, c.group.Quorum); steady.members != 0 && steady.round <= littleMore(c.last.round) {
			c.last = steady
		}
	}
	return c.last
}

// anyStumbles reports whether one of some signers has lately fallen out of step more than once.
func (c *cohorts) anyStumbles(signers Set) bool {
	for signer := range signers.All() {
		if r := c.records[signer]; r.strikes > 1 && c.top <= r.backIn+forgiveAfter {
			return true
		}
	}
	return false
}

// littleMore is the longest round that is about as good as another.
func littleMore(round time.Duration) time.Duration { return round*9/8 + 3*time.Millisecond }

// pick leaves out the farthest candidate, down to a quorum, and then takes back as many as lengthen a round only a little.
func (s *sounder) pick(candidates Set, quorum int) cohort {
	if candidates.Len() < quorum {
		return cohort{}
	}
	nested := []Set{candidates}
	for set := candidates; set.Len() > quorum; nested = append(nested, set) {
		set = set.Without(s.farthestOf(set))
	}
	closest := nested[len(nested)-1]
	if trip := diameter(closest, s.trip); trip < farFrom || trip >= farthest || s.hasNear(candidates, quorum) {
		return cohort{}
	}
	bound := littleMore(diameter(closest, s.hop))
	c := cohort{members: nested[slices.IndexFunc(nested, func(set Set) bool { return diameter(set, s.hop) <= bound })]}
	c.round = diameter(c.members, s.hop)
	if c.members.Has(s.self) {
		c.slack = s.slack(c)
	}
	return c
}

// hasNear reports whether so many of the candidates are all near each other. It tries every choice, since liars' figures can
// have [sounder.farthestOf] name honest signers first.
func (s *sounder) hasNear(candidates Set, needed int) bool {
	for first := range candidates.All() {
		if needed == 0 || candidates.Len() < needed {
			break
		}
		candidates = candidates.Without(first)
		var near Set
		for other := range candidates.All() {
			if s.trip(first, other) < farFrom {
				near = near.With(other)
			}
		}
		if s.hasNear(near, needed-1) {
			return true
		}
	}
	return needed == 0
}

// farthestOf returns the signer with the longest hop. Of the two ends of that, it is the one further from the rest.
func (s *sounder) farthestOf(set Set) int {
	total := func(a int) (sum time.Duration) {
		for b := range set.All() {
			sum += s.hop(a, b)
		}
		return sum
	}
	return slices.MaxFunc(slices.Collect(set.All()), func(a, b int) int {
		return cmp.Or(cmp.Compare(reach(a, set, s.hop), reach(b, set, s.hop)), cmp.Compare(total(a), total(b)))
	})
}

// slack lets each member sign so late that its block reaches the farthest member just as the round ends. It is the time
// from the last arrival of such blocks until this signer's own turn. No cycle of members then takes longer than a round a hop.
func (s *sounder) slack(c cohort) time.Duration {
	slack := c.round
	for peer := range c.members.All() {
		slack = min(slack, c.round-reach(s.self, c.members, s.hop)+reach(peer, c.members, s.hop)-s.hop(s.self, peer))
	}
	return max(slack-c.round/16, 0) // timers and links are not exact
}

// reach returns how far the farthest of a set is from a signer.
func reach(from int, set Set, measure func(a, b int) time.Duration) (longest time.Duration) {
	for to := range set.All() {
		longest = max(longest, measure(from, to))
	}
	return longest
}

func diameter(set Set, measure func(a, b int) time.Duration) (longest time.Duration) {
	for from := range set.All() {
		longest = max(longest, reach(from, set, measure))
	}
	return longest
}

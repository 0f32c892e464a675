package treasury

import (
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// rateLife is how far a member's clock may trail the group's time, for its fee rate to count.
const rateLife = time.Minute

// A member is silent once none of its blocks was ordered for this many epochs.
const silentEpochs = 64

// market is what the signers say of the world outside: the time, the fee rate, and whether they have room.
type market struct {
	heard  []uint64         // the epoch of each author's latest block
	clocks []int64          // each author's latest
	rates  []bitcoin.Amount // each author's latest, or 0; see [Quote]
	full   []bool           // likewise; see room.go
	now    int64            // the treasury's time, in Unix milliseconds

	estimate bitcoin.Amount // the median one, or 0 until enough have given one
	floor    floor

	setBacks []setBack `state:"shared"` // oldest first
}

func newMarket(members int) market {
	return market{
		heard: make([]uint64, members), clocks: make([]int64, members), rates: make([]bitcoin.Amount, members), full: make([]bool, members),
	}
}

func (m *market) silent(member int, epoch uint64) bool { return epoch-m.heard[member] >= silentEpochs }

// A setBack is a member's clock going back, under plan 5. Were every treasury told at once, a liar's clock could wake them all in
// each epoch. So the group keeps each member's last few, and a treasury reads them when it is next woken.
type setBack struct {
	epoch  uint64
	member int
	to     int64
	clocks rules.Clocks // every member's reading until then
}

const keptSetBacks = 4

func (m *market) noteSetBack(epoch uint64, member int, to int64) {
	list, later := append(slices.Clone(m.setBacks), setBack{epoch, member, to, slices.Clone(m.clocks)}), 0
	for i, s := range slices.Backward(list) {
		if s.member != member {
			continue
		}
		if later++; later > keptSetBacks {
			list = slices.Delete(list, i, i+1)
			break
		}
	}
	m.setBacks = list
}

// followSetBacks tells the rules of those since the account was last woken.
func (a *account) followSetBacks() {
	for _, s := range a.agreed.market.setBacks {
		if s.epoch > a.woken && a.rules.CountsVolume() {
			a.rules.SetBack(s.clocks, s.member, s.to)
		}
	}
}

// observe takes in an epoch's clocks and rates.
func (g *agreement) observe(in []Input) {
	m, c := &g.market, g.charter
	votes := append(make([]uint64, 0, charter.MaxSize), g.chain.votes...)
	for _, block := range in {
		m.heard[block.Author] = g.epoch
		// Liars can have an honest block ordered after a later one. See [agreement.latest].
		if block.Payload.Vote.Epoch < votes[block.Author] {
			continue
		}
		if !g.since(6) && rules.IsSetBack(m.clocks[block.Author], block.Payload.Clock) {
			m.noteSetBack(g.epoch, block.Author, block.Payload.Clock)
		}
		votes[block.Author], m.clocks[block.Author] = block.Payload.Vote.Epoch, block.Payload.Clock
		m.rates[block.Author], m.full[block.Author] = g.quoteIn(block.Payload), block.Payload.Full
	}
	m.keepTime(c, m.heardClocks(g.epoch))
	for member, clock := range m.clocks {
		if g.market.silent(member, g.epoch) || clock < m.now-rateLife.Milliseconds() {
			m.rates[member] = 0
		}
	}
	g.followQuotes()
}

// heardClocks returns those of the members who are not silent.
func (m *market) heardClocks(epoch uint64) []int64 {
	clocks := make([]int64, 0, charter.MaxSize)
	for member, clock := range m.clocks {
		if !m.silent(member, epoch) {
			clocks = append(clocks, clock)
		}
	}
	return clocks
}

// keepTime moves the time forward when a quorum's clocks are past it, and back when a quorum's are
// behind it. Silent members count as behind, or a few could hold it in a false future for ever.
// Either way liars can't move it past an honest signer's clock.
func (m *market) keepTime(c *charter.Charter, clocks []int64) {
	if len(clocks) >= c.Quorum() {
		m.now = max(m.now, charter.NthHighest(clocks, c.Quorum()))
		m.now = min(m.now, max(charter.NthHighest(clocks, min(c.Absentees()+1, c.Quorum())), 0))
	}
}

// advice returns the rate to pay, or 0 until enough members have given one.
func (m *market) advice() bitcoin.Amount { return max(m.estimate, m.floor.rate) }

// median returns that of the rates that members have said. If liars could decide it, the last one moves only as far as
// an honest signer's rate bears out, so it stands while the ledger is out of reach.
func median(c *charter.Charter, last bitcoin.Amount, said []bitcoin.Amount) bitcoin.Amount {
	switch known := len(said); {
	case known > 2*c.Liars():
		return charter.NthHighest(said, known/2+1)
	case known > c.Liars():
		return min(max(last, charter.NthHighest(said, c.WeakQuorum())), charter.NthHighest(said, known-c.Liars()))
	}
	return last
}

// latest returns a time that no committed epoch can be later than. Liars can hold the group's time
// back, but not this: it is no earlier than the clock of an honest signer that had executed the
// commit point.
func (g *agreement) latest() int64 { return max(g.market.now, g.votersTime()) }

// votersTime returns a time that is among the honest clocks which were read after the commit point.
func (g *agreement) votersTime() int64 {
	clocks := make([]int64, 0, charter.MaxSize)
	for member, clock := range g.market.clocks {
		if g.voted(member) {
			clocks = append(clocks, clock)
		}
	}
	return charter.NthHighest(clocks, len(clocks)-g.charter.Liars())
}

func (g *agreement) heard(member int) bool { return !g.market.silent(member, g.epoch) }

func (g *agreement) voted(member int) bool { return g.chain.votes[member] >= g.committed().Epoch }

// advanceRules tells the rules of the epoch's time.
func (a *account) advanceRules() {
	a.rules.LimitGrace(a.agreed.market.now)
	if a.rules.AwaitsVotes() {
		a.dated = a.agreed.committed().Epoch
	}
	if a.rules.CountsVolume() && a.rules.AdvanceBy(a.agreed.readings()) {
		a.reviewAll(forQuota)
	}
}

func (g *agreement) readings() rules.Readings {
	counts := func(member int) bool { return g.since(6) || g.heard(member) }
	return rules.Readings{
		Committed: g.committed().Epoch, Start: g.start(), Voters: g.clocksOf(g.voted), All: g.clocksOf(counts), Steady: g.since(6),
	}
}

// awaitsClock reports whether a member has yet to vote since some volume was dated. Its clock may turn out to be slow,
// and must then count from its return.
func (a *account) awaitsClock() bool {
	return a.rules.CountsVolume() && slices.Min(a.agreed.chain.votes) < a.dated
}

func (g *agreement) clocksOf(counts func(member int) bool) rules.Now {
	now := g.ownClocksAt(g.market.now)
	for member := range now.Clocks {
		if !counts(member) {
			now.Clocks[member] = rules.Unread
		}
	}
	return now
}

// Time returns the group's time.
func (t *Treasury) Time() time.Time { return time.UnixMilli(t.group().market.now) }

func (m *market) append(dst []byte) []byte {
	for i := range m.clocks {
		dst = codec.AppendBool(appendNumbers(dst, m.heard[i], uint64(m.clocks[i]), uint64(m.rates[i])), m.full[i])
	}
	dst = codec.AppendInt(appendNumbers(dst, uint64(m.now), uint64(m.estimate)), len(m.setBacks))
	for _, s := range m.setBacks {
		dst = s.clocks.Append(appendNumbers(dst, s.epoch, uint64(s.member), uint64(s.to)))
	}
	return dst
}

func (m *market) read(r *codec.Reader) {
	for i := range m.clocks {
		m.heard[i], m.clocks[i], m.rates[i], m.full[i] = r.Uvarint(), int64(r.Uvarint()), bitcoin.Amount(r.Uvarint()), r.Bool()
	}
	m.now, m.estimate = int64(r.Uvarint()), bitcoin.Amount(r.Uvarint())
	m.setBacks = readList(r, keptSetBacks*len(m.clocks), 1, func(r *codec.Reader) setBack {
		return setBack{r.Uvarint(), r.Int(len(m.clocks) - 1), int64(r.Uvarint()), rules.ReadClocks(r, len(m.clocks))}
	})
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

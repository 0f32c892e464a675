package treasury

import (
	"iter"
	"slices"
	"sort"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

// On Bitcoin the feed shows only what is buried, while nodes limit only what is unmined. So each signer also reports
// the blocks above the feed. A reorganisation can undo those, and no status rests on them. They decide how far the
// feed may go, which coins are free of relay limits (relay.go), and which templates are stuck (child.go).

const (
	// overdueBlocks is how many blocks may pass a template by before it gets a child. Fee rates aim at so many.
	overdueBlocks = 2
	// hopefulBlocks is that number for one that pays only a little less than the market, which may soon fall back.
	hopefulBlocks = 6
)

// Blocks is what one signer's node has.
type Blocks struct {
	Tip uint64
	// Mined is all the templates in flight that are in its blocks, if Searched. With [MaxSpans] spans, it says
	// nothing of the templates after them.
	Searched bool
	Mined    []Span
}

// nodes is what the signers have reported of their Bitcoin nodes. It is zero on the simulated ledger.
type nodes struct {
	said []nodeReport `state:"shared"` // by author
	tip  uint64       // the highest that a weak quorum has reached

	begun  [hopefulBlocks]uint64 // the first template that was planned at that height, and at each before it
	advice bitcoin.Amount        // the fee rate when overdue templates were last looked for
	newsAt uint64                // the last epoch in which they were
}

type nodeReport struct {
	voted    uint64 // the epoch that its block voted for
	tip      uint64
	searched uint64 // the tip that mined belongs to
	mined    []Span
}

// Horizon returns the first height that the group doesn't know to be buried. It only rises.
func (t *Treasury) Horizon() uint64 { return t.group().flights.nodes.horizon(t.charter) }

// Unsearched returns the first height of which no quorum has said what its block holds. Those below need no other report.
func (t *Treasury) Unsearched() uint64 {
	searched := make([]uint64, 0, charter.MaxSize)
	for _, said := range t.group().flights.nodes.said {
		searched = append(searched, said.searched)
	}
	if len(searched) < t.charter.Quorum() {
		return 0
	}
	return charter.NthHighest(searched, t.charter.Quorum()) + 1
}

func (ns *nodes) horizon(c *charter.Charter) uint64 {
	if ns.tip == 0 {
		return 0
	}
	depth := uint64(c.Chain.Confirmations)
	return max(ns.tip+2, depth) - depth
}

// followBlocks takes an epoch's reports, and wakes the treasuries whose templates may need a child.
func (t *Treasury) followBlocks(in []Input) {
	if !t.charter.OnBitcoin() {
		return
	}
	g := t.group()
	ns, heard := &g.flights.nodes, false
	for _, block := range in {
		heard = ns.note(block) || heard
	}
	if heard {
		ns.raiseTip(t.charter.WeakQuorum(), g.flights.next)
		t.setMined(ns.minedAt(t.charter.WeakQuorum()))
	}
	if heard || ns.advice != g.market.advice() {
		ns.advice, ns.newsAt = g.market.advice(), g.epoch
		for _, f := range g.flights.unmined(Span{0, ns.oldBefore()}) {
			t.wake(f.Treasury)
		}
	}
}

// note takes an author's report, unless liars have had it ordered after a later one.
func (ns *nodes) note(block Input) bool {
	b, said := block.Payload.Blocks, ns.said[block.Author]
	if b == nil || block.Payload.Vote.Epoch < said.voted || !ascend(b.Mined) {
		return false
	}
	if said.voted, said.tip = block.Payload.Vote.Epoch, b.Tip; b.Searched {
		said.searched, said.mined = b.Tip, b.Mined
	}
	ns.said = slices.Clone(ns.said)
	ns.said[block.Author] = said
	return true
}

func (ns *nodes) raiseTip(vouchers int, nextTemplate uint64) {
	tips := make([]uint64, len(ns.said))
	for author, said := range ns.said {
		tips[author] = said.tip
	}
	tip := max(ns.tip, charter.NthHighest(tips, vouchers))
	for range min(tip-ns.tip, hopefulBlocks) {
		copy(ns.begun[1:], ns.begun[:])
		ns.begun[0] = nextTemplate
	}
	ns.tip = tip
}

// minedAt returns the templates that at least so many authors have in their blocks.
func (ns *nodes) minedAt(vouchers int) (mined []Span) {
	var starts, ends []uint64
	for _, said := range ns.said {
		for _, s := range said.mined {
			starts, ends = append(starts, s.From), append(ends, s.To)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	// From starts[i] on, i+1 spans have begun. Enough are open until more than i+1-vouchers have ended.
	for i := vouchers - 1; i < len(starts); i++ {
		switch s, last := (Span{starts[i], ends[i+1-vouchers]}), len(mined)-1; {
		case s.From >= s.To:
		case last >= 0 && s.From <= mined[last].To:
			mined[last].To = s.To
		default:
			mined = append(mined, s)
		}
	}
	return mined
}

// setMined frees the outputs of the templates that have entered a block, and binds those that have left one.
func (t *Treasury) setMined(mined []Span) {
	fs := &t.group().flights
	if slices.Equal(mined, fs.mined) {
		return
	}
	for n := range t.InFlight() {
		is := inSpans(mined, n)
		if is == inSpans(fs.mined, n) || !fs.isSubmitted(n) {
			continue
		}
		a := t.wake(fs.get(n).Treasury)
		for output, amount := range a.unspentOutputs(fs.get(n), fs.spent(n)) {
			if is {
				a.pool.Submit(outputRef(n, output), amount)
			} else {
				a.pool.Retract(outputRef(n, output), amount)
			}
		}
	}
	fs.mined = mined
}

// isFree reports whether any template may spend the outputs of one in flight.
func (fs *flights) isFree(n uint64) bool {
	return fs.isSubmitted(n) && (!fs.onBitcoin() || inSpans(fs.mined, n))
}

func (fs *flights) onBitcoin() bool { return fs.nodes.said != nil }

// unmined yields the templates in flight of a span that are not known to be in a block, in ascending order.
func (fs *flights) unmined(s Span) iter.Seq2[uint64, *flight] {
	return func(yield func(uint64, *flight) bool) {
		from := s.From
		for _, mined := range append(slices.Clip(fs.mined), Span{s.To, s.To}) {
			for n, f := range fs.unconfirmed(Span{from, min(mined.From, s.To)}) {
				if fs.visits != nil {
					*fs.visits++
				}
				if !yield(n, f) {
					return
				}
			}
			from = max(from, mined.To)
		}
	}
}

// unconfirmed yields the templates in flight of a span, in ascending order.
func (fs *flights) unconfirmed(s Span) iter.Seq2[uint64, *flight] {
	return func(yield func(uint64, *flight) bool) {
		for p, members := range fs.pagesOf(s) {
			for i := range uint64(flightsInPage) {
				if (members&^p.confirmed)>>i&1 != 0 && !yield(p.first+i, &p.flights[i]) {
					return
				}
			}
		}
	}
}

// oldBefore returns the first template that has seen fewer than [overdueBlocks].
func (ns *nodes) oldBefore() uint64 { return ns.begun[overdueBlocks-1] }

// overdue reports whether an old template is in no block, by the word of so many nodes that have reached the tip.
func (ns *nodes) overdue(n uint64, vouchers int) bool {
	for _, said := range ns.said {
		covered := len(said.mined) < MaxSpans || n < said.mined[MaxSpans-1].To
		if said.searched >= ns.tip && covered && !inSpans(said.mined, n) {
			vouchers--
		}
	}
	return n < ns.oldBefore() && vouchers <= 0
}

func inSpans(ascending []Span, n uint64) bool {
	i := sort.Search(len(ascending), func(i int) bool { return ascending[i].To > n })
	return i < len(ascending) && ascending[i].From <= n
}

func ascend(spans []Span) bool {
	for i, s := range spans {
		if s.To <= s.From || i > 0 && s.From < spans[i-1].To {
			return false
		}
	}
	return true
}

func newNodes(c *charter.Charter) nodes {
	if !c.OnBitcoin() {
		return nodes{}
	}
	return nodes{said: make([]nodeReport, c.Size())}
}

func (ns *nodes) append(dst []byte) []byte {
	for _, said := range ns.said {
		dst = appendSpans(appendNumbers(dst, said.voted, said.tip, said.searched), said.mined)
	}
	return appendNumbers(appendNumbers(dst, ns.tip, uint64(ns.advice), ns.newsAt), ns.begun[:]...)
}

func (ns *nodes) read(r *codec.Reader) {
	for author := range ns.said {
		ns.said[author] = nodeReport{r.Uvarint(), r.Uvarint(), r.Uvarint(), readSpans(r, MaxSpans)}
	}
	ns.tip, ns.advice, ns.newsAt = r.Uvarint(), bitcoin.Amount(r.Uvarint()), r.Uvarint()
	for i := range ns.begun {
		ns.begun[i] = r.Uvarint()
	}
}

func (b *Blocks) append(dst []byte) []byte {
	if dst = codec.AppendBool(dst, b != nil); b == nil {
		return dst
	}
	return appendSpans(codec.AppendBool(appendNumbers(dst, b.Tip), b.Searched), b.Mined)
}

func readBlocks(r *codec.Reader) *Blocks {
	if !r.Bool() {
		return nil
	}
	return &Blocks{r.Uvarint(), r.Bool(), readSpans(r, MaxSpans)}
}

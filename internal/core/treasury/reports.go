package treasury

import (
	"cmp"
	"crypto/sha256"
	"math/bits"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A report takes effect once enough signers have made it to include an honest one, and once
// ordered votes have committed the templates that it names. Signers sign on votes as they arrive,
// so a report can overtake those votes. Holding it back keeps each request's statuses in order, and
// keeps a signer that derived other templates from ever showing them as paid.

// feedBudget is about how many spends and deposits one epoch applies.
const feedBudget = 16384

// feed follows the ledger's confirmed entries.
type feed struct {
	store    *paged.Store
	vouchers int                    // how many reports must match
	position uint64                 // the last entry applied
	tallies  *paged.Table[tally]    // by position, within ReportWindow of it
	changed  *paged.Table[struct{}] // the tallies that differ from their page
	more     bool                   // the last epoch ran out of budget
	scratch  []byte

	hash, confirmations [32]byte // as of position
}

// A tally collects the reports of one position. It holds only digests, so a liar's reports take
// next to no room. One whole report goes to the store, and waits for its turn once enough match it.
type tally struct {
	claims  []claim  // one for each author that has reported
	stored  [32]byte // the digest of the whole report in the store, or zero
	vouched bool     // from then on, the claims have no digests, and only say who has reported: see witnesses.go
}

type claim struct {
	author int
	digest [32]byte
}

// Position returns the position of the last ledger entry that was applied.
func (t *Treasury) Position() uint64 { return t.group().feed.position }

// LedgerHash returns the ledger's hash at [Treasury.Position], or zero if its report had none.
func (t *Treasury) LedgerHash() [32]byte { return t.group().feed.hash }

// Confirmations returns the hash chain over the facts of the entries applied. It starts at the
// first entry that has facts, and is zero until then.
func (t *Treasury) Confirmations() [32]byte { return t.group().feed.confirmations }

func newFeed(s *paged.Store, c *charter.Charter) feed {
	return feed{store: s, vouchers: c.WeakQuorum(), position: c.Opening.Position, tallies: paged.NewTable[tally](s), changed: paged.NewTable[struct{}](s)}
}

// noteReport counts a report, and from plan 7 on its author as a witness.
func (g *group) noteReport(author int, r *Report) {
	f := &g.feed
	if r.Position <= f.position || r.Position-f.position > ReportWindow || !r.wellFormed() {
		return
	}
	if g.has(freshEntryDates) {
		f.noteWitnessed(author, r)
	} else {
		f.note(author, r)
	}
}

func (f *feed) isVouched(position uint64) bool {
	tl := f.tallies.Peek(position)
	return tl != nil && tl.vouched
}

func (f *feed) note(author int, r *Report) {
	if f.isVouched(r.Position) {
		return
	}
	f.changed.Get(r.Position)
	tl := f.tallies.Get(r.Position)
	digest := r.Digest
	if !r.isBrief() {
		f.scratch = r.append(f.scratch[:0])
		digest = sha256.Sum256(f.scratch)
	}
	enough := tl.add(claim{author, digest}) >= f.vouchers
	first := tl.stored == [32]byte{} && r.Deposits.Len() > 0 && r.Position-f.position <= heldAhead
	if !r.isBrief() && tl.stored != digest && (enough || first) {
		tl.stored = digest
		f.store.Set(entryKey(r.Position), slices.Clone(f.scratch))
	}
	if f.scratch = f.scratch[:0]; enough && tl.stored == digest {
		*tl = tally{vouched: true}
	}
}

// wellFormed reports whether r could be an entry of the ledger's feed.
func (r *Report) wellFormed() bool {
	room, end := ledger.MaxEntryEvents-r.Deposits.Len(), uint64(0)
	for _, s := range r.Confirmed {
		if room < 0 || s.From < end || s.To <= s.From || s.To-s.From > uint64(room) {
			return false
		}
		room, end = room-int(s.To-s.From), s.To
	}
	return room >= 0
}

// add records an author's claim in place of any earlier one, and returns how many match it.
func (tl *tally) add(c claim) (matching int) {
	tl.claims = append(slices.DeleteFunc(tl.claims, func(old claim) bool { return old.author == c.author }), c)
	for _, other := range tl.claims {
		if other.digest == c.digest {
			matching++
		}
	}
	return matching
}

// followFeed applies the entries whose turn has come.
func (t *Treasury) followFeed(out *Outcome) {
	f := &t.group().feed
	f.more = false
	for budget := feedBudget; ; {
		next := f.position + 1
		if !f.isVouched(next) {
			return
		}
		if f.more = budget <= 0 || t.group().awaitsTime(); f.more {
			return
		}
		if f.more = t.group().has(freshEntryDates) && t.group().awaitsWitnesses(next); f.more {
			return
		}
		var entry Report
		t.store.Read(entryKey(next), func(r *codec.Reader) { entry = readReport(r) })
		if n := len(entry.Confirmed); n > 0 && entry.Confirmed[n-1].To > t.Committed().Templates {
			return
		}
		// A group that was restored from before a creation waits until that is voted again, and so loses no coin.
		if slices.ContainsFunc(entry.Runs, func(run DepositRun) bool { return run.Treasury >= t.Treasuries() }) {
			return
		}
		budget -= t.applyEntry(&entry, out)
		t.store.Delete(entryKey(next))
		f.changed.Get(next)
		f.tallies.Delete(next)
		f.position, f.hash = next, entry.Hash
		if entry.Facts != [32]byte{} || f.confirmations != [32]byte{} {
			f.confirmations = receipt.Link(f.confirmations, next, entry.Facts)
		}
	}
}

// applyEntry returns how many spends and deposits the entry has. A shared spend counts for each request.
func (t *Treasury) applyEntry(entry *Report, out *Outcome) (events int) {
	applied := Applied{Position: entry.Position, Facts: entry.Facts}
	for _, s := range entry.Confirmed {
		events += int(s.To - s.From)
		applied.Requests = slices.Grow(applied.Requests, int(s.To-s.From))
		// This comes first and alone, so that the waits for the flights' memory overlap.
		for p, members := range t.group().flights.pagesOf(Span{s.From, min(s.To, t.group().flights.next)}) {
			for members &^= p.confirmed; members != 0; members &= members - 1 {
				for _, paid := range p.flights[bits.TrailingZeros64(members)].payees {
					applied.Requests = append(applied.Requests, paid.request)
				}
			}
		}
		t.book(s)
		for n := s.From; n < s.To; n++ {
			f := t.group().flights.get(n)
			if f == nil {
				continue
			}
			events += max(len(f.payees)-1, 0)
			t.tell(f.Treasury, func(a *account) { a.confirm(n, f) })
			out.Confirmed = AddToSpans(out.Confirmed, n)
		}
	}
	some := make([]arriving, 0, warmGroup)
	for run, c := range entry.AllDeposits() {
		some = append(some, arriving{run, c})
		if len(some) == cap(some) {
			t.deposit(some)
			some = some[:0]
		}
	}
	t.deposit(some)
	if t.charter.OnBitcoin() {
		applied.Summary = entry.summary()
	}
	out.Entries = append(out.Entries, applied)
	return events + entry.Deposits.Len()
}

// arriving is a deposit on its way to its account.
type arriving struct {
	run  DepositRun
	coin bitcoin.Coin
}

func (t *Treasury) deposit(some []arriving) {
	t.warmReceivers(some)
	for len(some) > 0 {
		n := some[0].run.Treasury
		t.tell(n, func(a *account) {
			for ; len(some) > 0 && some[0].run.Treasury == n; some = some[1:] {
				d := &some[0]
				d.run.From = a.originOf(d.run, d.coin)
				t.receive(a, d)
			}
		})
	}
}

func (r *Report) summary() ledger.Summary {
	s := ledger.Summary{Point: ledger.Point{Position: r.Position, Hash: r.Hash}}
	for _, span := range r.Confirmed {
		s.Spends += int(span.To - span.From)
	}
	for run, c := range r.AllDeposits() {
		s.AddDeposit(run.Treasury, c)
	}
	return s
}

// noteSubmitted records that an author saw templates in the mempool. It works a page of templates
// at a time, so repeats cost next to nothing, and no list of spans costs more than one pass.
func (t *Treasury) noteSubmitted(author int, spans []Span) {
	byStart := func(a, b Span) int { return cmp.Compare(a.From, b.From) }
	if !slices.IsSortedFunc(spans, byStart) {
		spans = slices.SortedFunc(slices.Values(spans), byStart)
	}
	var end uint64
	for _, s := range spans {
		s = Span{max(s.From, end), min(s.To, t.group().flights.next)}
		end = max(end, s.To)
		for p, members := range t.group().flights.pagesOf(s) {
			if news := members &^ (p.seen[author] | p.submitted | p.confirmed); news != 0 {
				t.group().flights.change(p)
				p.seen[author] |= news
				t.submitVouched(p, news)
			}
		}
	}
}

// followVotes makes known that templates are committed, and acts on the reports that were waiting for that.
func (t *Treasury) followVotes(s Span) {
	for p, members := range t.group().flights.pagesOf(s) {
		t.warmCores(p, members)
		for ; members != 0; members &= members - 1 {
			f := &p.flights[bits.TrailingZeros64(members)]
			t.tell(f.Treasury, func(a *account) { a.commit(f) })
		}
	}
	for p, members := range t.group().flights.pagesOf(s) {
		t.submitVouched(p, members)
	}
}

// submitVouched marks as submitted those of a page's members that are committed and vouched for.
func (t *Treasury) submitVouched(p *flightPage, members uint64) {
	members &= p.members(Span{0, t.Committed().Templates}) & p.seenBy(t.charter.WeakQuorum())
	t.warmOwners(p, members, false)
	for ; members != 0; members &= members - 1 {
		i := bits.TrailingZeros64(members)
		t.tell(p.flights[i].Treasury, func(a *account) { // it is loaded first: see [accounts.parked]
			t.group().flights.change(p)
			p.submitted |= 1 << i
			a.submit(p.first+uint64(i), &p.flights[i])
		})
	}
}

func tallyKey(position uint64) paged.Key { return paged.Key{Space: spaceFeed, Page: position} }
func entryKey(position uint64) paged.Key { return paged.Key{Space: spaceFeed, Part: 1, Page: position} }

func (f *feed) save(dst []byte) []byte {
	for position := range f.changed.Numbers() {
		f.changed.Delete(position)
		tl := f.tallies.Peek(position)
		if tl == nil {
			f.store.Delete(tallyKey(position))
			continue
		}
		page := codec.AppendInt(codec.AppendBool(nil, tl.vouched), len(tl.claims))
		for _, c := range tl.claims {
			page = append(codec.AppendInt(page, c.author), c.digest[:]...)
		}
		f.store.Set(tallyKey(position), append(page, tl.stored[:]...))
	}
	var open []Span
	for position := range f.tallies.Numbers() {
		open = AddToSpans(open, position)
	}
	dst = append(append(dst, f.hash[:]...), f.confirmations[:]...)
	return appendSpans(codec.AppendBool(appendNumbers(dst, f.position), f.more), open)
}

func (f *feed) load(head *codec.Reader, members int) {
	head.Fill(f.hash[:])
	head.Fill(f.confirmations[:])
	f.position, f.more = head.Uvarint(), head.Bool()
	for _, open := range readSpans(head, ReportWindow) {
		for position := open.From; position < open.To; position++ {
			f.store.Read(tallyKey(position), func(r *codec.Reader) {
				*f.tallies.Get(position) = tally{vouched: r.Bool(), claims: readList(r, members, 1, func(r *codec.Reader) claim {
					c := claim{author: r.Int(members - 1)}
					r.Fill(c.digest[:])
					return c
				})}
				r.Fill(f.tallies.Get(position).stored[:])
			})
		}
	}
}

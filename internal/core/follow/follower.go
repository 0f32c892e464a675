package follow

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/invariant"
	"quorate/internal/base/room"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
)

const (
	maxFeedEvents    = 500_000 // kept and not yet applied; past that, entries are only skimmed
	maxUnknownSpends = 500_000 // at this many the stream is dropped
)

// feedState is how far the follower has got with the ledger. Each stream passes through the states in
// this order, and any can fall back to closed, except halted.
type feedState uint8

const (
	closed  feedState = iota // there is no stream
	opening                  // the caller was told to open one
	listing                  // it has delivered something
	vetting                  // it has listed the whole mempool
	vetted                   // and every spend that it showed by then is accounted for
	halted                   // the ledger contradicts the group's records
)

// Follower reads the ledger's feed for one state of a signer.
//
// Invariant: reports and then entries are consecutive, and end at point. No report is applied. The entries from
// there up to seen were only skimmed (refill.go).
type Follower struct {
	cfg Config

	terms             ledger.Terms
	state             feedState
	feeRate, feeFloor bitcoin.Amount
	dustRises         bool
	room              room.Level        // on the ledger node, when it was last heard
	dispute, prepared string            // likewise
	point             ledger.Point      // of the last entry kept
	seen              ledger.Point      // of the last that the stream has shown
	reports           []treasury.Report // entries whose spends are all known
	entries           []ledger.Entry    // the entries after those
	events            int               // in both

	owedMark uint64  // the last entry that had a spend, or was applied, when a stream first caught up
	caughtUp bool    // one has
	noticed  Noticed // attested before the start, perhaps in no block; or applied without its hash
	unstored bool    // noticed has yet to go to the disk
	pledge   Noticed // see [Follower.Attestable]
	opened   bool    // some stream was

	watched watched
	news
	vetter
}

var noHash [32]byte

// connected reports whether a stream is delivering.
func (f *Follower) connected() bool { return f.state >= listing && f.state != halted }

func (f *Follower) appliedPoint() ledger.Point {
	applied := ledger.Point{Position: f.cfg.Status().Position, Hash: f.cfg.Status().LedgerHash}
	if applied.Hash == noHash && applied.Position == f.noticed.Position {
		return f.noticed.Point
	}
	return applied
}

// Open returns the point after which a new stream starts. The ledger checks that its history has it.
func (f *Follower) Open() ledger.Point {
	f.close()
	invariant.Assert(f.state == closed, "a halted signer opens no stream")
	if f.superseded(f.noticed) {
		f.noticed = Noticed{}
	}
	if f.superseded(f.pledge) {
		f.pledge = Noticed{}
	}
	if f.opened = true; !f.cleared && f.pledge.Position > f.noticed.Position {
		f.noticed = f.pledge
	}
	f.dropApplied()
	if applied := f.appliedPoint(); applied.Position >= f.point.Position {
		f.point, f.awaited = applied, applied
		// An opening has no hash, and a converted state may have none. The signer reads that entry, and keeps its own note.
		unnamed := applied.Hash == noHash && applied.Position >= max(f.noticed.Position, 1)
		if unnamed {
			f.noticed = Noticed{Point: applied}
		}
		if unnamed && f.starved == 0 || f.starved > 0 && f.starved%2 == 0 { // for the latter, see recheck
			f.point = ledger.Point{Position: applied.Position - 1}
		}
	}
	if f.state == closed {
		f.state = opening
	}
	if f.seen = f.point; !f.caughtUp {
		f.owedMark = max(f.owedMark, f.cfg.Status().Position)
	}
	return f.point
}

// Lost notes that the stream has ended, and why. Signing stops until the next one is vetted.
func (f *Follower) Lost(cause error) {
	f.behind, f.unanswered = nil, nil
	switch {
	case errors.Is(cause, ledger.ErrForked):
		f.haltForked(cause)
	case errors.Is(cause, ledger.ErrBehind), errors.Is(cause, ledger.ErrUnfit):
		f.behind = cause
	case errors.Is(cause, ledger.ErrNoAnswer):
		f.unanswered = cause
	}
	f.close()
}

func (f *Follower) close() {
	if f.state != halted {
		f.state = closed
	}
	f.unknownSpends, f.passed, f.unread = nil, nil, nil
	if f.barrier != nil {
		f.barrier.vets = false
	}
	f.cfg.Signing.Reset()
}

// Observe takes an update of the stream, or reports false if the caller must end the stream.
func (f *Follower) Observe(now time.Time, u ledger.Update) bool {
	if f.state == closed || f.state == halted || !f.followsOn(u) {
		return false
	}
	if f.state == opening {
		// The mempool may be gone, so every template in flight is owed to the ledger until shown.
		f.state, f.terms, f.unknownSpends = listing, u.Terms, map[bitcoin.TxID]uint64{}
		f.cfg.Signing.Plan(now, f.inFlight(f.cfg.Flights.InFlight()))
		for _, report := range f.reports {
			f.settle(report.Confirmed)
		}
	}
	f.feeRate, f.feeFloor, f.dustRises = u.FeeRate, u.FeeFloor, u.DustRises
	if f.stuck() && len(u.Entries) == 0 {
		f.feeRate, f.feeFloor = 0, 0 // peers judge a feed by it
	}
	f.room, f.dispute, f.unread = u.Room, u.Dispute, cmp.Or(u.Blocks, f.unread)
	f.prepared = u.Prepared
	f.sightAll(u.Mempool)
	for _, e := range u.Entries {
		f.read(e)
	}
	if u.Current && f.reachesNoticed() && f.state == listing {
		f.state, f.caughtUp = vetting, true
	}
	// An evicted template is owed to the ledger again, and a new stream's listing finds all that are.
	return !slices.ContainsFunc(u.Evicted, f.isTemplate)
}

// followsOn reports whether an update's entries come next.
func (f *Follower) followsOn(u ledger.Update) bool {
	return len(u.Entries) == 0 || u.Entries[0].Position == f.seen.Position+1
}

func (f *Follower) isTemplate(id bitcoin.TxID) bool {
	_, known := f.cfg.Flights.TemplateByID(id)
	return known
}

// read takes the stream's next entry.
func (f *Follower) read(e ledger.Entry) {
	if f.seen, f.starved = e.Point(), 0; !f.keep(e) {
		f.skim(e)
	}
	if len(e.Spends) > 0 && !f.caughtUp {
		f.owedMark = max(f.owedMark, e.Position)
	}
	if e.Position == f.noticed.Position {
		f.passNoticed(e)
	}
}

// Unsure reports whether the signer has yet to vet the ledger, or may have attested a payment beyond its mark before its
// start. Entries of deposits alone don't matter, since no status rests on them.
func (f *Follower) Unsure(mark uint64) bool { return !f.cleared || mark < f.owedMark }

func (f *Follower) sightAll(spends []bitcoin.TxID) {
	f.submitted = slices.Grow(f.submitted, len(spends))
	for _, id := range spends {
		if !f.sight(id) && f.unknownSpends != nil { // an entry before may have halted the signer
			f.unknownSpends[id] = f.barriers
		}
	}
}

// sight notes a transaction in the mempool, and reports whether it is a template in flight.
func (f *Follower) sight(id bitcoin.TxID) bool {
	n, known := f.cfg.Flights.TemplateByID(id)
	if known {
		f.cfg.Signing.Seen(n)
		if f.submitted = append(f.submitted, n); f.cfg.Recognised != nil {
			f.cfg.Recognised(id)
		}
	}
	return known
}

func (f *Follower) settle(confirmed []treasury.Span) {
	for n := range numbers(confirmed...) {
		f.cfg.Signing.Seen(n)
	}
}

// Planned takes what an epoch did.
func (f *Follower) Planned(now time.Time, outcome treasury.Outcome) {
	if f.connected() {
		f.cfg.Signing.Plan(now, f.inFlight(numbers(outcome.Planned)))
		f.settle(outcome.Confirmed)
		f.replanned = f.replanned || outcome.Planned.To > outcome.Planned.From
	}
	f.dropApplied()
}

// dropApplied forgets the reports and entries that the order has applied.
func (f *Follower) dropApplied() {
	applied := f.appliedPoint()
	if f.awaited.Position <= f.compared {
		f.awaited = applied
	}
	for len(f.reports) > 0 && f.reports[0].Position <= applied.Position {
		f.compare(ledger.Entry{Position: f.reports[0].Position, Hash: f.reports[0].Hash}, applied)
		f.events -= reportEvents(f.reports[0])
		f.reports[0], f.reports = treasury.Report{}, f.reports[1:]
	}
	for len(f.entries) > 0 && f.entries[0].Position <= applied.Position {
		f.compare(f.entries[0], applied)
		f.events -= f.entries[0].Events()
		f.dropEntry()
	}
}

// dropEntry ends the first entry's wait. Only then does an unknown spend that it confirms stop being one,
// or that could slip past a barrier which is under way.
func (f *Follower) dropEntry() {
	for _, id := range f.entries[0].Spends {
		delete(f.unknownSpends, id)
	}
	f.entries[0], f.entries = ledger.Entry{}, f.entries[1:]
}

// match works off the entries up to the first with an unknown spend, and those in the mempool that are known by now.
func (f *Follower) match(now time.Time) {
	f.dropApplied()
	for len(f.entries) > 0 && f.state != halted && f.cfg.Turn.Err() == nil && f.translate(now, &f.entries[0]) {
		f.dropEntry()
	}
	if f.replanned {
		for id := range f.unknownSpends { // in any order: TakeNews sorts
			if f.sight(id) {
				delete(f.unknownSpends, id)
			}
		}
		f.replanned = false
	}
}

// translate turns an entry into a report. It reports false if one of its spends or addresses is unknown.
func (f *Follower) translate(now time.Time, e *ledger.Entry) bool {
	if slices.ContainsFunc(e.Deposits, f.unwatched) {
		return false
	}
	templates := make([]uint64, len(e.Spends))
	for i, id := range e.Spends {
		n, known := f.cfg.Flights.TemplateByID(id)
		if !known {
			return false
		}
		templates[i] = n
	}
	slices.Sort(templates)
	report := treasury.Report{Position: e.Position, Hash: e.Hash}
	report.SetDeposits(e.Deposits)
	report.Facts = f.cfg.Attest(now, e.Position, templates)
	for _, n := range templates {
		report.Confirmed = treasury.AddToSpans(report.Confirmed, n)
	}
	f.settle(report.Confirmed)
	f.reports = append(f.reports, report)
	return true
}

func reportEvents(report treasury.Report) int {
	events := report.Deposits.Len()
	for _, span := range report.Confirmed {
		events += int(span.To - span.From)
	}
	return events
}

// numbers yields the template numbers in spans.
func numbers(spans ...treasury.Span) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, s := range spans {
			for n := s.From; n < s.To; n++ {
				if !yield(n) {
					return
				}
			}
		}
	}
}

// inFlight yields those of the numbered templates that are in flight.
func (f *Follower) inFlight(numbers iter.Seq[uint64]) iter.Seq2[uint64, *bitcoin.Template] {
	return func(yield func(uint64, *bitcoin.Template) bool) {
		for n := range numbers {
			if template, ok := f.cfg.Flights.Template(n); ok && !yield(n, template) {
				return
			}
		}
	}
}

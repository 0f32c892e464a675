package replica

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/ledger"
	"quorate/internal/request"
	"quorate/internal/treasury"
)

const (
	maxFeedEntries = treasury.ReportWindow // read and not yet applied; at this many the stream is dropped
	maxFeedEvents  = 500_000
	maxStrangers   = 500_000
	blockEvents    = treasury.MaxReportEvents - ledger.MaxEntryEvents // a block takes no further report from here on
	// suspectAfter is how long a spend may stay unknown before the signer asks whether it lags.
	suspectAfter = time.Second
	// ledgerGrace is how long a signer that has just started waits for the ledger before it serves
	// clients without it.
	ledgerGrace = time.Second
)

// follower reads the ledger's feed, and turns it into reports for the signer's blocks.
//
// The feed names transactions, and reports name templates. A transaction that matches no template
// usually means that this signer lags. But whatever is on the ledger was signed, so it was ordered
// before; if it is still unknown after a read barrier, the group has lost its memory or its keys,
// and paying anything more could pay twice.
type follower struct {
	streaming bool // the caller was told to open a stream
	connected bool // that has delivered something
	current   bool // and has listed the whole mempool
	vetted    bool // and every spend that it showed by then is accounted for
	wasVetted bool // some stream was
	halted    string
	feeRate   bitcoin.Amount

	position  uint64            // of the last entry read
	reports   []treasury.Report // entries whose spends are all known; consecutive, not yet applied
	entries   []ledger.Entry    // the entries after those
	events    int               // in both
	reported  uint64            // reports up to here are in the signer's blocks
	announced uint64            // and up to here confirmed early
	submitted []uint64          // templates seen in the mempool, to be reported

	strangers  map[bitcoin.TxID]uint64 // unknown transactions seen in the mempool, and the barriers begun before
	replanned  bool                    // templates were planned since strangers were last looked up
	barriers   uint64                  // begun so far
	inBarrier  bool
	vetting    bool      // the barrier began after this very stream had listed the whole mempool
	suspicious time.Time // since when some spend has been unknown without a break
}

// FollowFrom reports whether the caller should connect to the ledger's feed, and after which position.
func (r *Replica) FollowFrom() (after uint64, ok bool) {
	if r.state == nil || !r.wantsFeed() {
		return 0, false
	}
	r.LedgerLost()
	r.streaming, r.position = true, max(r.position, r.treasury.Position())
	return r.position, true
}

func (r *Replica) wantsFeed() bool {
	return r.recovered && !r.behind && r.halted == "" &&
		len(r.reports)+len(r.entries) < maxFeedEntries && r.events < maxFeedEvents && len(r.strangers) < maxStrangers
}

// LedgerLost notes that the stream has ended. Signing stops until the next one is vetted.
func (r *Replica) LedgerLost() {
	if r.state != nil {
		r.streaming, r.connected, r.current, r.vetted, r.strangers = false, false, false, false, nil
		r.vetting = false
		r.cosigner.Reset()
	}
}

// Observe takes an update of the stream. If it reports false, the caller must end the stream.
func (r *Replica) Observe(now time.Time, u ledger.Update) bool {
	if r.state == nil || !r.streaming || !r.wantsFeed() || len(u.Entries) > 0 && u.Entries[0].Position != r.position+1 {
		r.LedgerLost()
		return false
	}
	if !r.connected {
		// The mempool may be gone, so every template in flight is owed to the ledger until shown.
		r.connected, r.strangers = true, map[bitcoin.TxID]uint64{}
		r.cosigner.Plan(now, r.templates(r.treasury.InFlight()))
		for _, report := range r.reports {
			r.settle(report.Confirmed)
		}
	}
	r.current, r.feeRate = r.current || u.Current, u.FeeRate
	for _, id := range u.Mempool {
		if !r.sight(id) {
			r.strangers[id] = r.barriers
		}
	}
	for _, e := range u.Entries {
		r.entries, r.position = append(r.entries, e), e.Position
		r.events += len(e.Spends) + len(e.Deposits)
	}
	return true
}

// sight notes a transaction in the mempool, and reports whether it is a template in flight.
func (r *Replica) sight(id bitcoin.TxID) bool {
	n, known := r.treasury.TemplateByID(id)
	if known {
		r.cosigner.Seen(n)
		r.submitted = append(r.submitted, n)
	}
	return known
}

func (r *Replica) settle(confirmed []treasury.Span) {
	for n := range Numbers(confirmed...) {
		r.cosigner.Seen(n)
	}
}

// follow matches what the feed has shown with what the order has planned.
func (r *Replica) follow(now time.Time) {
	applied := r.treasury.Position()
	for len(r.reports) > 0 && r.reports[0].Position <= applied {
		r.events -= reportEvents(r.reports[0])
		r.reports[0], r.reports = treasury.Report{}, r.reports[1:]
	}
	r.translateEntries()
	if r.replanned {
		for id := range r.strangers { // in any order: takeNews sorts
			if r.sight(id) {
				delete(r.strangers, id)
			}
		}
		r.replanned = false
	}
	r.vet(now)
}

// translateEntries works off the entries, up to the first with an unknown spend. Only then does a
// stranger that was confirmed stop being one, or it could slip past a barrier that is under way.
func (r *Replica) translateEntries() {
	for len(r.entries) > 0 && r.translate(r.entries[0], r.treasury.Position()) {
		for _, id := range r.entries[0].Spends {
			delete(r.strangers, id)
		}
		r.entries[0], r.entries = ledger.Entry{}, r.entries[1:]
	}
}

// translate turns an entry into a report, or drops it if the order has applied it already. It
// reports false if one of its spends is unknown.
func (r *Replica) translate(e ledger.Entry, applied uint64) bool {
	if e.Position <= applied {
		r.events -= len(e.Spends) + len(e.Deposits)
		return true
	}
	numbers := make([]uint64, len(e.Spends))
	for i, id := range e.Spends {
		var known bool
		if numbers[i], known = r.treasury.TemplateByID(id); !known {
			return false
		}
	}
	report := treasury.Report{Position: e.Position, Deposits: e.Deposits}
	slices.Sort(numbers)
	for _, n := range numbers {
		report.Confirmed = treasury.AddToSpans(report.Confirmed, n)
	}
	r.settle(report.Confirmed)
	r.reports = append(r.reports, report)
	return true
}

func reportEvents(report treasury.Report) int {
	events := len(report.Deposits)
	for _, span := range report.Confirmed {
		events += int(span.To - span.From)
	}
	return events
}

// vet allows signing once no spend is unknown, and looks into those that stay so.
func (r *Replica) vet(now time.Time) {
	if len(r.entries)+len(r.strangers) == 0 {
		r.suspicious = time.Time{}
		r.vetted, r.wasVetted = r.current, r.wasVetted || r.current
		return
	}
	if r.suspicious.IsZero() {
		r.suspicious = now
	}
	if r.inBarrier || r.halted != "" || !r.recovered || r.vetted && !r.reached(now, r.suspicious.Add(suspectAfter)) {
		return
	}
	s, position := r.state, r.position
	r.barriers++
	r.inBarrier, r.vetting = true, r.current
	r.begin(now, &call{
		view: func(*treasury.Treasury) error {
			r.suspicious = time.Time{}
			if r.judge(position) && r.vetting {
				r.vetted, r.wasVetted = true, true
			}
			return nil
		},
		done: func(error) { s.inBarrier = false },
	})
}

// judge runs after a barrier that began when the feed was read up to position. It halts the signer
// if a spend from before is still unknown, and reports whether all are accounted for.
func (r *Replica) judge(position uint64) bool {
	r.translateEntries()
	var unknown []bitcoin.TxID
	applied := r.treasury.Position()
	for _, e := range r.entries {
		if e.Position <= position {
			unknown = append(unknown, e.Spends...)
		}
	}
	// A stranger may have been confirmed, and forgotten, in an entry that has yet to come in here.
	caughtUp := r.position >= applied
	for id, barriers := range r.strangers {
		if barriers < r.barriers && caughtUp {
			unknown = append(unknown, id)
		}
	}
	unknown = slices.DeleteFunc(unknown, func(id bitcoin.TxID) bool {
		_, known := r.treasury.TemplateByID(id)
		return known
	})
	if len(unknown) == 0 {
		return caughtUp
	}
	first := slices.MinFunc(unknown, func(a, b bitcoin.TxID) int { return bytes.Compare(a[:], b[:]) })
	r.halted = fmt.Sprintf("the ledger holds transaction %s, which spends this treasury's coins, but the group has no "+
		"record of it: either the whole group was restored from a backup, or its keys were used elsewhere", first)
	r.cfg.Log.Error("halted", "reason", r.halted)
	r.failCalls(unknownOutcome(request.CodeHalted, r.halted))
	return false
}

// mayServe keeps a group that was restored from a backup from answering before it has found out.
func (r *Replica) mayServe(now time.Time) bool {
	return r.wasVetted || !r.connected && now.Sub(r.recoveredAt) >= ledgerGrace
}

// reportsAfter returns the reports whose position is above the given one.
func (r *Replica) reportsAfter(position uint64) []treasury.Report {
	if len(r.reports) == 0 || position < r.reports[0].Position {
		return r.reports
	}
	return r.reports[min(position+1-r.reports[0].Position, uint64(len(r.reports))):]
}

func (r *Replica) hasNews() bool { return len(r.submitted) > 0 || len(r.reportsAfter(r.reported)) > 0 }

// takeNews puts what the ledger has shown into the signer's next block.
func (r *Replica) takeNews(p *proposal, payload *treasury.Payload) {
	slices.Sort(r.submitted)
	for ; len(r.submitted) > 0 && len(p.submitted) < treasury.MaxSpans; r.submitted = r.submitted[1:] {
		p.submitted = treasury.AddToSpans(p.submitted, r.submitted[0])
	}
	payload.Submitted = p.submitted

	events, last := 0, r.treasury.Position()+treasury.ReportWindow
	for _, report := range r.reportsAfter(r.reported) {
		if events >= blockEvents || len(payload.Reports) == treasury.MaxReports || report.Position > last {
			break
		}
		payload.Reports, events = append(payload.Reports, report), events+reportEvents(report)
		p.reported, r.reported = true, report.Position
	}
	r.marks[r.self] = max(r.marks[r.self], r.reported)
}

// repeatNews has the news of a lost block reported again.
func (r *Replica) repeatNews(p *proposal) {
	if p.reported {
		r.reported = 0
	}
	for n := range r.templates(Numbers(p.submitted...)) {
		r.submitted = append(r.submitted, n)
	}
}

package follow

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
)

const (
	// A block takes no further report once it has this many events, or this many bytes of reports.
	BlockEvents, blockReportBytes = treasury.MaxReportEvents - ledger.MaxEntryEvents, 176 << 10
	maxSubmittedSpans             = treasury.MaxSpans - treasury.MaxBatches // the rest are for second looks
	headRetry                     = 100 * time.Millisecond
	// mostLostRates is how many blocks in a row a signer may lose before it asks for no more rounds to tell a fee
	// rate. An old disk or a cut link loses a few. A second copy of a signer can lose all of them, to the first's twins.
	mostLostRates = 16
)

// news is what the follower has yet to put in the signer's blocks.
type news struct {
	reported  uint64   // reports up to here are in blocks
	submitted []uint64 // templates seen in the mempool
	briefs    briefs

	orderedRate bitcoin.Amount // in the last of its blocks that was ordered, or else given up: every block repeats the rate anyway
	lostRates   int            // blocks with another that were lost since

	unread     *ledger.Blocks   // see blocks.go
	blocks     *treasury.Blocks // the latest
	blocksSent bool

	view     treasury.View // the latest; every block repeats it
	viewSent bool
	asking   bool // the caller is asking the ledger for its head
	askedAt  time.Time
}

// Carried is the news in one block.
type Carried struct {
	submitted []treasury.Span
	reports   bool
	blocks    bool
	View      bool           // it is the first with an answer to [Follower.AsksHead]
	rate      bitcoin.Amount // 0 unless it was new
}

// Any reports whether there is news.
func (c Carried) Any() bool {
	return len(c.submitted) > 0 || c.reports || c.blocks || c.View || c.rate != 0
}

// unreported returns the reports that are in no block yet.
func (f *Follower) unreported() []treasury.Report {
	if len(f.reports) == 0 || f.reported < f.reports[0].Position {
		return f.reports
	}
	return f.reports[min(f.reported+1-f.reports[0].Position, uint64(len(f.reports))):]
}

// HasNews reports whether [Follower.TakeNews] has anything to tell.
func (f *Follower) HasNews() bool {
	return f.blocks != nil && !f.blocksSent || f.awaitsWhole() ||
		len(f.submitted) > 0 || len(f.unreported()) > 0 || f.view.Epoch > 0 && !f.viewSent || f.quote() != 0 && f.quote() != f.orderedRate
}

// quote returns what the signer's blocks say of fees.
func (f *Follower) quote() bitcoin.Amount {
	if !f.connected() {
		return 0
	}
	plan := f.cfg.Status().Version
	quote := treasury.Quote(plan, f.feeRate, f.feeFloor)
	if f.dustRises {
		return treasury.QuoteDust(plan, quote)
	}
	return quote
}

// TakeNews puts what the ledger has shown into the signer's next block.
func (f *Follower) TakeNews(payload *treasury.Payload) (c Carried) {
	slices.Sort(f.submitted)
	for ; len(f.submitted) > 0 && len(c.submitted) < maxSubmittedSpans; f.submitted = f.submitted[1:] {
		c.submitted = treasury.AddToSpans(c.submitted, f.submitted[0])
	}
	payload.Submitted, payload.FeeRate, payload.View = c.submitted, f.quote(), f.view
	if payload.FeeRate != f.orderedRate {
		c.rate = payload.FeeRate
	}
	c.View, f.viewSent = f.view.Epoch > 0 && !f.viewSent, true
	if c.blocks = f.blocks != nil && !f.blocksSent; c.blocks {
		payload.Blocks, f.blocksSent = f.blocks, true
	}

	f.checkBriefs()
	events, size, last := 0, 0, f.cfg.Status().Position+treasury.ReportWindow
	for _, report := range f.unreported() {
		if events >= BlockEvents || size >= blockReportBytes || len(payload.Reports) == treasury.MaxReports || report.Position > last {
			break
		}
		told := f.abridge(report, len(payload.Reports))
		payload.Reports, events, size = append(payload.Reports, told), events+reportEvents(report), size+told.Size()
		c.reports, f.reported = true, report.Position
	}
	return c
}

// NewsOrdered takes the news of one of the signer's blocks that an epoch has ordered.
func (f *Follower) NewsOrdered(c Carried) {
	f.orderedRate, f.lostRates = cmp.Or(c.rate, f.orderedRate), 0
}

// RepeatNews has the news of a lost block reported again, as far as the order still lacks it.
func (f *Follower) RepeatNews(c Carried) {
	if c.blocks && f.blocks != nil && f.blocks.Tip >= f.cfg.Status().Unsearched { // or a signer whose blocks are all lost would start rounds for ever
		f.blocksSent = false
	}
	if c.rate != 0 {
		if f.lostRates++; f.lostRates == mostLostRates {
			f.orderedRate, f.lostRates = c.rate, 0
		}
	}
	if c.reports || c.View {
		f.reported, f.viewSent = 0, f.viewSent && !f.cfg.Status().AwaitsViews
	}
	for n := range f.inFlight(numbers(c.submitted...)) {
		f.submitted = append(f.submitted, n)
	}
}

// AsksHead reports whether the caller must now ask the ledger where its feed ends, since a refusal waits for that.
func (f *Follower) AsksHead(now time.Time) bool {
	if f.cfg.Status().WantsView <= f.view.Epoch || f.state != vetted || f.asking || !f.cfg.Turn.Reached(now, f.askedAt.Add(headRetry)) {
		return false
	}
	f.asking, f.askedAt = true, now
	return true
}

// TakeHead takes the answer.
func (f *Follower) TakeHead(view treasury.View, err error) {
	f.asking = false
	if err == nil && view.Epoch > f.view.Epoch {
		f.view, f.viewSent, f.askedAt = view, false, time.Time{}
	}
}

package replica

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
	blockEvents, blockReportBytes = treasury.MaxReportEvents - ledger.MaxEntryEvents, 176 << 10
	maxSubmittedSpans             = treasury.MaxSpans - treasury.MaxBatches // the rest are for second looks
	headRetry                     = 100 * time.Millisecond
)

// news is what the follower has yet to put in the signer's blocks.
type news struct {
	reported  uint64   // reports up to here are in blocks
	submitted []uint64 // templates seen in the mempool

	orderedRate bitcoin.Amount // in the last of its blocks that was ordered

	view     treasury.View // the latest; every block repeats it
	viewSent bool
	asking   bool // the caller is asking the ledger for its head
	askedAt  time.Time
}

// carried is the news in one block.
type carried struct {
	submitted     []treasury.Span
	reports, view bool
	rate          bitcoin.Amount // 0 unless it was new
}

func (c carried) any() bool { return len(c.submitted) > 0 || c.reports || c.view || c.rate > 0 }

// unreported returns the reports that are in no block yet.
func (f *follower) unreported() []treasury.Report {
	if len(f.reports) == 0 || f.reported < f.reports[0].Position {
		return f.reports
	}
	return f.reports[min(f.reported+1-f.reports[0].Position, uint64(len(f.reports))):]
}

func (f *follower) hasNews() bool {
	return len(f.submitted) > 0 || len(f.unreported()) > 0 || f.view.Epoch > 0 && !f.viewSent || f.connected() && f.feeRate > 0 && f.feeRate != f.orderedRate
}

// takeNews puts what the ledger has shown into the signer's next block.
func (f *follower) takeNews(payload *treasury.Payload) (c carried) {
	slices.Sort(f.submitted)
	for ; len(f.submitted) > 0 && len(c.submitted) < maxSubmittedSpans; f.submitted = f.submitted[1:] {
		c.submitted = treasury.AddToSpans(c.submitted, f.submitted[0])
	}
	payload.Submitted, payload.FeeRate, payload.View = c.submitted, 0, f.view
	if f.connected() {
		payload.FeeRate = f.feeRate
	}
	if payload.FeeRate != f.orderedRate {
		c.rate = payload.FeeRate
	}
	c.view, f.viewSent = f.view.Epoch > 0 && !f.viewSent, true

	events, size, last := 0, 0, f.treasury.Position()+treasury.ReportWindow
	for _, report := range f.unreported() {
		if events >= blockEvents || size >= blockReportBytes || len(payload.Reports) == treasury.MaxReports || report.Position > last {
			break
		}
		payload.Reports, events, size = append(payload.Reports, report), events+reportEvents(report), size+report.Size()
		c.reports, f.reported = true, report.Position
	}
	return c
}

// newsOrdered takes the news of one of the signer's blocks that an epoch has ordered.
func (f *follower) newsOrdered(c carried) { f.orderedRate = cmp.Or(c.rate, f.orderedRate) }

// repeatNews has the news of a lost block reported again, as far as the order still lacks it.
func (f *follower) repeatNews(c carried) {
	if c.reports || c.view {
		f.reported, f.viewSent = 0, f.viewSent && !f.treasury.AwaitsViews()
	}
	for n := range inFlight(f.treasury, numbers(c.submitted...)) {
		f.submitted = append(f.submitted, n)
	}
}

// askHead has the ledger asked where its feed ends, if a refusal waits for that.
func (f *follower) askHead(now time.Time, epoch uint64) {
	if f.treasury.WantsView() > f.view.Epoch && f.state == vetted && !f.asking && f.Reached(now, f.askedAt.Add(headRetry)) {
		f.out.AskHead, f.asking, f.askedAt = epoch, true, now
	}
}

func (f *follower) takeHead(view treasury.View, err error) {
	f.asking = false
	if err == nil && view.Epoch > f.view.Epoch {
		f.view, f.viewSent, f.askedAt = view, false, time.Time{}
	}
}

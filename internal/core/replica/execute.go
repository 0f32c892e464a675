package replica

import (
	"iter"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

// recentRounds is how late a block may be ordered, for its author to be relied on for signatures.
const recentRounds = 3

// storeAccepted appends the newly accepted blocks to the log. The signer's next block syncs them.
func (r *running) storeAccepted() {
	for _, b := range r.order.Accepted() {
		if b.Author == r.self {
			r.disk.Blocks.Note(b.Round)
		}
		b, ok := r.stowed.whole(b)
		if ok && r.storage.addBlock(b) {
			r.note(b)
		}
	}
	if r.order.Excused() { // a peer may need the history, to accept whatever builds on that block
		r.storeCertificate()
	}
}

// note takes from an accepted block what counts before it is ordered.
func (r *running) note(b *order.Block) {
	r.answerer.noteBlock(b)
	r.traffic.note(b)
	r.treasury.Expect(content(b).Payload)
	r.monitor.attendance.noteBlock(b)
	present := r.recovery.hearBlock(b)
	if s := statementOf(r.parser.Group, b); s != nil {
		r.outcomes.Weigh(s, present)
		r.confirmations.chain.Hear(s)
	}
}

// execute plans every epoch that can be decided, and stores the checkpoints that are certified.
func (r *running) execute(now time.Time) {
	for r.err == nil {
		e, ok := r.order.Decide(now)
		r.storeAccepted()
		if !ok {
			break
		}
		chained := r.chained()
		if chained {
			e = e.Bound(r.cfg.Limits.EpochBytes)
		}
		if !r.stowed.fillIn(e) {
			break
		}
		step := r.apply(now, e)
		if r.err != nil {
			break
		}
		if chained {
			r.storage.addRecord(&catchup.Record{Epoch: e, Step: step})
		}
		r.storage.commit(now, r.outcomes, r.answerer.marks[r.self])
	}
	if r.err != nil {
		return
	}
	r.storage.commit(now, r.outcomes, r.answerer.marks[r.self])
	if r.outcomes.Contradicted() || r.recovery.abandoned(r.order) {
		r.ok(ErrDiverged)
	}
}

// adopt plans an epoch that was not decided in this run: a certified one, or one from the disk.
func (r *running) adopt(now time.Time, record *catchup.Record) {
	for _, b := range record.Blocks {
		if !b.LeftOut() && !r.ok(corrupt("a block in history", r.parser.decodeContent(b))) {
			return
		}
	}
	for b := range record.Kept() {
		r.treasury.Expect(content(b).Payload)
	}
	r.order.Adopt(record.Epoch)
	if r.apply(now, record.Epoch) != record.Step {
		r.ok(ErrDiverged)
	}
}

// apply plans one epoch, and tells the other parts what it did.
func (r *running) apply(now time.Time, e order.Epoch) catchup.Step {
	inputs, own := r.inputs(e)
	outcome, step := r.plan(now, e, inputs)
	if r.err != nil {
		return step
	}
	r.confirmations.applied(now, outcome.Entries, !r.readiness.behind() || r.recovery.stage == sound)
	if r.err != nil {
		return step
	}
	r.follower.planned(now, outcome)
	for _, p := range own {
		r.meter.Waits.Order = smooth(r.meter.Waits.Order, now.Sub(p.at))
		r.follower.newsOrdered(p.news)
		r.answerer.ordered(now, p, e.Round, outcome.Answers[:len(p.batches)])
		outcome.Answers = outcome.Answers[len(p.batches):]
	}
	for _, p := range r.intake.takeLost(r.executor) {
		r.counts.Reproposed++
		r.follower.repeatNews(p.news)
	}
	r.meter.measure(now, outcome.Planned)
	return step
}

// inputs returns an epoch's payloads, and the signer's own proposals among them. It also tells the
// roster and the meter what the epoch holds.
func (r *running) inputs(e order.Epoch) (inputs []treasury.Input, own []*proposal) {
	var present order.Set
	inputs = make([]treasury.Input, 0, len(e.Blocks))
	for b := range e.Kept() {
		p := r.intake.claim(b.Ref)
		inputs = append(inputs, inputOf(b, p != nil))
		if p != nil {
			own = append(own, p)
		}
		if b.Author == r.self {
			r.monitor.lag.ordered = max(r.monitor.lag.ordered, b.Round)
		}
		if b.Round+recentRounds >= e.Round {
			present = present.With(b.Author)
			r.roster.Report(b.Author, content(b).LoadReport)
		}
	}
	r.meter.requests += requestsIn(e)
	r.roster.Epoch(present, e.Slots)
	return inputs, own
}

func inputOf(b *order.Block, answer bool) treasury.Input {
	return treasury.Input{Author: b.Author, Payload: content(b).Payload, Answer: answer}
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
func inFlight(t *treasury.Treasury, numbers iter.Seq[uint64]) iter.Seq2[uint64, *bitcoin.Template] {
	return func(yield func(uint64, *bitcoin.Template) bool) {
		for n := range numbers {
			if template, ok := t.Template(n); ok && !yield(n, template) {
				return
			}
		}
	}
}

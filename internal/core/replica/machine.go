package replica

import (
	"cmp"
	"math"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/access"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// This file makes a running signer the state machine of its [group.Member].

// recentRounds is how late a block may be ordered, for its author to be relied on for signatures.
const recentRounds = 3

// application is the replica, as its member sees it.
type application struct{ *Replica }

func (a application) Open(now time.Time, s *group.State, pages *checkpoint.Store) (group.Machine, error) {
	invariant.Assert(a.running == nil, "one state at a time is open")
	t, err := treasury.Open(pages, a.cfg.Charter)
	if err != nil {
		return nil, err
	}
	if a.cfg.Filters != nil {
		t.KeepFilters(a.cfg.Filters)
	}
	keys, err := access.Load(t)
	if err != nil {
		return nil, err
	}
	s.SetPace(minPace)
	a.running = a.assemble(now, s, t, keys)
	return a.running, nil
}

func (a application) Distrust(segment string) error {
	if a.cfg.Filters != nil && (segment == group.AllSegments || treasury.IndexesIDs(segment)) {
		return a.cfg.Filters.Drop()
	}
	return nil
}

// dropState lets go of all that rests on the state. The next one has to hear of the whole mempool.
func (r *Replica) dropState() {
	r.running.calls.fail(errRecovering)
	r.running, r.out = nil, Effects{EndStream: true}
}

func (r *running) Close() {
	r.keepPledge(math.MaxUint64) // the next state may be at any epoch
	r.drop()
}

func (r *running) Mark() uint64 { return r.marks.own() }

func (r *running) Flush(b *store.Batch) error {
	checkpoint.Settled(r.treasury.Settled()).Declare(b)
	return r.treasury.Flush(b)
}

func (r *running) Presave() error { return r.treasury.Presave() }

// stretch makes checkpoints rarer among many treasuries. Each stores every treasury that was used since the last, however
// little, so at full load one costs about the same whenever it comes.
func (r *running) stretch() int { return min(int(r.treasury.Treasuries())/512, 3) }

func (r *running) Figures() any {
	return &figures{Overview: r.treasury.Overview(), first: r.treasury.Summary(), extent: r.treasury.Extent(), requests: r.treasury.Requests()}
}

func (r *running) KeptBy(later store.KV) (bool, error) {
	extent, err := treasury.ReadExtent(later)
	outcomes := r.state.Outcomes()
	own := figuresOf(cmp.Or(outcomes.At(r.agreement.agreed()), outcomes.Links()[0]))
	return err == nil && extent.Covers(own.extent), err
}

func (r *running) Accept(b *order.Block, s *receipt.Statement) {
	r.marks.noteBlock(b)
	r.notePledge(b)
	r.traffic.note(b)
	r.transit.note(b, r.keys, r.treasury.Recorded)
	r.treasury.Expect(content(b).Payload)
	r.monitor.attendance.noteBlock(b)
	if s != nil {
		r.confirmations.chain.Hear(s)
	}
}

// Apply plans one epoch, and tells the other parts what it did.
func (r *running) Apply(now time.Time, e order.Epoch, replayed bool) (group.Result, error) {
	if replayed {
		for b := range e.Kept() {
			r.treasury.Expect(content(b).Payload)
		}
	}
	inputs, own := r.inputs(e)
	recorded, marksRules := r.treasury.Requests(), r.treasury.Version() >= milestonePlan
	outcome, err := r.treasury.Apply(e.Round, inputs)
	if err == nil {
		err = r.keys.Follow(r.treasury, &outcome)
	}
	if err != nil {
		return group.Result{}, err
	}
	r.logAmendments(outcome.Amendments)
	facts, err := outcomesAfter(r.treasury, recorded, inputs)
	if err != nil {
		return group.Result{}, err
	}
	if facts == nil && marksRules && len(outcome.Amended)+len(outcome.Amendments) > 0 {
		facts = receipt.NewTree([]receipt.Hash{receipt.RulesLeaf})
	}
	r.confirmations.applied(now, outcome.Entries, !r.standing.Behind() || r.standing.Stage() == group.Sound)
	if r.Err() != nil {
		return group.Result{}, r.Err()
	}
	r.passMilestones(e, facts.Root())
	r.balances.note(now)
	r.transit.ordered(e.Round)
	r.keepPledge(e.Round)
	r.follower.Planned(now, outcome)
	for i := 0; i < len(outcome.Entries) && r.cfg.Charter.OnBitcoin(); i++ {
		r.out.Applied = append(r.out.Applied, outcome.Entries[i].Summary)
	}
	r.settleProposals(now, e.Round, own, outcome.Answers)
	r.state.SetPace(r.meter.measure(now, outcome.Planned))
	return group.Result{Vote: r.treasury.Vote().Hash, Facts: facts, Stretch: r.stretch()}, nil
}

// settleProposals moves on what rode on the signer's own blocks, which an epoch has ordered or passed by.
func (r *running) settleProposals(now time.Time, epoch uint64, ordered []*proposal, answers [][]request.Answer) {
	for _, p := range ordered {
		r.meter.Waits.Order = smooth(r.meter.Waits.Order, now.Sub(p.at))
		r.follower.NewsOrdered(p.news)
		r.answerer.ordered(now, p, epoch, answers[:len(p.batches)])
		answers = answers[len(p.batches):]
	}
	for _, p := range r.intake.takeLost(r.order, r.treasury) {
		*r.reproposed++
		r.follower.RepeatNews(p.news)
	}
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
	return treasury.Input{Author: b.Author, Round: b.Round, Payload: content(b).Payload, Answer: answer}
}

// outcomesAfter returns the tree over the requests with numbers above the given one, and over the
// batches of the epoch that recorded them.
func outcomesAfter(t *treasury.Treasury, number uint64, inputs []treasury.Input) (receipt.Tree, error) {
	const usualBatches = 16
	recorded := t.Requests() - number
	leaves := make([]receipt.Hash, recorded, recorded+min(recorded, usualBatches))
	err := t.OutcomeLeaves(leaves, number)
	if len(leaves) > 0 {
		for _, in := range inputs {
			for _, b := range in.Payload.Batches {
				leaves = append(leaves, receipt.BatchLeaf(b.Signature))
			}
		}
	}
	return receipt.NewTree(leaves), err
}

package replica

import (
	"slices"
	"time"

	"quorate/internal/core/follow"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
)

const (

	// A poll may take this many rounds, within these bounds, before its reads go through the order.
	pollRounds               = 8
	minPollTime, maxPollTime = 250 * time.Millisecond, time.Second
)

// Poll asks a peer for its [Index]. The number is new in each poll.
type Poll uint64

// Index answers a [Poll]. It bounds what any signer can have told a client with the sender's help.
type Index struct {
	Poll   Poll
	Epoch  uint64 // see [order.Orderer.Decidable]
	Mark   uint64 // as in [Content]
	Unsure bool   // likewise
}

// readIndex lets a lookup, or a read of the rules, do without a block of its own. The signer polls its peers, and
// answers once it has got as far as the indexes of a quorum. In an idle group it already has.
//
// It gives the same three guarantees as the [answerer]. Whatever was told before the poll rests on a
// quorum, which shares an honest signer with the quorum that answers:
//
//   - An executed epoch is at most that signer's Index.Epoch. Only a sound signer answers, and that has
//     decided every round in which it may have forgotten a block.
//   - An early confirmation is at most its Index.Mark. From there on a poll is a gate like any other, except
//     that a lookup also shows attested entries, and so needn't wait for the order to apply them.
//   - A diverged signer's commit is bounded at that gate, once those epochs are executed.
//
// A liar that claims too little is outweighed by the honest one. One that claims too much fails to count.
// A poll that doesn't end soon hands its reads to the order, so it needs no retries, and runs few rounds.
type readIndex struct {
	*env
	order         group.Rounds
	plan          *plan.Runner
	marks         *marks
	answerer      *answerer
	intake        *intake
	follower      *follow.Follower
	confirmations *confirmations
	last          *Poll // outlives the state, so that no late answer counts for another poll

	queued []*call // came after the last poll began
	polls  []*poll // oldest first; only the last can lack a quorum of answers
}

type poll struct {
	gate
	number   Poll
	deadline time.Time
	epochs   []uint64 // by signer, for those in fresh
	executed bool     // as far as a quorum's epochs; gate.epoch is set
}

// own returns the signer's answer to a poll. The signer must be sound.
func (x *readIndex) own(number Poll) Index {
	mark := x.marks.own()
	return Index{Poll: number, Epoch: x.order.Decidable(), Mark: mark, Unsure: x.follower.Unsure(mark)}
}

// take takes charge of a lookup at a sound signer, unless requests are held. Those may be
// waiting for the time to pass, which only an epoch shows the plan, so then lookups go through the order.
func (x *readIndex) take(c *call) bool {
	if c.lookup && x.plan.Status().Overview.Held > 0 {
		return false
	}
	x.queued = append(x.queued, c)
	return true
}

// hear keeps each signer's first answer.
func (x *readIndex) hear(from int, index Index) {
	i := slices.IndexFunc(x.polls, func(p *poll) bool { return p.number == index.Poll })
	if i < 0 || x.polls[i].fresh.Has(from) {
		return
	}
	p := x.polls[i]
	p.fresh, p.epochs[from], p.marks[from] = p.fresh.With(from), index.Epoch, index.Mark
	if !index.Unsure {
		p.sure = p.sure.With(from)
	}
}

// advance ends the polls that have passed or failed, and begins the next. Reads that come while
// one is gathering its answers share the next.
func (x *readIndex) advance(now time.Time) {
	x.polls = slices.DeleteFunc(x.polls, func(p *poll) bool {
		passed := x.passed(p)
		if p.executed {
			p.calls = slices.DeleteFunc(p.calls, x.answerPlanned)
		}
		if p.calls = slices.DeleteFunc(p.calls, (*call).finished); len(p.calls) == 0 {
			return true
		}
		if !passed && !x.doubtful(p) && !x.Reached(now, p.deadline) {
			return false
		}
		for _, c := range p.calls {
			if passed {
				x.answerer.queueView(c)
			} else {
				x.intake.enqueue(c)
				x.Wake(now)
			}
		}
		return true
	})
	if len(x.queued) > 0 && (len(x.polls) == 0 || x.answered(x.polls[len(x.polls)-1])) {
		x.begin(now)
	}
}

// answerPlanned takes a call whose poll's epochs are executed, and reports whether that was all it waited for.
func (x *readIndex) answerPlanned(c *call) bool {
	switch {
	case !c.planned || c.finished():
	case !c.reads():
		c.finish(nil)
	default:
		x.answerer.queueView(c)
	}
	return c.planned
}

func (x *readIndex) begin(now time.Time) {
	*x.last++
	p := &poll{
		gate: gate{calls: x.queued, marks: make([]uint64, x.cfg.Charter.Size())}, epochs: make([]uint64, x.cfg.Charter.Size()),
		number: *x.last, deadline: now.Add(min(max(pollRounds*x.order.RoundTime(), minPollTime), maxPollTime)),
	}
	x.polls, x.queued = append(x.polls, p), nil
	x.hear(x.self, x.own(p.number))
	for peer := range x.peers.All() {
		x.send(peer, p.number)
	}
	x.Wake(p.deadline)
}

func (x *readIndex) answered(p *poll) bool { return p.fresh.Len() >= x.cfg.Charter.Quorum() }

// doubtful reports whether too many signers are unsure of their marks, for statuses to rest on the rest.
func (x *readIndex) doubtful(p *poll) bool {
	return x.cfg.Charter.Size()-(p.fresh&^p.sure).Len() < x.cfg.Charter.Quorum() && x.plan.Status().Overview.InFlight > 0
}

// passed reports whether the signer has got as far as p's answers demand.
func (x *readIndex) passed(p *poll) bool {
	if !p.executed {
		var covered order.Set
		for signer := range p.fresh.All() {
			if p.epochs[signer] < x.order.Next() {
				covered = covered.With(signer)
			}
		}
		p.executed, p.epoch = covered.Len() >= x.cfg.Charter.Quorum(), x.plan.Status().NearlyCommitted
	}
	_, sure := x.answerer.opens(&p.gate, x.confirmations.shown())
	return p.executed && sure
}

// awaitsRounds reports whether a poll has its answers, and the signer has yet to get that far.
func (x *readIndex) awaitsRounds() bool {
	return slices.ContainsFunc(x.polls, func(p *poll) bool { return x.answered(p) && !x.passed(p) })
}

package replica

import (
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/group"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

const (
	maxCalls = 32_768
	// callLife is how long a call may stay open. It is then told to retry, though what it asked
	// for may still happen.
	callLife = 5 * time.Second
	// noQuorumAfter is how long the order may stand still before calls are turned away.
	noQuorumAfter = group.NoQuorumAfter
	// levelWait is how long a call may wait for the signer to get level. That is usually sooner than a retry.
	levelWait  = 500 * time.Millisecond
	retryAfter = 200 * time.Millisecond
)

var (
	errOverloaded = unknownOutcome(request.CodeOverloaded, "the group has more work than it can take")
	errNoQuorum   = unknownOutcome(request.CodeNoQuorum, "this signer can't reach a quorum of its group")
	errRecovering = unknownOutcome(request.CodeRecovering, "this signer is catching up with its group")
	errTimeout    = unknownOutcome(request.CodeTimeout, "the group did not answer in time")
	errUnsure     = unknownOutcome(request.CodeUnavailable,
		"the ledger is out of reach, and too few signers have read it since they started to know which payments it holds")
	errStopping = unknownOutcome(request.CodeUnavailable, "this signer is stopping")
)

func unknownOutcome(code request.Code, message string) *request.Error {
	return &request.Error{Code: code, Message: message, RetryAfter: retryAfter}
}

// call is something that a client waits for. It rides in one of the signer's own blocks, with a
// batch, an approval or nothing, unless the [readIndex] serves it.
type call struct {
	caller    Caller
	batch     *request.Batch
	share     access.Share // of the batch
	approval  *charter.Approval
	answers   []request.Answer
	view      func(time.Time, *plan.View) error // runs when the state is recent enough for this call
	done      func(error)                       // nil once it has been called
	deadline  time.Time
	statuses  bool // the view shows requests' present statuses
	lookup    bool // it shows only records, and reads unsettled ones through [confirmations.lookUp]
	planned   bool // it shows only what executed epochs hold, so the marks and the commit point don't bear on it
	queued    bool
	tried     bool      // it has been in a block
	firstLook uint64    // the epoch that first ordered its batch
	lookBy    time.Time // when its second looks end; zero before the first
	early     bool      // it was taken before the signer was ready
	carried   bool      // its approval is in the block, and not only its place

	forgoesOld bool // a recall has failed, so its other old ids stay unanswered too
}

func (c *call) finished() bool { return c.done == nil }

func (c *call) finish(err error) {
	if done := c.done; done != nil {
		c.done = nil
		done(err)
	}
}

// Submit orders a batch whose signature the caller has checked. done gets an answer for each item
// once a quorum has derived them, or a *request.Error after which the outcome is unknown.
func (r *Replica) Submit(now time.Time, b *request.Batch, done func([]request.Answer, error)) {
	c := &call{batch: b, share: shareOf(b, r.Keys(), r.Treasury(), uint64(shortLine*r.cfg.cores()/2))}
	c.caller = Caller{b.Key, c.share.Requester}
	c.done = func(err error) {
		if err != nil {
			c.answers = nil
		}
		for i := range c.answers {
			r.running.prove(&c.answers[i].Record)
		}
		done(c.answers, err)
	}
	if !r.answerRepeats(now, c) {
		r.admit(now, c)
	}
}

// Approve orders an approval whose signature the caller has checked.
func (r *Replica) Approve(now time.Time, a *charter.Approval, done func(error)) {
	r.admit(now, &call{approval: a, done: done})
}

// Read runs view on a state that holds everything that any signer has told any client before now.
// done follows once a quorum has derived that state; only then may the client see it. A view that shows
// requests' present statuses needs [Reader.ReadStatuses].
func (r Reader) Read(now time.Time, view func(*plan.View) error, done func(error)) {
	r.admit(now, &call{caller: r.caller, view: func(_ time.Time, t *plan.View) error { return view(t) }, done: done})
}

// ReadStatuses is like [Reader.Read], but may also wait until a quorum has read the ledger.
func (r Reader) ReadStatuses(now time.Time, view func(*plan.View) error, done func(error)) {
	r.admit(now, &call{caller: r.caller, view: func(_ time.Time, t *plan.View) error { return view(t) }, statuses: true, done: done})
}

// ReadRules is like [Reader.Read] for a view of the rules of a treasury, or of [request.All]. Each vote begins with
// this, so it takes no block of its own, unless an approval has expired and only a new epoch can show the plan that.
func (r Reader) ReadRules(now time.Time, n uint32, view func(*plan.View) error, done func(error)) {
	current := r.running != nil && !r.running.plan.Treasury().CountsExpiredVote(n, now)
	r.admit(now, &call{caller: r.caller, view: func(_ time.Time, t *plan.View) error { return view(t) }, planned: current, done: done})
}

// CheckLevel calls done once the signer has got as far as a quorum had after now. Nothing else tells an idle signer
// of a cut that has just begun. It runs no round, unless the peers' answers don't come.
func (r *Replica) CheckLevel(now time.Time, done func(error)) {
	r.admit(now, &call{planned: true, done: done})
}

// Unavailable says why the signer takes no calls now, or returns nil.
func (r *Replica) Unavailable(now time.Time) *request.Error {
	if r.running == nil {
		return errRecovering
	}
	return r.running.readiness.unavailable(now)
}

func (r *Replica) admit(now time.Time, c *call) {
	if r.running == nil {
		c.finish(errRecovering)
	} else {
		r.running.calls.admit(now, c)
	}
}

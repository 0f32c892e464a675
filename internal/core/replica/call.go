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
	// answerLife is the least that a batch has left once it is ordered. So one that has waited through an outage still
	// gets its second look. The API waits for longer than these two together.
	answerLife = 3 * time.Second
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
	job       plan.Job              // runs when the state is recent enough for this call; may be nil
	view      func(time.Time) error // follows any job, on the same state, and reads the replica's own parts; may be nil
	done      func(error)           // nil once it has been called
	deadline  time.Time
	statuses  bool // the view shows requests' present statuses
	lookup    bool // it shows only records, and reads unsettled ones through [confirmations.showPaid]
	planned   bool // it shows only what executed epochs hold, so the marks and the commit point don't bear on it
	queued    bool
	tried     bool      // it has been in a block
	firstLook uint64    // the epoch that first ordered its batch
	answerBy  time.Time // the deadline from then on, which is never earlier
	lookBy    time.Time // when its second looks end; zero before the first
	early     bool      // it was taken before the signer was ready
	wanted    bool      // see [approvals.wanted]
	carried   bool      // its approval is in the block, and not only its place

	forgoesOld bool // a recall has failed, so its other old ids stay unanswered too
}

func (c *call) finished() bool { return c.done == nil }

// reads reports whether the call shows some of the state, and so must wait at a gate.
func (c *call) reads() bool { return c.job != nil || c.view != nil }

func (c *call) finish(err error) {
	if done := c.done; done != nil {
		c.done = nil
		done(err)
	}
}

// Submit orders a batch whose signature the caller has checked. done gets an answer for each item
// once a quorum has derived them, or a *request.Error after which the outcome is unknown.
func (r *Replica) Submit(now time.Time, b *request.Batch, done func([]request.Answer, error)) {
	s := r.running
	if s == nil {
		done(nil, errRecovering)
		return
	}
	c := &call{batch: b}
	c.done = func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		for i := range c.answers {
			s.prove(&c.answers[i].Record)
		}
		done(c.answers, nil)
	}
	keys, long := s.keys, uint64(shortLine*r.cfg.cores()/2)
	mayRepeat := r.Ordered(now) && keys.Listed(b.Key)
	screen := func(v *plan.View) (err error) {
		c.share = shareOf(b, keys, v, long)
		if mayRepeat {
			c.answers, err = repeats(v, keys, b)
		}
		return err
	}
	s.plan.Read(now, screen, func(now time.Time, err error) {
		if err != nil && !isAbsent(err) { // the batch may have new ids too, which mustn't wait for old records
			c.finish(r.ReadFailed(err))
			return
		}
		c.caller = Caller{b.Key, c.share.Requester}
		if c.answers != nil {
			c.becomeRead(keys)
		}
		s.calls.admit(now, c)
	})
}

// Approve orders an approval whose signature the caller has checked.
func (r *Replica) Approve(now time.Time, a *charter.Approval, done func(error)) {
	r.admitAfter(now, &call{approval: a, done: done}, func(*plan.View) error { return nil }) // the plan must be at home to judge it
}

// Read runs a job on a state that holds everything that any signer has told any client before now.
// done follows once a quorum has derived that state; only then may the client see it. A job that shows
// requests' present statuses needs [Reader.ReadStatuses].
func (r Reader) Read(now time.Time, job plan.Job, done func(error)) {
	r.admit(now, &call{caller: r.caller, job: job, done: done})
}

// ReadStatuses is like [Reader.Read], but may also wait until a quorum has read the ledger.
func (r Reader) ReadStatuses(now time.Time, job plan.Job, done func(error)) {
	r.admit(now, &call{caller: r.caller, job: job, statuses: true, done: done})
}

// ReadRules is like [Reader.Read] for a job that shows the rules of a treasury, or of [request.All]. Each vote begins with
// this, so it takes no block of its own, unless an approval has expired and only a new epoch can show the plan that.
func (r Reader) ReadRules(now time.Time, n uint32, job plan.Job, done func(error)) {
	c := &call{caller: r.caller, job: job, done: done}
	r.admitAfter(now, c, func(v *plan.View) error {
		c.planned = !v.CountsExpiredVote(n, now)
		return nil
	})
}

// admitAfter admits a call on the state that a job has just seen.
func (r *Replica) admitAfter(now time.Time, c *call, job plan.Job) {
	if r.running == nil {
		c.finish(errRecovering)
		return
	}
	r.running.plan.Read(now, job, func(now time.Time, err error) {
		if err != nil {
			c.finish(err)
		} else {
			r.admit(now, c)
		}
	})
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

package replica

import (
	"slices"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/access"
	"quorate/internal/core/group"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// ErrUnordered is the error of [Replica.ReadOrdered].
var ErrUnordered = &request.Error{Code: request.CodeRecovering, Message: "this signer is catching up with its group"}

var errEpochGone = unknownOutcome(request.CodeUnavailable, "this signer has no figures for that epoch")

// Status returns that of the planned state as it is here and now, or nil while there is none. That may
// trail other signers, and a quorum may not have derived its latest outcomes: it is not for clients.
func (r *Replica) Status() *plan.Status {
	if r.running == nil {
		return nil
	}
	return r.running.plan.Status()
}

// Treasury is [plan.Runner.Treasury], or nil while there is no state.
func (r *Replica) Treasury() *treasury.Treasury {
	if r.running == nil {
		return nil
	}
	return r.running.plan.Treasury()
}

// Keys returns the index of that state's policies, or nil. Other goroutines may read it.
func (r *Replica) Keys() *access.Keys {
	if r.running == nil {
		return nil
	}
	return r.running.keys
}

// Ordered reports whether what the planned state shows as past may be told without a round. It may trail other signers.
func (r *Replica) Ordered(now time.Time) bool {
	s := r.running
	return s != nil && s.standing.Stage() >= group.Settling && !s.follower.Status().Halted() && s.readiness.mayServe(now)
}

// ReadOrdered is [plan.Runner.Read] on that state. done gets [ErrUnordered] unless the signer is [Replica.Ordered] both
// before and after the job. Pass any error to [Replica.Reread].
func (r *Replica) ReadOrdered(now time.Time, job plan.Job, done func(time.Time, error)) {
	if !r.Ordered(now) {
		done(now, ErrUnordered)
		return
	}
	r.running.plan.Read(now, job, func(now time.Time, err error) {
		if err == nil && !r.Ordered(now) {
			err = ErrUnordered
		}
		done(now, err)
	})
}

// prove adds the proof of a record's status, if there is one.
func (r *running) prove(record *request.Record) {
	switch record.Status {
	case request.Pending, request.Received, request.Refused:
		record.Proof = r.agreement.proveOutcome(record)
	case request.Confirmed:
		record.Proof = r.confirmations.proof(record.Number)
	}
}

func unconfirmed(r request.Record) bool { return r.Status != request.Confirmed }

// lookUp returns the job that reads the records of requests, except those that are confirmed already.
func lookUp(refs []request.Ref, records []request.Record) plan.Job {
	return func(v *plan.View) (err error) {
		var misses store.Misses
		for i, ref := range refs {
			if !unconfirmed(records[i]) {
				continue
			}
			if records[i], err = v.Lookup(ref.Requester, ref.ID); !misses.Note(err) {
				break
			}
		}
		if err := misses.Err(); err != nil {
			return ReadBy(refs[0].Requester, err)
		}
		return nil
	}
}

// Lookup gives done the records of requests, never older than any signer has shown before.
func (r Reader) Lookup(now time.Time, refs []request.Ref, done func([]request.Record, error)) {
	r.lookUp(now, now.Add(callLife), refs, make([]request.Record, len(refs)), done)
}

// lookUp keeps the records that an earlier try has found confirmed.
func (r Reader) lookUp(now, deadline time.Time, refs []request.Ref, records []request.Record, done func([]request.Record, error)) {
	finish := func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		for i := range records {
			r.running.prove(&records[i])
		}
		done(records, nil)
	}
	if now.After(deadline) {
		finish(errNotRecalled)
		return
	}
	// Nothing follows confirmed, so that needs no barrier, and no quorum.
	r.ReadOrdered(now, lookUp(refs, records), func(now time.Time, err error) {
		if err == nil {
			err = r.running.confirmations.showPaid(records)
		}
		switch {
		case err == ErrUnordered || err == nil && slices.ContainsFunc(records, unconfirmed):
			r.lookUpLevel(now, refs, records, finish)
		case err != nil:
			r.Reread(now, err, func(now time.Time) { r.lookUp(now, deadline, refs, records, done) }, finish)
		default:
			finish(nil)
		}
	})
}

// lookUpLevel reads the records again once the state is recent enough, and says why each unfinished request waits.
func (r Reader) lookUpLevel(now time.Time, refs []request.Ref, records []request.Record, done func(error)) {
	var paused map[uint32]bool
	c := &call{caller: r.caller, done: done, statuses: true, lookup: true}
	c.job = func(v *plan.View) error {
		if err := lookUp(refs, records)(v); err != nil {
			return err
		}
		paused = pausedAmong(v, records)
		return nil
	}
	c.view = func(now time.Time) error {
		err := r.running.confirmations.showPaid(records)
		r.running.diagnosis.explain(now, records, paused)
		return err
	}
	r.admit(now, c)
}

// Await gives done the records of requests once each has reached want, or is refused. The caller must have
// learnt from Submit or Lookup, at this signer, that they exist. It calls cancel if it loses interest.
func (r *Replica) Await(now time.Time, refs []request.Ref, want request.Status, done func([]request.Record, error)) (cancel func()) {
	w := &waiter{want: want, records: make([]request.Record, len(refs)), done: done}
	var ws *waiters
	var begin func(time.Time)
	wanted, fail := true, func(err error) { done(nil, err) }
	goesOn := func(now time.Time) bool {
		if !wanted {
			return false
		}
		err := r.Unavailable(now)
		if err != nil {
			fail(err)
		}
		return err == nil
	}
	join := func(now time.Time, err error) {
		if !goesOn(now) {
			return
		}
		if err != nil {
			r.Reread(now, err, begin, fail)
			return
		}
		for i := range w.records {
			r.running.prove(&w.records[i])
		}
		ws = r.running.waiters
		ws.add(w)
	}
	begin = func(now time.Time) {
		if goesOn(now) {
			r.running.plan.Read(now, lookUp(refs, w.records), join)
		}
	}
	begin(now)
	return func() {
		wanted = false
		if ws != nil {
			ws.remove(w)
		}
	}
}

// KeepFigures has a treasury's figures kept for each epoch of the next few seconds.
func (r Reader) KeepFigures(now time.Time, n uint32) {
	if r.running != nil && n != 0 {
		r.running.balances.watch(now, r.caller.Key, n)
	}
}

// SummaryAt gives done a treasury's figures after a recent epoch. Unless it is treasury 0, the signer has them
// only after [Reader.KeepFigures].
func (r Reader) SummaryAt(now time.Time, n uint32, epoch uint64, done func(treasury.Summary, error)) {
	var summary treasury.Summary
	// After a barrier the signer has every epoch that an honest one had when the call began.
	view := func(time.Time) (err error) {
		if l := r.running.agreement.outcomes.At(epoch); l != nil && n == 0 {
			summary = figuresOf(l).first
		} else {
			summary, err = r.running.balances.at(n, epoch)
		}
		return err
	}
	r.admit(now, &call{caller: r.caller, view: view, done: func(err error) { done(summary, err) }})
}

// Events returns a page of a scope's events after a cursor that a quorum has derived, and the cursor to go on
// from. more says that there are further ones already. The signer must be available. Pass an error to [Replica.Reread].
//
// While the page is being read there are no events, and the cursor stays. Ask again in a later turn.
func (r *Replica) Events(now time.Time, stream *EventStream, after uint64) (events []treasury.Event, next uint64, more bool, err error) {
	until := min(r.running.agreement.cursor(), r.running.plan.Status().DatedCursor)
	events, next, err = r.running.events.read(now, stream, after, until)
	if err != nil {
		return nil, after, false, err
	}
	r.running.heldUp = r.running.heldUp || stream.awaited != nil
	return events, next, next < until && stream.awaited == nil, nil
}

// Confirmations is like Events for the requests of one ledger entry, by position, each with its proof.
// It shows them as soon as that is safe.
func (r *Replica) Confirmations(after uint64, s access.Scope) (records []request.Record, next uint64, more bool, err error) {
	next, records, err = r.running.confirmations.after(after, s)
	if err != nil {
		return nil, after, false, r.ReadFailed(err)
	}
	more = next < r.running.confirmations.chain.Attested()
	if more && len(records) == 0 { // only a loan stops it short
		r.running.heldUp, more = true, false
	}
	return records, next, more, nil
}

// TakeHeldUp reports whether a loan that has ended has kept [Replica.Events] or [Replica.Confirmations] waiting, and forgets that.
func (r *Replica) TakeHeldUp() (heldUp bool) {
	if s := r.running; s != nil && !s.plan.Lent() {
		heldUp, s.heldUp = s.heldUp, false
	}
	return heldUp
}

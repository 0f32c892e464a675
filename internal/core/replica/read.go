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

var errEpochGone = unknownOutcome(request.CodeUnavailable, "this signer has no figures for that epoch")

// Treasury returns the planned state as it is here and now, or nil while there is none. That may
// trail other signers, and a quorum may not have derived its latest outcomes: it is not for clients.
func (r *Replica) Treasury() *treasury.Treasury {
	if r.running == nil {
		return nil
	}
	return r.running.plan.Treasury()
}

// Status is like [Replica.Treasury], for the part of that state which any goroutine may keep.
func (r *Replica) Status() *plan.Status {
	if r.running == nil {
		return nil
	}
	return r.running.plan.Status()
}

// Keys returns the index of that state's policies, or nil. Other goroutines may read it.
func (r *Replica) Keys() *access.Keys {
	if r.running == nil {
		return nil
	}
	return r.running.keys
}

// OrderedState returns the planned state if what it shows as past may be told without a round, and
// otherwise nil. It may trail other signers.
func (r *Replica) OrderedState(now time.Time) *treasury.Treasury {
	s := r.running
	if s == nil || s.standing.Stage() < group.Settling || s.follower.Status().Halted() || !s.readiness.mayServe(now) {
		return nil
	}
	return s.plan.Treasury()
}

// prove adds the proof of a record's status, if there is one.
func (r *running) prove(record *request.Record) {
	switch record.Status {
	case request.Pending, request.Received, request.Refused:
		record.Proof = r.agreement.proveOutcome(record)
	case request.Confirmed:
		confirmed, _ := r.confirmations.find(record.Number, 0)
		record.Proof = confirmed.Proof
	}
}

func unconfirmed(r request.Record) bool { return r.Status != request.Confirmed }

// lookUp reads the records of requests, except those that are confirmed already.
func lookUp(t *treasury.Treasury, refs []request.Ref, records []request.Record) (err error) {
	var misses store.Misses
	for i, ref := range refs {
		if !unconfirmed(records[i]) {
			continue
		}
		if records[i], err = t.Lookup(ref.Requester, ref.ID); !misses.Note(err) {
			break
		}
	}
	return misses.Err()
}

// Lookup gives done the records of requests, never older than any signer has shown before.
func (r Reader) Lookup(now time.Time, refs []request.Ref, done func([]request.Record, error)) {
	r.lookUp(now, now.Add(callLife), refs, make([]request.Record, len(refs)), done)
}

// lookUp keeps the records that an earlier try has found confirmed.
func (r Reader) lookUp(now, deadline time.Time, refs []request.Ref, records []request.Record, done func([]request.Record, error)) {
	finish := func(err error) {
		if err != nil {
			records = nil
		}
		for i := range records {
			r.running.prove(&records[i])
		}
		done(records, err)
	}
	if now.After(deadline) {
		finish(errNotRecalled)
		return
	}
	// Nothing follows confirmed, so that needs no barrier, and no quorum.
	if r.OrderedState(now) != nil {
		if err := r.running.confirmations.lookUp(refs, records); err != nil {
			r.Reread(now, ReadBy(refs[0].Requester, err), func(now time.Time) { r.lookUp(now, deadline, refs, records, done) }, finish)
			return
		}
		if !slices.ContainsFunc(records, unconfirmed) {
			finish(nil)
			return
		}
	}
	r.admit(now, &call{caller: r.caller, done: finish, statuses: true, lookup: true, view: func(now time.Time, _ *plan.View) error {
		err := r.running.confirmations.lookUp(refs, records)
		r.running.diagnosis.explain(now, records)
		if err != nil {
			return ReadBy(refs[0].Requester, err)
		}
		return nil
	}})
}

// Await gives done the records of requests once each has reached want, or is refused. The caller must have
// learnt from Submit or Lookup, at this signer, that they exist. It calls cancel if it loses interest.
func (r *Replica) Await(now time.Time, refs []request.Ref, want request.Status, done func([]request.Record, error)) (cancel func()) {
	w := &waiter{want: want, records: make([]request.Record, len(refs)), done: done}
	var ws *waiters
	var begin func(time.Time)
	wanted, fail := true, func(err error) { done(nil, err) }
	begin = func(now time.Time) {
		if !wanted {
			return
		}
		if err := r.Unavailable(now); err != nil {
			fail(err)
			return
		}
		if err := lookUp(r.running.plan.Treasury(), refs, w.records); err != nil {
			r.Reread(now, ReadBy(refs[0].Requester, err), begin, fail)
			return
		}
		for i := range w.records {
			r.running.prove(&w.records[i])
		}
		ws = r.running.waiters
		ws.add(w)
	}
	begin(now)
	return func() {
		if wanted = false; ws != nil {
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
	r.Read(now, func(*plan.View) (err error) {
		if l := r.running.agreement.outcomes.At(epoch); l != nil && n == 0 {
			summary = figuresOf(l).first
		} else {
			summary, err = r.running.balances.at(n, epoch)
		}
		return err
	}, func(err error) { done(summary, err) })
}

// Events returns a page of a scope's events after a cursor that a quorum has derived, and the cursor to go on
// from. more says that there are further ones already. The signer must be available. Pass an error to [Replica.Reread].
func (r *Replica) Events(after uint64, f treasury.Filter, s access.Scope) (events []treasury.Event, next uint64, more bool, err error) {
	until := min(r.running.agreement.cursor(), r.running.plan.Status().DatedCursor)
	events, next, err = r.running.events.read(after, until, f, s)
	if err != nil {
		return nil, after, false, err
	}
	return events, next, next < until, nil
}

// Confirmations is like Events for the requests of one ledger entry, by position, each with its proof.
// It shows them as soon as that is safe.
func (r *Replica) Confirmations(after uint64, s access.Scope) (records []request.Record, next uint64, more bool, err error) {
	next, records, err = r.running.confirmations.after(after, s)
	if err != nil {
		return nil, after, false, r.ReadFailed(err)
	}
	return records, next, next < r.running.confirmations.chain.Attested(), nil
}

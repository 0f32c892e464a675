package replica

import (
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/core/catchup"
	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

// Replica is one signer. It is for use by one goroutine.
//
// It owns the parts that last for a whole run. Its member opens and closes those that rest on the replicated state.
//
// Invariant: running is nil exactly while the member has no state.
type Replica struct {
	*env
	member  *group.Member
	running *running

	parser     *Parser
	notes      notes
	monitor    monitor
	timing     timing
	lastPoll   Poll
	reproposed uint64
}

// Close fails the open calls and syncs the disk, so that the next start has little to redo.
func (r *Replica) Close() error {
	if r.Leaving() {
		r.leave()
	} else if r.running != nil {
		r.running.failCalls(errStopping)
	}
	return r.member.Close()
}

// Abandon stops a replica whose memory can't be trusted. [Replica.Close] then stores nothing, and answers no open call.
func (r *Replica) Abandon(cause error) {
	r.member.OK(cause)
	r.running = nil
}

// Receive takes a message from [Parser.Parse].
func (r *Replica) Receive(now time.Time, from int, m Message) {
	r.monitor.hear(now, from, m)
	r.member.Receive(now, from, m)
	switch {
	case r.running == nil:
	case !r.member.Shuns(from):
		r.running.receive(now, from, m)
	case r.member.Strangers().Has(from) && !r.member.Quarantined():
		r.running.receiveAcrossEras(now, from, m)
	}
}

// Connected is [group.Member.Connected].
func (r *Replica) Connected(now time.Time, peer int) { r.member.Connected(now, peer) }

// Signed takes the signer's signatures for each item of a job, and when the worker finished them.
func (r *Replica) Signed(at time.Time, job *cosign.Job, signatures []cosign.Signatures) {
	if r.running != nil {
		r.running.cosigner.Signed(at, job, signatures)
	}
}

// Submitted takes the ledger's result for each item of a job, or nil if it didn't answer.
func (r *Replica) Submitted(now time.Time, job *cosign.Job, results []ledger.Result) {
	if r.running != nil {
		r.running.cosigner.Submitted(now, job, results)
	}
}

// Checked takes, for each item of a job, the signers whose signatures are bad.
func (r *Replica) Checked(now time.Time, job *cosign.Job, bad []order.Set) {
	if r.running != nil {
		r.running.cosigner.Checked(now, job, bad)
	}
}

// Synced is [group.Member.Synced].
func (r *Replica) Synced(now time.Time, s *group.Sync, err error) { r.member.Synced(now, s, err) }

// Lend is [group.Member.Lend].
func (r *Replica) Lend(now time.Time) *group.Loan { return r.member.Lend(now) }

// Lent reports whether the plan is lent, so that a client's call would only wait.
func (r *Replica) Lent() bool { return r.running != nil && r.running.plan.Lent() }

// Returned is [group.Member.Returned]. It also runs the reads that have waited.
func (r *Replica) Returned(now time.Time, l *group.Loan) {
	r.member.Returned(now, l)
	if r.running != nil {
		r.Run(now, r.running.plan.RunWaiting)
	}
}

// Served is [group.Member.Served].
func (r *Replica) Served(now time.Time, t *catchup.Task, reply catchup.Reply, err error) {
	r.member.Served(now, t, reply, err)
}

// Scrub is [group.Member.Scrub].
func (r *Replica) Scrub(bytes uint64) *group.Scrub { return r.member.Scrub(bytes) }

// Scrubbed is [group.Member.Scrubbed].
func (r *Replica) Scrubbed(now time.Time, step *group.Scrub, err error) {
	r.member.Scrubbed(now, step, err)
}

// Upkeep is [group.Member.Upkeep].
func (r *Replica) Upkeep() group.Upkeep { return r.member.Upkeep() }

// Release is [group.Member.Release]. It comes before [Replica.Advance].
func (r *Replica) Release(now time.Time) []group.Outgoing {
	r.forecast(now)
	return r.member.Release(now)
}

func (r *Replica) forecast(now time.Time) {
	if r.running != nil {
		r.Run(now, r.running.forecast)
	}
}

// Advance does all the work that the events so far allow. Clients' callbacks run inside it.
// An error is final: the caller closes the replica, and sends nothing more.
func (r *Replica) Advance(now time.Time) (Effects, error) {
	r.forecast(now)
	r.member.Decide(now)
	invariant.Assert((r.running == nil) == (r.member.State() == nil), "a signer runs exactly while its member has a state")
	if s := r.running; s != nil {
		r.Run(now, s.follow, s.answerer.lookAgain, s.makeRound, s.notify, s.state.Recover, s.keepCaution)
		r.Run(now, s.keepMilestone, s.haltOnMilestone, s.release, s.noteContradiction, s.storeHalt, s.cosign, s.confirmations.trim, s.calls.expire)
	}
	if r.running != nil && r.running.readiness.ended() {
		r.member.Endorse()
	}
	r.Run(now, r.checkHealth)
	shared, err := r.member.Finish(now)
	if err != nil {
		return Effects{}, err
	}
	out := r.out
	out.Effects, r.out = shared, Effects{}
	return out, nil
}

// FarBehind is [group.Member.FarBehind].
func (r *Replica) FarBehind() bool { return r.member.FarBehind() }

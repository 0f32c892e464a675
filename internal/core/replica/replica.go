package replica

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/base/rate"
	"quorate/internal/core/catchup"
	"quorate/internal/core/cosign"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

// ErrDiverged means that this signer derives something else from the order than its peers do.
// Its state can't be trusted: the caller sets the disk aside, and starts again with an empty one.
var ErrDiverged = errors.New("this signer derives another state than the quorum")

// Replica is one signer. It is for use by one goroutine.
//
// It owns the parts that last for a whole run, and swaps those that rest on the replicated state.
//
// Invariant: running is nil exactly while the recovery's stage is empty.
type Replica struct {
	*env
	running   *running // nil while the disk holds no whole state
	stateless stateless

	recovery recovery
	prober   prober
	transfer transfer
	repairer repairer
	scrubber scrubber
	monitor  monitor

	timing   timing
	fetches  []rate.Limiter // by peer
	lastPoll Poll
	syncing  bool // the caller is running a Sync
}

// mode returns what answers for the signer at present.
func (r *Replica) mode() mode {
	if r.running == nil {
		return &r.stateless
	}
	return r.running
}

// dropState lets go of all that rests on the state in memory. The open calls must have been failed.
func (r *Replica) dropState() {
	assert(r.running == nil || len(r.running.calls.open) == 0, "no call outlives its state")
	r.running, r.recovery.stage, r.transfer.fetched = nil, empty, catchup.History{}
}

// Close fails the open calls and syncs the disk, so that the next start has little to redo.
func (r *Replica) Close() error {
	if s := r.running; s != nil {
		if s.calls.fail(errStopping); r.err == nil {
			r.ok(s.storage.newSync(time.Time{}, r.transfer.historyBytes()).Run())
		}
	}
	return errors.Join(r.err, r.transfer.server.Close())
}

// Receive takes a message from [Parser.Parse].
func (r *Replica) Receive(now time.Time, from int, m Message) {
	r.monitor.hear(now, from, m)
	if _, status := m.(PeerStatus); !status && r.quarantine.shuns(from) {
		return
	}
	switch m := m.(type) {
	case PeerStatus:
		r.prober.hear(now, r.mode(), from, m)
	case catchup.Query:
		r.transfer.serve(r.transfer.server.Ask(now, from, m))
	case catchup.Reply:
		r.transfer.receive(now, from, m)
		r.repairer.mender.Receive(now, from, m)
	default:
		r.mode().receive(now, from, m)
	}
}

// Signed takes the signer's signatures for each item of a job.
func (r *Replica) Signed(job *cosign.Job, signatures []cosign.Signatures) {
	if r.running != nil {
		r.running.cosigner.Signed(job, signatures)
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

// Synced takes the result of [Sync.Run].
func (r *Replica) Synced(err error) {
	r.syncing = false
	r.ok(err)
}

// Advance does all the work that the events so far allow. Clients' callbacks run inside it.
// An error is final: the caller closes the replica, and sends nothing more.
func (r *Replica) Advance(now time.Time) (Effects, error) {
	assert((r.running == nil) == (r.recovery.stage == empty), "a signer recovers only with a state")
	if s := r.running; s != nil {
		r.run(now, s.execute)
	}
	r.run(now, r.catchUp) // which may replace the state
	if s := r.running; s != nil {
		r.run(now, s.follow, s.answerer.lookAgain, s.makeRounds, s.proposer.notify, s.recover, s.release, s.storeHalt, s.inquire, s.cosign, s.fetcher.fetch, s.tidy, s.calls.expire)
	}
	r.run(now, r.checkHealth, r.probe)
	r.repair(now) // last, since any of the above may meet a bad page
	again, err := r.transfer.server.Expire(now)
	r.wake(again)
	if !r.ok(err) {
		return Effects{}, r.err
	}
	out := r.out
	out.Send = slices.DeleteFunc(out.Send, r.quarantine.stops)
	r.out = Effects{}
	return out, nil
}

package replica

import (
	"errors"
	"time"

	"quorate/internal/base/rate"
	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/cosign"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// ErrDiverged means that this signer derives something else from the order than its peers do.
// Its state can't be trusted: the caller sets the disk aside, and starts again with an empty one.
var ErrDiverged = errors.New("this signer derives another state than the quorum")

// Replica is one signer's state. It is for use by one goroutine.
type Replica struct {
	*outbox
	cfg    *Config
	self   int
	peers  order.Set
	parser *Parser
	disk   store.Disk

	*state   // nil while the disk holds no whole state
	recovery recovery
	transfer transfer
	repairer repairer
	scrubber scrubber
	server   *catchup.Server
	fetches  []rate.Limiter // by peer
	calls    calls
	lastPoll Poll
	lookout  lookout

	counts   Counts
	syncing  bool          // the caller is running a Sync
	distance time.Duration // to the ledger and back
	leisure  time.Duration
}

// state is everything that rests on the replicated state, and goes when a copy replaces that.
type state struct {
	*executor
	roster        *cosign.Roster
	cosigner      *cosign.Cosigner
	intake        *intake
	follower      *follower
	confirmations *confirmations
	answerer      *answerer
	index         *readIndex
	waiters       *waiters
	meter         meter
	traffic       traffic
}

// Close fails the open calls and syncs the disk, so that the next start has little to redo.
func (r *Replica) Close() error {
	r.failCalls(errStopping)
	if r.state != nil && r.err == nil {
		r.ok(r.storage.newSync(time.Time{}, r.historyBytes()).Run())
	}
	return errors.Join(r.err, r.server.Close())
}

// Receive takes a message from [Parser.Parse].
func (r *Replica) Receive(now time.Time, from int, m Message) {
	r.lookout.hear(now, from, m, r.state)
	switch m := m.(type) {
	case Standing:
		r.hear(now, from, m)
	case catchup.Query:
		r.serve(r.server.Ask(now, from, m))
	case catchup.Reply:
		r.transfer.receive(now, from, m)
		r.repairer.mender.Receive(now, from, m)
	}
	if r.state == nil {
		return
	}
	switch m := m.(type) {
	case *order.Block:
		if !r.order.Add(now, from, m) {
			r.recovery.outrun = true
		}
		r.recovery.backfill.hear(now, from, m)
	case Shares:
		r.cosigner.Receive(now, from, m)
	case Notice:
		if m.Member == from { // another's may be from another charter
			r.confirmations.chain.Hear((*receipt.Statement)(&m))
		}
	case Forecast:
		r.hearForecast(from, m)
	case Poll:
		if r.recovery.stage == sound {
			r.send(from, r.index.own(m))
		}
	case Index:
		r.index.hear(from, m)
	case Evidence:
		r.followEvidence(now, from, m)
	case Fetch, FetchSince:
		r.answerFetch(now, from, m)
	}
}

// Signed takes the signer's signatures for each item of a job.
func (r *Replica) Signed(job *cosign.Job, signatures []cosign.Signatures) {
	if r.state != nil {
		r.cosigner.Signed(job, signatures)
	}
}

// Submitted takes the ledger's result for each item of a job, or nil if it didn't answer.
func (r *Replica) Submitted(now time.Time, job *cosign.Job, results []ledger.Result) {
	if r.state != nil {
		r.cosigner.Submitted(now, job, results)
	}
}

// Checked takes, for each item of a job, the signers whose signatures are bad.
func (r *Replica) Checked(now time.Time, job *cosign.Job, bad []order.Set) {
	if r.state != nil {
		r.cosigner.Checked(now, job, bad)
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
	if r.state != nil {
		r.run(now, r.execute)
	}
	r.run(now, r.catchUp)
	if r.state != nil {
		r.run(now, r.follow, r.lookAgain, r.makeRounds, r.notify, r.recover, r.release, r.cosign, r.fetch, r.tidy)
	}
	r.run(now, r.expireCalls, r.lookOut, r.probe)
	r.repair(now) // last, since any of the above may meet a bad page
	again, err := r.server.Expire(now)
	r.wake(again)
	if !r.ok(err) {
		return Effects{}, r.err
	}
	out := r.out
	r.out = Effects{}
	return out, nil
}

// makeRounds proposes each block that is due, and plans what it decides.
func (r *Replica) makeRounds(now time.Time) {
	for r.err == nil && r.propose(now) {
		r.execute(now)
	}
}

// signing reports whether the signer may work on templates: it is level with its peers, and has made
// sure that the ledger holds no spend that it can't account for.
func (r *Replica) signing() bool { return r.recovery.stage >= settling && r.follower.state == vetted }

func (r *Replica) cosign(now time.Time) {
	if !r.signing() {
		return
	}
	var silent order.Set
	for peer := range r.peers.All() {
		if r.order.Latest(peer)+1 < r.order.Latest(r.self) {
			silent = silent.With(peer)
		}
	}
	r.cosigner.SetSilent(silent)
	out, again := r.cosigner.Advance(now, r.signable(), r.order.RoundTime())
	r.wake(again)
	r.out.Sign, r.out.Submit, r.out.Check = out.Sign, out.Submit, out.Check
	for _, p := range out.Send {
		r.send(p.Peer, Shares(p.Shares))
	}
}

// release tells clients whatever has become safe to tell.
func (r *Replica) release(now time.Time) {
	err := r.Unavailable(now)
	r.index.advance(now)
	r.answerer.release(now, err == nil, r.follower.unreached.exceeds(now, ledgerGrace))
	if err != nil {
		r.waiters.fail(err)
	}
	r.waiters.wakeUp()
	r.watch(now)
}

// tidy drops what is no longer needed in memory, and has the disk synced when that is due.
func (r *Replica) tidy(now time.Time) {
	r.trim(now)
	r.storage.flush(now, r.treasury, r.order.Next()-1)
	r.confirmations.trim(now)
	if !r.syncing && r.storage.syncDue(now, r.cfg.Limits.SyncEvery) {
		r.out.Sync, r.syncing = r.storage.newSync(now, r.historyBytes()), true
	}
}

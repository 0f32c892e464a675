package replica

import (
	"time"

	"quorate/internal/core/cosign"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// running is a signer with a state. It owns all that rests on that state, and goes when a copy replaces it
// or damage suspends it. Its own methods only pass things from one part to the next.
type running struct {
	*executor
	stowed        *stowedBlocks
	fetcher       *fetcher
	catchUp       *catchUp
	roster        *cosign.Roster
	cosigner      *cosign.Cosigner
	follower      *follower
	confirmations *confirmations

	calls     *calls
	admission *admission
	intake    *intake
	demand    *demand
	proposer  *proposer
	answerer  *answerer
	index     *readIndex
	waiters   *waiters
	inquiry   inquiry

	meter     *meter
	traffic   *traffic
	readiness *readiness
	health    *healthCheck
	diagnosis *diagnosis

	// These outlive it.
	recovery *recovery
	transfer *transfer
	repairer *repairer
	monitor  *monitor
	syncing  *bool
}

// assemble builds the parts around an executor, and gives each what it works with.
func (r *Replica) assemble(now time.Time, x *executor) *running {
	c := r.cfg.Charter
	s := &running{
		executor: x, roster: cosign.NewRoster(c.Size()), intake: newIntake(c.Size()), traffic: new(traffic),
		recovery: &r.recovery, transfer: &r.transfer, repairer: &r.repairer, monitor: &r.monitor, syncing: &r.syncing,
	}
	s.cosigner = cosign.New(cosign.Config{
		Self: r.self, Size: c.Size(), Threshold: c.Threshold, Liars: c.Liars(), Workers: r.cfg.Workers, Owner: x.treasury.Payer,
	}, s.roster)
	s.confirmations = newConfirmations(r.outbox, r.parser.verifier, x.treasury)
	s.follower = &follower{outbox: r.outbox, limits: x.limits, treasury: x.treasury, cosigner: s.cosigner, confirmations: s.confirmations}
	if spend := r.quarantine.spend; spend != nil {
		s.follower.haltUnknown(*spend)
	}
	s.meter = &meter{
		executor: x, cosigner: s.cosigner, roster: s.roster, follower: s.follower, traffic: s.traffic, movedAt: now, countedAt: now,
	}
	s.readiness = &readiness{executor: x, recovery: s.recovery, follower: s.follower, meter: s.meter, monitor: s.monitor}
	s.diagnosis = &diagnosis{readiness: s.readiness, cosigner: s.cosigner, transfer: s.transfer, repairer: s.repairer}

	s.answerer = &answerer{
		executor: x, intake: s.intake, follower: s.follower, quorum: c.Quorum(),
		marks: make([]uint64, c.Size()), sureIn: make([]uint64, c.Size()),
	}
	s.index = &readIndex{answerer: s.answerer, follower: s.follower, last: &r.lastPoll}
	s.waiters = &waiters{executor: x, confirmations: s.confirmations}
	s.admission = &admission{executor: x, intake: s.intake, cosigner: s.cosigner, follower: s.follower, meter: s.meter, traffic: s.traffic}
	s.calls = &calls{
		readiness: s.readiness, diagnosis: s.diagnosis, admission: s.admission, intake: s.intake, index: s.index, waiters: s.waiters,
	}
	s.health = &healthCheck{readiness: s.readiness, cosigner: s.cosigner, calls: s.calls}

	s.demand = &demand{
		executor: x, recovery: s.recovery, meter: s.meter, timing: &r.timing, admission: s.admission, intake: s.intake,
		answerer: s.answerer, index: s.index, waiters: s.waiters, follower: s.follower, confirmations: s.confirmations,
	}
	s.proposer = &proposer{
		readiness: s.readiness, timing: &r.timing, admission: s.admission, intake: s.intake,
		answerer: s.answerer, confirmations: s.confirmations, cosigner: s.cosigner, roster: s.roster,
	}
	s.stowed = &stowedBlocks{env: r.env, order: x.order}
	s.fetcher = &fetcher{executor: x, stowed: s.stowed, cosigner: s.cosigner, throttles: r.fetches}
	s.catchUp = &catchUp{readiness: s.readiness, transfer: s.transfer}
	return s
}

// receive takes a message that is of use only with a state.
func (r *running) receive(now time.Time, from int, m Message) {
	switch m := m.(type) {
	case *order.Block:
		if !r.order.Add(now, from, m) {
			r.recovery.outrun = true
		}
		r.recovery.hearBlock(m) // even if it is of another history, and never accepted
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
		r.hearInquiry(from, m)
	case Evidence:
		r.fetcher.followEvidence(now, from, m)
	case Fetch, FetchSince:
		r.fetcher.answer(now, from, m)
	}
}

// makeRounds proposes each block that is due, and plans what it decides.
func (r *running) makeRounds(now time.Time) {
	for r.err == nil && r.propose(now) {
		r.execute(now)
	}
}

func (r *running) cosign(now time.Time) {
	if !r.readiness.signing() {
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
func (r *running) release(now time.Time) {
	err := r.readiness.unavailable(now)
	r.index.advance(now)
	r.answerer.release(now, err == nil, r.follower.unreached.exceeds(now, ledgerGrace))
	if err != nil {
		r.waiters.fail(err)
	}
	r.waiters.wakeUp()
	r.meter.watch(now)
}

// tidy drops what is no longer needed in memory, and has the disk synced when that is due.
func (r *running) tidy(now time.Time) {
	r.trim(now)
	r.storage.flush(now, r.treasury, r.order.Next()-1)
	r.storage.syncAtRest(now, r.order.RoundTime())
	r.confirmations.trim(now)
	if !*r.syncing && r.storage.syncDue(now, r.cfg.Limits.SyncEvery) {
		r.out.Sync, *r.syncing = r.storage.newSync(now, r.transfer.historyBytes()), true
	}
}

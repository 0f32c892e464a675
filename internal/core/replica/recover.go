package replica

import (
	"slices"
	"time"

	"quorate/internal/core/checkpoint"
)

const (
	probeInterval = 100 * time.Millisecond // while the signer is recovering, behind or stalled
	idleInterval  = 15 * time.Second

	// See awaitLaggards.
	unchainedEpochs = 16
	unchainedPace   = 4 * probeInterval
)

// Connected notes that a link to peer has come up. Messages may have been lost meanwhile.
func (r *Replica) Connected(now time.Time, peer int) {
	r.send(peer, r.standing(now, peer, true, r.recovery.questions.latest()))
}

func (r *Replica) standing(now time.Time, peer int, ask bool, question uint64) Standing {
	s := Standing{Ask: ask, Question: question, Life: r.cfg.Life, Trouble: r.lookout.trouble}
	if r.state == nil {
		if c, ok := r.repairer.certified(); ok {
			s.Offers = c.Epoch + 1
		}
		return s
	}
	s.Witness, s.Frontier, s.Yours = r.recovery.witness, r.order.Frontier(), r.order.Latest(peer)
	s.Statement = r.attestation(now, r.self, r.cfg.Identity)
	if epoch, ok := r.proven(); ok {
		s.Offers = epoch + 1
	}
	return s
}

// hear takes a peer's standing. It answers at once, even during its own recovery: after a power
// loss every signer is recovering.
func (r *Replica) hear(now time.Time, from int, s Standing) {
	if s.Statement != nil && s.Statement.Member == from && r.state != nil { // another's may be from another charter
		r.outcomes.Hear(s.Statement)
	}
	if s.Ask {
		r.send(from, r.standing(now, from, false, s.Question))
		r.showEvidence(now, from, s.Frontier.Next)
	} else if !r.recovery.questions.own(s.Question) {
		return
	}
	r.recovery.hear(from, s)
	r.transfer.offer(from, s.Offers)
	if r.state != nil {
		r.storage.absences.missed[from] = 0
		r.transfer.certifier.hear(r.executor, from, s)
	}
}

// probe asks the peers for their standing: often if something is amiss, and otherwise just often
// enough that a lost last block is noticed.
func (r *Replica) probe(now time.Time) {
	rc := &r.recovery
	var at time.Time
	renew := rc.stage == levelling && rc.questions.outdated(rc.standings)
	switch {
	case renew: // soon, unless a liar keeps it up
		at = rc.probedAt.Add(min(time.Duration(rc.questions.asked)*probeInterval/16, probeInterval))
	case r.state == nil && r.transfer.copier.Flowing(): // the answers would take a fifth of a 2 Mbit/s link
		at = rc.probedAt.Add(time.Second)
	case rc.stage < settling || !r.chained() || rc.outrun || r.transfer.active || r.answerer.awaitsProof():
		at = rc.probedAt.Add(probeInterval)
	case r.isolated() && r.stalledFor(now) >= noQuorumAfter:
		at = rc.probedAt.Add(time.Second).Truncate(time.Second) // what it waits for is a link
	case !r.meter.wanted.since.IsZero():
		pause := max(probeInterval, 4*r.order.RoundTime())
		at = latest(rc.probedAt, r.meter.wanted.since, r.meter.movedAt).Add(pause)
	default:
		// On whole seconds, so that the idle groups of one process share their wake-ups and writes.
		at = latest(rc.probedAt, r.meter.movedAt).Add(idleInterval).Truncate(time.Second)
	}
	if !r.reached(now, at) {
		return
	}
	rc.probedAt, rc.outrun = now, false
	if renew {
		rc.questions.renew(rc.standings)
	}
	for peer := range r.peers.All() {
		r.Connected(now, peer)
	}
	r.probe(now) // for the next alarm
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// recover moves on to the next stage of recovery, if the signer is ready for it.
func (r *Replica) recover(now time.Time) {
	rc := &r.recovery
	if rc.gaps != nil && rc.gaps.madeUp(r.order) {
		if r.storeWitness(rc.gaps.witness); r.err != nil {
			return
		}
		rc.gaps = nil
		r.cfg.Log.Info("made up for the gaps in its logs")
	}
	switch {
	case rc.stage == levelling && rc.level(r.order) && !r.behind():
		if rc.witness == NoWitness {
			r.storeWitness(Provisional)
		}
		rc.settle(r.order)
		r.wake(now)
	case rc.stage == settling && r.outcomes.Attested() >= rc.settledBy && r.treasury.Version() >= firstChained:
		r.storeWitness(Intact)
		rc.stage = sound
		r.wake(now)
		if !r.transfer.copier.Busy() {
			r.ok(checkpoint.Discard(r.disk.State))
		}
		r.cfg.Log.Info("recovered", "epoch", r.order.Next()-1)
	}
}

// awaitLaggards slows the rounds if liars keep them going under rules 1. A peer that lacks those epochs
// must copy a state, which has a certificate only once probes have gone round, and until the next epoch.
func (r *Replica) awaitLaggards() {
	if !r.chained() && r.recovery.stage == settling && r.order.Next() > r.recovery.settledBy+unchainedEpochs {
		r.order.SetPace(unchainedPace)
	}
}

// storeWitness first syncs all that the signer is to be a witness of.
func (r *Replica) storeWitness(w Witness) {
	r.storeAccepted()
	if r.storage.syncLogs() && w != r.recovery.witness && r.set(keyWitness, []byte{byte(w)}) && r.ok(r.disk.State.Sync()) {
		r.recovery.witness = w
	}
}

package replica

import (
	"fmt"
	"time"

	"quorate/internal/cosign"
	"quorate/internal/order"
	"quorate/internal/treasury"
)

// A round costs about the same whatever it carries. So rounds lengthen, and leave the CPU to
// signing, as the load rises, as signing falls behind, and where messages are dear.
const (
	minPace     = 3 * time.Millisecond
	maxPace     = 30 * time.Millisecond
	pacePerRate = 1250 * time.Nanosecond // for each request a second and core
	dearPace    = 7 * time.Millisecond   // a round that takes longer is slow because of distance, not work
	rateWindow  = 200 * time.Millisecond
	// feedBacklog is how many unapplied ledger events call for short rounds whatever the load. A
	// round carries only blockEvents of them, and every confirmation waits behind the rest.
	feedBacklog = 8 * blockEvents
	// lagAfter is how long a signer may seem out of step before streams should move elsewhere.
	lagAfter = 150 * time.Millisecond
)

// meter measures the signer's own progress. Only the pace feeds back into the protocol.
type meter struct {
	movedAt     time.Time // when the last epoch was planned
	wantedSince time.Time // since when rounds have been wanted; zero while they aren't
	requests    int       // ordered since countedAt
	countedAt   time.Time
	loadPace    time.Duration
	backlog     time.Duration // of signing, smoothed

	Waits   Waits
	sample  uint64    // the template being timed
	stage   int       // which of its waits is running; 0 for none
	stageAt time.Time // since when
}

// Waits holds the recent wait of each stage.
type Waits struct{ Order, Vote, Sign, Confirm time.Duration }

// Counts says how often the rarer paths were taken in this run.
type Counts struct{ Reproposed, Replayed, Snapshots uint64 }

func smooth(mean, sample time.Duration) time.Duration {
	if mean == 0 {
		return sample
	}
	return mean + (sample-mean)/4
}

// measure runs after each epoch.
func (r *Replica) measure(now time.Time, planned treasury.Span) {
	r.movedAt = now
	if elapsed := now.Sub(r.countedAt); elapsed >= rateWindow {
		rate := r.requests * 1000 / int(elapsed.Milliseconds())
		r.loadPace = time.Duration(rate/r.cfg.cores()) * pacePerRate
		r.requests, r.countedAt = 0, now
	}
	r.backlog += (r.cosigner.Backlog(now) - r.backlog) / 16
	pace := max(minPace, r.loadPace, min(r.order.QuorumTime()*3/2, dearPace))
	if pace += r.backlog / 4; r.events > feedBacklog {
		pace = minPace
	}
	r.order.SetPace(min(pace, maxPace))
	if r.stage == 0 && planned.To > planned.From {
		r.sample, r.stage, r.stageAt = planned.From, 1, now
	}
}

// LedgerRoundTrip takes the time that a trivial call to the ledger took. Signers near the ledger
// collect the signatures. One slow call changes little, since it may be the signer that was busy.
func (r *Replica) LedgerRoundTrip(d time.Duration) {
	if r.distance > 0 {
		d = min(d, r.distance+r.distance/4+time.Millisecond)
	}
	r.distance = min(d, cosign.MaxClaim)
}

// watch times one template at a time through the stages after the order.
func (r *Replica) watch(now time.Time) {
	_, inFlight := r.treasury.Template(r.sample)
	stages := [...]struct {
		over bool
		wait *time.Duration
	}{
		{r.sample < r.committed.Templates, &r.Waits.Vote},
		{!r.cosigner.Holds(r.sample), &r.Waits.Sign},
		{!inFlight, &r.Waits.Confirm},
	}
	for r.stage > 0 && stages[r.stage-1].over {
		wait := stages[r.stage-1].wait
		*wait, r.stageAt = smooth(*wait, now.Sub(r.stageAt)), now
		r.stage = (r.stage + 1) % (len(stages) + 1)
	}
}

func (r *Replica) noteWanted(now time.Time, wanted bool) {
	if !wanted {
		r.wantedSince = time.Time{}
	} else if r.wantedSince.IsZero() {
		r.wantedSince = now
	}
}

// stalledFor returns how long the signer has wanted an epoch without getting one.
func (r *Replica) stalledFor(now time.Time) time.Duration {
	if r.state == nil || r.wantedSince.IsZero() {
		return 0
	}
	return now.Sub(latest(r.wantedSince, r.movedAt))
}

// InStep reports whether the signer, as far as it can tell, is seeing events as they happen.
func (r *Replica) InStep(now time.Time) bool {
	if r.Unavailable(now) != nil {
		return false
	}
	limit := max(lagAfter, 6*r.order.RoundTime())
	return r.stalledFor(now) < limit && (r.suspicious.IsZero() || now.Sub(latest(r.suspicious, r.movedAt)) < limit)
}

// Report describes a replica, for people and for metrics.
type Report struct {
	Phase, Detail            string
	Ready                    bool // it takes clients' calls
	Signing, LedgerConnected bool
	Witness                  bool
	Round, Epoch             uint64
	Latest                   []uint64  // by signer: the round of its latest block
	Absent, Twins            order.Set // who is not keeping up; who signed two blocks in one round
	Queued, Unsigned         int
	Waits                    Waits
	Counts
	cosign.Stats
}

// Report describes the replica as it is now.
func (r *Replica) Report(now time.Time) Report {
	report := Report{Latest: make([]uint64, len(r.standings)), Counts: r.Counts, Witness: r.witness}
	report.Phase, report.Detail = r.phase(now)
	if r.state == nil {
		return report
	}
	report.Ready, report.Signing, report.LedgerConnected = r.Unavailable(now) == nil, r.signing(), r.connected
	report.Round, report.Epoch, report.Absent = r.order.Frontier().Top, r.order.Next()-1, r.roster.Absent()
	report.Queued, report.Unsigned = r.queuedRequests, r.cosigner.Unsettled()
	report.Waits, report.Stats = r.Waits, r.cosigner.Stats
	for signer := range report.Latest {
		report.Latest[signer] = r.order.Latest(signer)
		if _, twins := r.order.Twins(signer); twins {
			report.Twins = report.Twins.With(signer)
		}
	}
	return report
}

func (r *Replica) phase(now time.Time) (phase, detail string) {
	switch {
	case r.state == nil && r.step == downloading:
		return "snapshot", fmt.Sprintf("received %d MiB of the state at epoch %d", r.received>>20, r.wish-1)
	case r.state == nil:
		return "snapshot", fmt.Sprintf("the disk is empty; waiting for %d peers to offer the same snapshot",
			r.cfg.Charter.Vouchers())
	case r.halted != "":
		return "halted", r.halted
	case r.behind:
		return "catching-up", fmt.Sprintf("at epoch %d of %d", r.order.Next()-1, r.ahead()-1)
	case !r.recovered:
		return "recovering", fmt.Sprintf("level with %d of the %d witnesses needed", r.matched.Len(), r.cfg.Charter.Quorum()-1)
	case r.stalledFor(now) >= noQuorumAfter:
		return "no-quorum", fmt.Sprintf("nothing has been ordered for %s", r.stalledFor(now).Round(time.Second))
	case !r.mayServe(now):
		return "recovering", "reading the ledger"
	case !r.connected:
		return "ready", "the ledger is out of reach, so nothing is signed"
	}
	return "ready", ""
}

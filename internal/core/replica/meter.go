package replica

import (
	"time"

	"quorate/internal/core/cosign"
	"quorate/internal/core/treasury"
)

// A round costs about the same whatever it carries. So rounds lengthen, and leave the CPU to
// signing, as the load rises, as signing falls behind, and where messages are dear.
const (
	minPace     = 4 * time.Millisecond
	maxPace     = 30 * time.Millisecond
	sharedPace  = 10 * time.Millisecond  // the most while one requester's load could slow another's rounds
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
	movedAt   time.Time // when the last epoch was planned
	wanted    spell     // rounds are
	chores    spell     // there are some, and the signer has made no block
	requests  int       // ordered since countedAt
	countedAt time.Time
	rate      int           // requests a second, before that
	backlog   time.Duration // of signing, smoothed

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
	r.meter.movedAt = now
	if elapsed := now.Sub(r.meter.countedAt); elapsed >= rateWindow {
		r.meter.rate = r.meter.requests * 1000 / int(elapsed.Milliseconds())
		r.meter.requests, r.meter.countedAt = 0, now
	}
	r.meter.backlog += (r.cosigner.Backlog(now) - r.meter.backlog) / 16
	pace := max(minPace, time.Duration(r.meter.rate/r.cfg.cores()/r.gain())*pacePerRate, min(r.order.QuorumTime()*3/2, dearPace))
	pace += r.meter.backlog / 4
	if r.follower.events > feedBacklog {
		pace = minPace
	}
	if r.shared() || r.gain() > 1 { // long rounds can't carry the deposits that pay for shared transactions
		pace = min(pace, sharedPace)
	}
	r.order.SetPace(min(pace, maxPace))
	if r.meter.stage == 0 && planned.To > planned.From {
		r.meter.sample, r.meter.stage, r.meter.stageAt = planned.From, 1, now
	}
}

// LedgerRoundTrip takes the time that a trivial call to the ledger took. Signers near the ledger
// collect the signatures. One slow call changes little, since it may be the signer that was busy.
func (r *Replica) LedgerRoundTrip(d time.Duration) {
	if r.distance > 0 {
		d = min(d, r.distance+r.distance/4+time.Millisecond)
	}
	r.distance = min(max(d, time.Millisecond), cosign.MaxClaim) // a claim of less would say that it is unknown
}

// watch times one template at a time through the stages after the order.
func (r *Replica) watch(now time.Time) {
	_, inFlight := r.treasury.Template(r.meter.sample)
	stages := [...]struct {
		over bool
		wait *time.Duration
	}{
		{r.meter.sample < r.signable(), &r.meter.Waits.Vote},
		{!r.cosigner.Holds(r.meter.sample), &r.meter.Waits.Sign},
		{!inFlight, &r.meter.Waits.Confirm},
	}
	for r.meter.stage > 0 && stages[r.meter.stage-1].over {
		wait := stages[r.meter.stage-1].wait
		*wait, r.meter.stageAt = smooth(*wait, now.Sub(r.meter.stageAt)), now
		r.meter.stage = (r.meter.stage + 1) % (len(stages) + 1)
	}
}

// stalledFor returns how long the signer has wanted an epoch without getting one.
func (r *Replica) stalledFor(now time.Time) time.Duration {
	if r.state == nil || r.meter.wanted.since.IsZero() {
		return 0
	}
	return now.Sub(latest(r.meter.wanted.since, r.meter.movedAt))
}

// InStep reports whether the signer, as far as it can tell, is seeing events as they happen.
func (r *Replica) InStep(now time.Time) bool {
	if !r.Ready(now) {
		return false
	}
	limit := max(lagAfter, 6*r.order.RoundTime())
	return r.stalledFor(now) < limit && (r.follower.suspicious.IsZero() || now.Sub(latest(r.follower.suspicious, r.meter.movedAt)) < limit)
}

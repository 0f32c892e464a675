package replica

import (
	"time"

	"quorate/internal/core/cosign"
	"quorate/internal/core/treasury"
)

const (
	rateWindow = 200 * time.Millisecond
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
	pace      time.Duration // as it was last set
	speedup   float64       // see [Replica.SetSpeedup]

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
	// The quickest signers begin each round, and it is the slowest of those that must sign who needs it long.
	backlog := max(r.cosigner.Backlog(now), r.roster.Backlog(r.cosigner.Threshold))
	r.meter.backlog += (backlog - r.meter.backlog) / 16
	r.meter.pace = workload{
		rate: r.meter.rate / r.cfg.cores() / r.gain(), quorumTime: r.order.QuorumTime(), backlog: r.meter.backlog,
		events: r.follower.events, shared: r.shared() || r.gain() > 1, absent: r.roster.Absent(), speedup: r.meter.speedup,
	}.pace()
	r.order.SetPace(r.meter.pace)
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

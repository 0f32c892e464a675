package replica

import (
	"time"

	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

const (
	rateWindow = 200 * time.Millisecond
	// lagAfter is how long a signer may seem out of step before streams should move elsewhere.
	lagAfter = 150 * time.Millisecond
)

// meter measures the signer's own progress. Only the pace feeds back into the protocol.
type meter struct {
	*env
	order     group.Rounds
	plan      *plan.Runner
	agreement *agreement
	cosigner  *cosign.Cosigner
	roster    *cosign.Roster
	follower  feedStatus
	traffic   *traffic
	timing    *timing

	background spell // there is such work, and the signer has made no block
	requests   int   // ordered since countedAt
	countedAt  time.Time
	rate       int           // requests a second, before that
	backlog    time.Duration // of signing, smoothed
	pace       time.Duration // as it was last set

	Waits   Waits
	sample  uint64    // the template being timed
	stage   int       // which of its waits is running; 0 for none
	stageAt time.Time // since when
	// Signing needn't wait for the vote, so that has a sample of its own.
	unvoted   uint64
	plannedAt time.Time // zero while there is none
}

// timing is what the caller has measured or set. It outlasts a state.
type timing struct {
	distance  time.Duration // to the ledger and back
	idleDelay time.Duration
	load      Load
}

// Waits holds the recent wait of each stage.
type Waits struct{ Order, Vote, Sign, Confirm time.Duration }

// Counts says how often the rarer paths were taken in this run.
type Counts struct {
	group.Counts
	Reproposed uint64
}

func smooth(mean, sample time.Duration) time.Duration {
	if mean == 0 {
		return sample
	}
	return mean + (sample-mean)/4
}

// measure runs after each epoch, and returns the pace.
func (m *meter) measure(now time.Time, planned treasury.Span) time.Duration {
	if elapsed := now.Sub(m.countedAt); elapsed >= rateWindow {
		m.rate = m.requests * 1000 / int(elapsed.Milliseconds())
		m.requests, m.countedAt = 0, now
	}
	// The quickest signers begin each round, and it is the slowest of those that must sign who needs it long.
	backlog := max(m.cosigner.Backlog(now), m.roster.Backlog(m.cosigner.Threshold))
	m.backlog += (backlog - m.backlog) / 16
	m.pace = workload{
		rate: m.rate / m.cfg.cores() / groupGain(m.plan.Status()), quorumTime: m.order.QuorumTime(), backlog: m.backlog,
		events: m.follower.Status().Events, shared: m.traffic.hurried(m.order.Latest(m.self)) || groupGain(m.plan.Status()) > 1, absent: m.roster.Absent(),
		load:     m.timing.load,
		common:   m.common(),
		clearing: m.cosigner.Clearing(),
	}.pace()
	if m.stage == 0 && planned.To > planned.From {
		m.sample, m.stage, m.stageAt = planned.From, 1, now
	}
	if m.plannedAt.IsZero() && planned.To > planned.From {
		m.unvoted, m.plannedAt = planned.From, now
	}
	return m.pace
}

// overloaded reports whether a shared group has given up short rounds, because its new work or a backlog waits for the cores.
func (m *meter) overloaded() bool { return m.pace > cheapPace }

// common returns the part of the backlog that is quiet owners' new work.
func (m *meter) common() time.Duration {
	return m.backlog * time.Duration(m.cosigner.UnsubmittedInCommon()) / time.Duration(max(m.cosigner.Unsubmitted(), 1))
}

// pressed reports whether that has used up most of what longer rounds can save.
func (m *meter) pressed() bool { return m.common() >= 2*overloadPace }

// waitsForDistance reports whether rounds are long because signers are far apart, and there is CPU to spare in them.
// Work that saves a message's delay then pays.
func (m *meter) waitsForDistance() bool { return m.order.Far() && m.backlog < m.order.TransitTime()/2 }

// collectingDistance is how much of a payment's way depends on its collector, there and back: the signatures come from
// the other signers, and go on to the ledger.
func (m *meter) collectingDistance() time.Duration {
	return min(m.timing.distance+m.order.Reach(), cosign.MaxReported)
}

// LedgerRoundTrip takes the time that a trivial call to the ledger took. Signers near the ledger
// collect the signatures. One slow call changes little, since it may be the signer that was busy.
func (r *Replica) LedgerRoundTrip(d time.Duration) {
	if r.timing.distance > 0 {
		d = min(d, r.timing.distance+r.timing.distance/4+time.Millisecond)
	}
	r.timing.distance = min(max(d, time.Millisecond), cosign.MaxReported) // a report of less would say that it is unknown
}

// watch times one template at a time through the stages after the order.
func (m *meter) watch(now time.Time) {
	if !m.plannedAt.IsZero() && m.unvoted < m.plan.Status().Committed.Templates {
		m.Waits.Vote, m.plannedAt = smooth(m.Waits.Vote, now.Sub(m.plannedAt)), time.Time{}
	}
	_, inFlight := m.plan.Flights().Template(m.sample)
	stages := [...]struct {
		over bool
		wait *time.Duration
	}{
		{m.sample < m.agreement.signable(), new(time.Duration)},
		{!m.cosigner.Holds(m.sample), &m.Waits.Sign},
		{!inFlight, &m.Waits.Confirm},
	}
	for m.stage > 0 && stages[m.stage-1].over {
		wait := stages[m.stage-1].wait
		*wait, m.stageAt = smooth(*wait, now.Sub(m.stageAt)), now
		m.stage = (m.stage + 1) % (len(stages) + 1)
	}
}

// InStep reports whether the signer, as far as it can tell, is seeing events as they happen.
func (r *Replica) InStep(now time.Time) bool {
	if !r.Ready(now) {
		return false
	}
	s := r.running
	limit := max(lagAfter, 6*s.order.RoundTime())
	suspicious := s.follower.Status().Suspicious
	return s.standing.StalledFor(now) < limit && (suspicious.IsZero() || min(now.Sub(suspicious), now.Sub(s.standing.MovedAt())) < limit)
}

package replica

import (
	"math"
	"time"

	"quorate/internal/core/follow"
	"quorate/internal/core/order"
)

// This file decides how long rounds are. The caller measures the process, and the order keeps to the pace.
//
// A round costs about the same whatever it carries. So rounds lengthen, and leave the CPU to signing, as
// the load rises, as signing falls behind, and where messages are dear. They shorten where CPU is spare.
const (
	minPace      = 4 * time.Millisecond // without a speedup
	maxPace      = 50 * time.Millisecond
	busyPace     = 30 * time.Millisecond  // the most without a backlog: in longer rounds, the limit on unsubmitted requests would cap the rate
	sharedPace   = 10 * time.Millisecond  // the most while one requester's load could slow another's rounds
	cheapPace    = 22 * time.Millisecond  // from here on, long steps of signing hardly lengthen a round
	backlogPace  = 40 * time.Millisecond  // while a backlog of many treasuries fills the cores: see journal/new-work-ahead-of-a-backlog.md
	overloadPace = 40 * time.Millisecond  // the most while new work itself waits for the cores: see journal/overloaded-rounds.md
	pacePerRate  = 1250 * time.Nanosecond // for each request a second and core
	dearPace     = 7 * time.Millisecond   // a round that takes longer is slow because of distance, not work
	// feedBacklog is how many unapplied ledger events call for short rounds whatever the load. A
	// round carries only follow.BlockEvents of them, and every confirmation waits behind the rest.
	feedBacklog = 8 * follow.BlockEvents
)

// Load is what the caller has measured of its process, which may run many groups. The zero value changes no pace.
type Load struct {
	// Strain goes from -1, where the cores have much time to spare, to 1, where they stay full whatever the groups do.
	Strain float64
	Crowd  float64 // groups that make rounds, for each core, beyond the few that can't fill it
	Rounds float64 // of all groups, a second for each core
}

const (
	// MaxSpeedup is how many times more rounds spare CPU pays for, at most.
	MaxSpeedup = 4
	// roundRoom is the most of a core's time that is set aside for one round of another group. It allows for
	// a core that is slow or shared.
	roundRoom = 16 * time.Millisecond
	// maxCrowdedPace keeps a request's rounds well within the life of a call.
	maxCrowdedPace = 300 * time.Millisecond
	// busyRounds a second, for each core, call for [MaxIdleDelay].
	busyRounds = 320
	// These bound the time between rounds that nobody waits for.
	MinIdleDelay, MaxIdleDelay = 20 * time.Millisecond, time.Second
)

// SetLoad takes the latest measurement. The pace follows from the next epoch on.
func (r *Replica) SetLoad(l Load) { r.timing.load, r.timing.idleDelay = l, l.idleDelay() }

// Speedup returns how many times more rounds the signer can afford than its own requests would allow.
func (l Load) Speedup() float64 { return math.Pow(MaxSpeedup, max(-l.Strain, 0)) }

// CrowdedPace returns the least time between blocks that leaves room for the other groups. Each paces itself by its
// own requests, so a few dozen would spend all CPU on rounds, and sign almost nothing.
func (l Load) CrowdedPace() time.Duration {
	strain := max(l.Strain, 0)
	return min(time.Duration(strain*strain*l.Crowd*float64(roundRoom)), maxCrowdedPace)
}

// idleDelay spaces out the rounds that nobody waits for, or hundreds of quiet groups would spend most of a core on them.
// It goes with the square of the rate, so that one group's own burst of rounds delays its events little.
func (l Load) idleDelay() time.Duration {
	busy := min(l.Rounds/busyRounds, 1)
	return max(time.Duration(busy*busy*float64(MaxIdleDelay)), MinIdleDelay)
}

// workload is what the pace rests on.
type workload struct {
	rate       int           // requests a second, for each core
	quorumTime time.Duration // from the signer's own block to its round's quorum
	backlog    time.Duration // of signing
	common     time.Duration // the part of that which is quiet owners' new work
	events     int           // of the ledger, read and not yet applied
	shared     bool          // by several requesters or many callers, or transactions are
	clearing   bool          // a backlog of many treasuries, with less new work beside it
	absent     order.Set
	load       Load
}

// pace returns the least time between two blocks.
func (w workload) pace() time.Duration {
	pace := min(max(minPace, time.Duration(w.rate)*pacePerRate), busyPace)
	// The order's patience with a signer that lags is counted in rounds, so those must not outrun it.
	if w.absent == 0 {
		pace = time.Duration(float64(pace) / w.load.Speedup())
	}
	// Peers follow whoever begins a round. If they have no CPU to spare, the time to a quorum shows it.
	pace = max(pace, min(w.quorumTime*3/2, dearPace)) + w.backlog/4
	if w.clearing {
		pace = backlogPace
	}
	if w.events > feedBacklog {
		pace = min(pace, minPace)
	}
	if w.shared && !w.clearing { // long rounds can't carry the deposits that pay for shared transactions
		pace = min(pace, sharedPace)
	}
	// Short rounds are for the quiet owners' sake. Once those wait for the cores, cheap rounds serve them better.
	if w.events <= feedBacklog {
		pace = max(pace, min(w.common/3, overloadPace))
	}
	return max(min(pace, maxPace), w.load.CrowdedPace())
}

package replica

import (
	"time"

	"quorate/internal/core/follow"
	"quorate/internal/core/order"
)

// This file decides how long rounds are. The caller measures the process, and the order keeps to the pace.
//
// A round costs about the same whatever it carries. So rounds lengthen, and leave the CPU to signing, as
// the load rises, as signing falls behind, and where messages are dear. They shorten where CPU is spare.
const (
	minPace     = 4 * time.Millisecond // without a speedup
	maxPace     = 50 * time.Millisecond
	busyPace    = 30 * time.Millisecond  // the most without a backlog: in longer rounds, the limit on unsubmitted requests would cap the rate
	sharedPace  = 10 * time.Millisecond  // the most while one requester's load could slow another's rounds
	pacePerRate = 1250 * time.Nanosecond // for each request a second and core
	dearPace    = 7 * time.Millisecond   // a round that takes longer is slow because of distance, not work
	// feedBacklog is how many unapplied ledger events call for short rounds whatever the load. A
	// round carries only follow.BlockEvents of them, and every confirmation waits behind the rest.
	feedBacklog = 8 * follow.BlockEvents
)

// MaxSpeedup bounds [Replica.SetSpeedup].
const MaxSpeedup = 4

// SetSpeedup sets how many times more rounds the signer can afford than its load alone would allow.
// It holds from the next epoch on.
func (r *Replica) SetSpeedup(times float64) {
	if r.running != nil {
		r.running.meter.speedup = times
	}
}

// maxCrowdedPace keeps a request's rounds well within the life of a call.
const maxCrowdedPace = 300 * time.Millisecond

// SetCrowdedPace sets the least time between blocks that other groups in the process call for. It holds from the next epoch on.
func (r *Replica) SetCrowdedPace(d time.Duration) { r.timing.crowded = min(d, maxCrowdedPace) }

// workload is what the pace rests on.
type workload struct {
	rate       int           // requests a second, for each core
	quorumTime time.Duration // from the signer's own block to its round's quorum
	backlog    time.Duration // of signing
	events     int           // of the ledger, read and not yet applied
	shared     bool          // by several requesters or many callers, or transactions are
	absent     order.Set
	speedup    float64
	crowded    time.Duration // see [Replica.SetCrowdedPace]
}

// pace returns the least time between two blocks.
func (w workload) pace() time.Duration {
	pace := min(max(minPace, time.Duration(w.rate)*pacePerRate), busyPace)
	// The order's patience with a signer that lags is counted in rounds, so those must not outrun it.
	if w.absent == 0 {
		pace = time.Duration(float64(pace) / max(w.speedup, 1))
	}
	// Peers follow whoever begins a round. If they have no CPU to spare, the time to a quorum shows it.
	pace = max(pace, min(w.quorumTime*3/2, dearPace)) + w.backlog/4
	if w.events > feedBacklog {
		pace = min(pace, minPace)
	}
	if w.shared { // long rounds can't carry the deposits that pay for shared transactions
		pace = min(pace, sharedPace)
	}
	return max(min(pace, maxPace), w.crowded)
}

package follow

import (
	"cmp"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/room"
)

// Status is all that the signer's other parts know of the follower.
type Status struct {
	Connected             bool // a stream is delivering
	Vetted                bool // and all that it had shown when it caught up is accounted for
	CaughtUp              bool // some stream has
	Cleared               bool // some stream was vetted
	LeftBehind            bool // none was, or the order has applied entries that only the signer's peers have read
	Stuck                 bool // the ledger answers, but withholds entries that it admits to having
	Full                  bool // too many spends are unknown, so it wants no stream
	LedgerLow, LedgerFull bool // the ledger node's disk was, when it was last heard

	Halt        string       // why the ledger contradicts the group's records, if it does
	Unexplained *Unexplained // if that is why
	Behind      error        // if the signer's node lags, or shows addresses that the plan lacks
	Unanswered  error        // if the last stream ended on a call that failed
	Dispute     string       // see [ledger.Update]
	Prepared    string       // likewise

	// Each of these is since when something has been so without a break, or zero.
	Unreached  time.Time // a stream is wanted, and none is of use
	Suspicious time.Time // some spend is unknown

	Seen     uint64 // the last position that the stream has shown
	Skimming bool   // the feed has more entries than it has room for
	Events   int    // kept and not yet applied
	FeeRate  bitcoin.Amount
	Delay    time.Duration // the ledger's usual time to confirm
}

// Status returns the present status.
func (f *Follower) Status() Status {
	return Status{
		Connected: f.connected(), Vetted: f.state == vetted, CaughtUp: f.caughtUp, Cleared: f.cleared,
		LeftBehind: !f.cleared || f.point.Position < f.cfg.Status().Position,
		Stuck:      f.stuck(), LedgerLow: f.room >= room.Low, LedgerFull: f.room == room.Full,
		Full: len(f.unknownSpends) >= maxUnknownSpends, Dispute: f.dispute, Prepared: f.prepared,
		Halt: f.reason, Unexplained: f.unexplained, Behind: cmp.Or(f.behind, f.watched.stray), Unreached: f.unreached, Suspicious: f.suspicious,
		Seen: f.seen.Position, Events: f.events, Skimming: f.skimming(), FeeRate: cmp.Or(f.feeRate, f.feeFloor), Delay: f.terms.Delay, Unanswered: f.unanswered,
	}
}

// Halted reports whether the signer must neither sign nor answer.
func (s Status) Halted() bool { return s.Halt != "" }

// UnreachedFor reports whether the signer has been without the ledger for at least d.
func (s Status) UnreachedFor(now time.Time, d time.Duration) bool {
	return !s.Unreached.IsZero() && now.Sub(s.Unreached) >= d
}

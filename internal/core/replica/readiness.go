package replica

import (
	"time"

	"quorate/internal/core/request"
)

// readiness says what a running signer may do now: sign, read the ledger, take calls. It changes nothing.
type readiness struct {
	*executor
	recovery *recovery
	follower *follower
	meter    *meter
	monitor  *monitor
}

// behind reports whether enough peers to include an honest one are more than fetchGap ahead.
func (r *readiness) behind() bool {
	return r.recovery.ahead() > r.order.Next()+r.nearGap()
}

// settled reports whether the signer has planned all that was under way when it got level. That may hold
// reports of entries which clients were told of, and the first stream must show that the ledger has them.
func (r *readiness) settled() bool {
	return r.recovery.stage >= settling && r.order.Next() > r.recovery.settledBy
}

// signing reports whether the signer may work on templates: it is level with its peers, and has made
// sure that the ledger holds no spend that it can't account for.
func (r *readiness) signing() bool { return r.recovery.stage >= settling && r.follower.state == vetted }

func (r *readiness) wantsFeed() bool {
	return r.settled() && !r.behind() && r.follower.state != halted && r.follower.hasRoom()
}

// mayServe keeps a group that was restored from a backup, or whose ledger was, from answering before
// it has found out.
func (r *readiness) mayServe(now time.Time) bool {
	return r.follower.cleared || r.follower.unreached.exceeds(now, ledgerGrace)
}

// cutOff reports whether the group may be going on without the signer. Silent links show that sooner.
func (r *readiness) cutOff(now time.Time) bool {
	stalled := r.meter.stalledFor(now)
	return stalled >= noQuorumAfter || stalled >= AwayAfter && r.monitor.isolated()
}

// unavailable says why the signer takes no calls now, or returns nil.
func (r *readiness) unavailable(now time.Time) *request.Error {
	switch {
	case r.follower.state == halted:
		return unknownOutcome(request.CodeHalted, r.follower.reason)
	case r.recovery.stage < settling || r.behind():
		return errRecovering
	case r.meter.stalledFor(now) >= noQuorumAfter:
		return errNoQuorum
	case r.recovery.stage < sound || !r.mayServe(now):
		return errRecovering
	}
	return nil
}

// ready reports whether the signer takes clients' calls, and is level with its group.
func (r *readiness) ready(now time.Time) bool {
	return r.unavailable(now) == nil && !r.monitor.lag.trailing && !r.cutOff(now)
}

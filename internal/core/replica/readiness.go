package replica

import (
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
)

// readiness says what a running signer may do now: sign, read the ledger, take calls. It changes nothing.
type readiness struct {
	*env
	order      group.Rounds
	standing   *group.Standing
	follower   feedStatus
	monitor    *monitor
	milestones *milestones

	caution      caution
	contradicted bool // see [factContradicted]
}

// ended reports whether the era has, so that the group may have gone on in the next.
func (r *readiness) ended() bool {
	_, ended := r.standing.Ended()
	return ended
}

// signing reports whether the signer may work on templates: it is level with its peers, and has made
// sure that the ledger holds no spend that it can't account for.
func (r *readiness) signing() bool {
	return r.standing.Stage() >= group.Settling && r.follower.Status().Vetted
}

func (r *readiness) wantsFeed() bool {
	feed := r.follower.Status()
	return !r.ended() && r.standing.Settled() && !r.standing.Behind() && !feed.Halted() && !feed.Full
}

// mayAdmit reports whether the ledger is known to hold no spend that the group has forgotten. A group that was
// restored from backups could otherwise plan a forgotten transaction again for a new request, and take the old
// payment for that one's. Without the ledger, the signer goes by the word of peers that include an honest one.
func (r *readiness) mayAdmit() bool {
	return r.follower.Status().Cleared || r.standing.Sure().Len() >= r.standing.Enough()
}

// mayServe keeps a group that was restored from a backup, or whose ledger was, from answering before
// it has found out. If the ledger is out of reach, it answers with what it has, unless it had halted, or
// its balance may be forged.
func (r *readiness) mayServe(now time.Time) bool {
	if r.milestones.doubt != nil || r.ended() {
		return false
	}
	feed, suspect := r.follower.Status(), r.contradicted || r.cfg.MayBeForged
	return feed.Cleared || !suspect && feed.UnreachedFor(now, ledgerGrace)
}

// cutOff reports whether the group may be going on without the signer. Silent links show that sooner, and at once
// if none is left to relay.
func (r *readiness) cutOff(now time.Time) bool {
	stalled := r.standing.StalledFor(now)
	return stalled >= noQuorumAfter || r.monitor.isolated() && (stalled >= AwayAfter || r.monitor.deaf)
}

// halted says why the signer has halted, or why it waits for a group that has. Otherwise it returns "".
func (r *readiness) halted(now time.Time) string {
	c, stalled := r.cfg.Charter, r.standing.StalledFor(now) >= noQuorumAfter
	switch {
	case r.follower.Status().Halted():
		return r.follower.Status().Halt
	case r.monitor.groupHalt() != "":
		return r.monitor.groupHalt()
	case stalled && !r.follower.Status().Cleared && r.twinned().Len() > c.Liars():
		return "the order stands still, and more signers have signed two blocks for one round than the group can bear, " +
			"as when it is restored from backups: " + r.names(r.twinned())
	}
	return ""
}

// twinned returns the signers that were seen to sign two blocks for one round.
func (r *readiness) twinned() (signers order.Set) {
	for signer := range r.cfg.Charter.Size() {
		if _, twins := r.order.Twins(signer); twins {
			signers = signers.With(signer)
		}
	}
	return signers
}

// unavailable says why the signer takes no calls now, or returns nil.
func (r *readiness) unavailable(now time.Time) *request.Error {
	switch {
	case r.halted(now) != "":
		return unknownOutcome(request.CodeHalted, r.halted(now))
	case r.ended():
		return errEraEnded
	case r.standing.Stage() < group.Settling && r.standing.Copies().Restored:
		return errRestored
	case r.standing.Stage() < group.Settling || r.standing.Behind() || r.standing.AwaitsBackup(now):
		return errRecovering
	case r.standing.StalledFor(now) >= noQuorumAfter:
		return errNoQuorum
	case r.standing.Stage() < group.Sound || !r.caution.over || !r.mayServe(now):
		return errRecovering
	}
	return nil
}

// ready reports whether the signer takes clients' calls, and is level with its group.
func (r *readiness) ready(now time.Time) bool {
	return r.unavailable(now) == nil && !r.monitor.lag.trailing && !r.cutOff(now) && !r.standing.SyncTimes(now).Hung()
}

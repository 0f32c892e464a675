package replica

import (
	"fmt"
	"time"

	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
)

// Report describes a replica, for people and for metrics.
type Report struct {
	Phase, Detail            string
	Stalls                   []Stall
	Ready                    bool // see [Replica.Ready]
	Signing, LedgerConnected bool
	Intact                   bool
	Era, Round, Epoch        uint64
	Latest                   []uint64  // by signer: the round of its latest block
	Absent, Twins            order.Set // who is not keeping up; who signed two blocks in one round
	Queued, Unsigned         int
	Waits                    Waits
	Syncs                    group.SyncTimes
	Counts
	cosign.Stats
}

// Report describes the replica as it is now.
func (r *Replica) Report(now time.Time) Report {
	report := Report{Latest: make([]uint64, r.cfg.Charter.Size()), Counts: Counts{r.member.Counts(), r.reproposed}}
	report.Era = r.Era()
	report.Stalls, report.Intact = r.Stalls(now), r.member.Integrity() == group.Intact
	if r.running == nil {
		report.Phase, report.Detail = r.stateless()
	} else {
		r.running.report(now, &report)
	}
	return report
}

func (r *running) report(now time.Time, report *Report) {
	report.Phase, report.Detail = r.diagnosis.phase(now)
	report.Ready, report.Signing, report.LedgerConnected = r.readiness.ready(now), r.readiness.signing(), r.follower.Status().Connected && !r.follower.Status().Stuck
	report.Round, report.Epoch, report.Absent = r.order.Frontier().Top, r.order.Next()-1, r.roster.Absent()
	report.Queued, report.Unsigned = r.intake.batches.queued, r.cosigner.Unsettled()
	report.Waits, report.Stats = r.meter.Waits, r.cosigner.Stats
	for signer := range report.Latest {
		report.Latest[signer] = r.order.Latest(signer)
	}
	report.Twins, report.Syncs = r.readiness.twinned(), r.standing.SyncTimes(now)
}

func (d *diagnosis) phase(now time.Time) (phase, detail string) {
	switch s := d.standing; {
	case d.readiness.halted(now) != "":
		return "halted", d.readiness.halted(now)
	case s.SyncTimes(now).Hung():
		return string(Unresponsive), s.SyncTimes(now).Warning()
	case s.Copies().Restored && !d.readiness.ready(now):
		return string(Restored), ExplainRestored(d.cfg.Committee, s.Copies())
	case d.readiness.ended():
		return "recovering", "the era has ended; waiting for a quorum to sign the next"
	case s.Copying() != "" && d.readiness.unavailable(now) != nil:
		return "snapshot", s.Copying()
	case s.Behind():
		return "catching-up", fmt.Sprintf("at epoch %d of %d", d.order.Next()-1, s.Ahead()-1)
	case s.AwaitsBackup(now):
		return "recovering", "waiting for its backup"
	case s.Gaps() != "":
		return "recovering", s.Gaps() + d.absentees(d.monitor.unlinked)
	case s.Stage() == group.Levelling:
		return "recovering", fmt.Sprintf("level with %d of the %d witnesses needed%s",
			s.Matched(), d.cfg.Charter.Quorum()-1, d.absentees(d.monitor.troubled(stopped)))
	case d.readiness.cutOff(now):
		return "no-quorum", d.noQuorumReason(now) + d.stranded()
	case s.Stage() == group.Settling:
		return "recovering", fmt.Sprintf("waiting for the group to pass epoch %d", s.SettledBy())
	case !d.readiness.caution.over:
		return "recovering", "waiting for the pause with which a restored group starts"
	case !d.readiness.mayServe(now):
		return "recovering", "reading the ledger"
	case d.monitor.lag.trailing:
		return "catching-up", d.monitor.lag.detail(d.order.Next() - 1)
	}
	return "ready", ""
}

// stranded says so if the signer can neither send its last block nor make another.
func (d *diagnosis) stranded() string {
	if d.standing.Stranded() {
		return fmt.Sprintf("; this signer waits for a parent of its own block of round %d, which its damaged log has lost", d.order.Last())
	}
	return ""
}

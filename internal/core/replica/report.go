package replica

import (
	"fmt"
	"time"

	"quorate/internal/core/cosign"
	"quorate/internal/core/order"
)

// Report describes a replica, for people and for metrics.
type Report struct {
	Phase, Detail            string
	Stalls                   []Stall
	Ready                    bool // see [Replica.Ready]
	Signing, LedgerConnected bool
	Intact                   bool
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
	report := Report{Latest: make([]uint64, r.cfg.Charter.Size()), Counts: r.counts, Intact: r.recovery.integrity == Intact}
	report.Stalls = r.mode().stalls(now)
	r.mode().report(now, &report)
	return report
}

func (r *running) report(now time.Time, report *Report) {
	report.Phase, report.Detail = r.diagnosis.phase(now)
	report.Ready, report.Signing, report.LedgerConnected = r.readiness.ready(now), r.readiness.signing(), r.follower.connected() && !r.follower.stuck()
	report.Round, report.Epoch, report.Absent = r.order.Frontier().Top, r.order.Next()-1, r.roster.Absent()
	report.Queued, report.Unsigned = r.intake.batches.queued, r.cosigner.Unsettled()
	report.Waits, report.Stats = r.meter.Waits, r.cosigner.Stats
	for signer := range report.Latest {
		report.Latest[signer] = r.order.Latest(signer)
	}
	report.Twins = r.readiness.twinned()
}

func (d *diagnosis) phase(now time.Time) (phase, detail string) {
	switch rc := d.recovery; {
	case d.halted(now) != "":
		return "halted", d.halted(now)
	case d.transfer.copying() && d.unavailable(now) != nil:
		return "snapshot", d.transfer.detail()
	case d.repairer.suspended():
		return "recovering", d.repairer.detail()
	case d.behind():
		return "catching-up", fmt.Sprintf("at epoch %d of %d", d.order.Next()-1, rc.ahead()-1)
	case rc.gaps != nil:
		return "recovering", rc.gaps.describe(d.order) + d.absentees(d.monitor.unlinked)
	case rc.stage == levelling:
		return "recovering", fmt.Sprintf("level with %d of the %d witnesses needed%s",
			rc.questions.matched(), d.cfg.Charter.Quorum()-1, d.absentees(d.monitor.troubled(stopped)))
	case d.cutOff(now):
		return "no-quorum", d.noQuorumReason(now) + d.stranded()
	case rc.stage == settling:
		return "recovering", fmt.Sprintf("waiting for the group to pass epoch %d", rc.settledBy)
	case !d.mayServe(now):
		return "recovering", "reading the ledger"
	case d.monitor.lag.trailing:
		return "catching-up", d.monitor.lag.detail(d.order.Next() - 1)
	}
	return "ready", ""
}

// stranded says so if the signer can neither send its last block nor make another.
func (d *diagnosis) stranded() string {
	if last := d.order.Last(); last > d.order.Latest(d.self) && last >= d.order.Frontier().Reach() {
		return fmt.Sprintf("; this signer waits for a parent of its own block of round %d, which its damaged log has lost", last)
	}
	return ""
}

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
	Witness                  bool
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
	report := Report{Latest: make([]uint64, r.cfg.Charter.Size()), Counts: r.counts, Witness: r.recovery.witness == Intact}
	report.Phase, report.Detail = r.phase(now)
	report.Stalls = r.Stalls(now)
	if r.state == nil {
		return report
	}
	report.Ready, report.Signing, report.LedgerConnected = r.Ready(now), r.signing(), r.follower.connected()
	report.Round, report.Epoch, report.Absent = r.order.Frontier().Top, r.order.Next()-1, r.roster.Absent()
	report.Queued, report.Unsigned = r.intake.batches.queued, r.cosigner.Unsettled()
	report.Waits, report.Stats = r.meter.Waits, r.cosigner.Stats
	for signer := range report.Latest {
		report.Latest[signer] = r.order.Latest(signer)
		if _, twins := r.order.Twins(signer); twins {
			report.Twins = report.Twins.With(signer)
		}
	}
	return report
}

func (r *Replica) phase(now time.Time) (phase, detail string) {
	rc := &r.recovery
	epoch, received, copying := r.transfer.copier.Progress()
	switch {
	case r.state != nil && r.follower.state == halted:
		return "halted", r.follower.reason
	case copying && r.Unavailable(now) != nil:
		return "snapshot", fmt.Sprintf("received %d MiB of the state at epoch %d", received>>20, epoch)
	case r.repairer.suspended():
		return "recovering", fmt.Sprintf("fetching %d damaged segments of the state from peers", len(r.repairer.damaged))
	case r.state == nil && r.repairer.floor > 0:
		return "snapshot", "the state was damaged; waiting for a peer to offer one that is no older"
	case r.state == nil:
		return "snapshot", "the disk is empty; waiting for a peer to offer its state"
	case r.behind():
		return "catching-up", fmt.Sprintf("at epoch %d of %d", r.order.Next()-1, rc.ahead()-1)
	case rc.gaps != nil:
		return "recovering", fmt.Sprintf("fetching what its damaged logs held, up to round %d", rc.gaps.Key)
	case rc.stage == levelling:
		return "recovering", fmt.Sprintf("level with %d of the %d witnesses needed", rc.questions.matched(), r.cfg.Charter.Quorum()-1)
	case r.cutOff(now):
		return "no-quorum", r.noQuorumReason(now)
	case rc.stage == settling:
		return "recovering", fmt.Sprintf("waiting for the group to pass epoch %d", rc.settledBy)
	case !r.mayServe(now):
		return "recovering", "reading the ledger"
	case r.lookout.lag.trailing:
		return "catching-up", r.lookout.lag.detail(r.order.Next() - 1)
	}
	return "ready", ""
}

package replica

import (
	"time"

	"quorate/internal/core/checkpoint"
)

// recover moves on to the next stage of recovery, if the signer is ready for it.
func (r *running) recover(now time.Time) {
	rc := r.recovery
	if rc.gaps != nil && rc.gaps.madeUp(r.order) {
		if r.storeIntegrity(rc.gaps.integrity); r.err != nil {
			return
		}
		rc.gaps = nil
		r.cfg.Log.Info("made up for the gaps in its logs")
	}
	switch {
	case rc.stage == levelling && rc.level(r.order) && !r.readiness.behind():
		if rc.integrity == NotIntact {
			r.storeIntegrity(Provisional)
		}
		rc.settle(r.order)
		r.wake(now)
	case rc.stage == settling && r.outcomes.Attested() >= rc.settledBy:
		r.storeIntegrity(Intact)
		rc.stage = sound
		r.wake(now)
		if !r.transfer.copier.Busy() {
			r.ok(checkpoint.Discard(r.disk.State))
		}
		r.cfg.Log.Info("recovered", "epoch", r.order.Next()-1)
	}
}

// storeIntegrity first syncs all that the signer is to answer for.
func (r *running) storeIntegrity(w Integrity) {
	r.storeAccepted()
	if r.storage.syncLogs() && w != r.recovery.integrity && r.set(keyIntegrity, []byte{byte(w)}) && r.ok(r.disk.State.Sync()) {
		r.recovery.integrity = w
	}
}

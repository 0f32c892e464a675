package group

import (
	"time"

	"quorate/internal/core/checkpoint"
)

// Recover moves on to the next stage of recovery, if the signer is ready for it.
func (s *State) Recover(now time.Time) {
	if s.err != nil {
		return
	}
	rc := s.recovery
	if rc.gaps != nil && rc.gaps.madeUp(s.order) {
		if s.storeIntegrity(rc.gaps.integrity); s.err != nil {
			return
		}
		rc.gaps = nil
		s.cfg.Log.Info("made up for the gaps in its logs")
	}
	switch {
	case rc.stage == Levelling && rc.level(s.order) && !s.standing.Behind():
		if rc.integrity == NotIntact {
			s.storeIntegrity(Provisional)
		}
		rc.settle(s.order)
		s.Wake(now)
	case rc.stage == Settling && s.outcomes.Attested() >= rc.settledBy:
		s.storeIntegrity(Intact)
		rc.stage = Sound
		s.Wake(now)
		if !s.transfer.copier.Busy() {
			s.OK(checkpoint.Discard(s.disk.State))
		}
		s.cfg.Log.Info("recovered", "epoch", s.order.Next()-1)
	}
}

// storeIntegrity first syncs all that the signer is to answer for.
func (s *State) storeIntegrity(w Integrity) {
	s.storeAccepted()
	if s.storage.syncLogs() && w != s.recovery.integrity && s.put(factIntegrity, []byte{byte(w)}) {
		s.recovery.integrity = w
	}
}

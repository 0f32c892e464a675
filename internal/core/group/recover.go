package group

import (
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
)

// Recover moves on to the next stage of recovery, if the signer is ready for it.
func (s *State) Recover(now time.Time) {
	if s.err != nil {
		return
	}
	rc := s.recovery
	if rc.gaps != nil && rc.gaps.madeUp(s.order) && !s.awaitsInspection() {
		if s.storeIntegrity(rc.gaps.integrity); s.err != nil {
			return
		}
		rc.gaps = nil
		s.cfg.Log.Info("made up for the gaps in its logs")
	}
	switch {
	case rc.stage == Levelling && rc.level(s.order) && !s.standing.Behind() && s.backing.covers():
		if rc.integrity == NotIntact {
			s.storeIntegrity(Provisional)
		}
		if rc.copied && s.syncHeld() && s.put(store.Copied, nil) {
			rc.copied = false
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

// syncHeld syncs all that the signer is to answer for as an intact peer.
func (s *State) syncHeld() bool {
	s.storeAccepted()
	return s.storage.syncLogs()
}

func (s *State) storeIntegrity(w Integrity) {
	if s.syncHeld() && w != s.recovery.integrity && s.put(factIntegrity, []byte{byte(w)}) {
		s.recovery.integrity = w
	}
}

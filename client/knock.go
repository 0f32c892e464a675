package client

import (
	"errors"
	"time"
)

// knock returns a signer that had no quorum when it was last heard, or that holds a probe, for a batch of new work that finds
// no other. Waiting for a probe to be ordered would double the wait of the first calls after an outage, and after a restart
// the probe also waits for the ledger's feed. Each signer gets a few such batches a second.
// None does unless so many are down that the group may have stopped, since one that lies or is cut off would only hold them.
func (r *router) knock(k *kind) (signer int, ok bool) {
	if !k.knocks {
		return 0, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now, down := time.Now(), 0
	for i := range r.signers {
		s, room := &r.signers[i], k.rooms[i]
		if !s.down {
			continue
		}
		down++
		room.withheld = 0 // a signer that returns puts the outage's batches aside, so those take no room from new ones
		waits := !s.stalled.IsZero() || !s.probing.IsZero()
		suits := waits && now.After(s.shunUntil) && room.open(now)
		if suits && (!ok || s.likelierThan(&r.signers[signer])) {
			signer, ok = i, true
		}
	}
	if !ok || down < r.weakQuorum {
		return 0, false
	}
	k.rooms[signer].withheld, k.rooms[signer].restUntil = 0, now.Add(defaultRest)
	return signer, true
}

// likelierThan puts a signer that has answered first, since a frozen one holds a probe too. Otherwise the nearer is.
func (s *standing) likelierThan(other *standing) bool {
	if answered := !s.stalled.IsZero(); answered == other.stalled.IsZero() {
		return answered
	}
	return s.way() < other.way()
}

// outdated reports whether a call's error says nothing of the signer now. After an outage, the calls that it held up run out
// of time, in the signer's queue or beyond it, while newer ones get through.
func (s *standing) outdated(began time.Time, err error) bool {
	e, ok := errors.AsType[*Error](err)
	switch {
	case !ok:
		return false
	case e.Code == CodeTimeout && !began.After(s.ordered):
		return true
	}
	return began.Before(s.stalled) && (e.Code == CodeTimeout || e.Code == CodeOverloaded)
}

package client

import (
	"errors"
	"time"
)

// knock returns a signer that had no quorum when it was last heard, for a batch of new work that finds no other. Waiting for
// a probe to be ordered would double the wait of the first calls after an outage. Each signer gets a few such batches a second.
func (r *router) knock(k *kind) (signer int, ok bool) {
	if !k.knocks {
		return 0, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for i := range r.signers {
		s := &r.signers[i]
		if s.down && !s.stalled.IsZero() && !now.Before(k.rooms[i].restUntil) && (!ok || s.way() < r.signers[signer].way()) {
			signer, ok = i, true
		}
	}
	if ok { // a signer that returns puts the outage's batches aside, so those take no room from new ones
		k.rooms[signer].withheld, k.rooms[signer].restUntil = 0, now.Add(defaultRest)
	}
	return signer, ok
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

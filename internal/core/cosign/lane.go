package cosign

import "slices"

// lane holds one owner's templates. Lanes share the window and take turns at signing, so a flood
// waits only behind itself. No template has to wait for another lane's, since the plan spends only
// what the ledger has shown.
type lane struct {
	owner     string
	unsettled int      // templates, or requests where they share one
	filling   *slice   // the one that Plan is adding to
	waiting   []*slice // not yet committed, or not yet in the window
	inWindow  int      // inputs
	queue     []*entry // to sign
}

func (s *schedule) findLane(owner string) *lane {
	if i := slices.IndexFunc(s.lanes, func(l *lane) bool { return l.owner == owner }); i >= 0 {
		return s.lanes[i]
	}
	return nil
}

// laneOf returns an owner's lane, which it adds if need be.
func (s *schedule) laneOf(owner string) *lane {
	l := s.findLane(owner)
	if l == nil {
		l = &lane{owner: owner}
		s.lanes = append(s.lanes, l)
	}
	return l
}

func (s *schedule) count(l *lane, inputs int) {
	l.inWindow += inputs
	s.inWindow += inputs
}

// hasRoom reports whether a lane may open a slice. Its equal share is open to it even if others have
// filled the window.
func (c *Cosigner) hasRoom(l *lane) bool {
	limit := window * min(c.Workers, windowWorkers)
	return c.inWindow < limit || l.inWindow < limit/len(c.lanes)
}

// ahead returns how many inputs may be signed before the last one that a lane has in the window.
func (c *Cosigner) ahead(l *lane) int {
	return min(c.inWindow, (l.inWindow+mostJob)*len(c.lanes)+c.atWork)
}

// nextToSign returns the first lane with something to sign, and moves it to the back.
func (s *schedule) nextToSign() *lane {
	i := slices.IndexFunc(s.lanes, func(l *lane) bool { return len(l.queue) > 0 })
	if i < 0 {
		return nil
	}
	l := s.lanes[i]
	s.lanes = append(slices.Delete(s.lanes, i, i+1), l)
	return l
}

package group

import (
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
)

// catchUp chooses how a signer with a state makes up for what it has missed: by blocks, by history or by a copy.
type catchUp struct {
	*Outbox
	self     int
	order    *order.Orderer
	outcomes *Outcomes
	storage  *storage
	standing *Standing
	recovery *recovery
	transfer *transfer
}

// gainedAt returns when the order last moved, unless that may be a liar's doing: honest peers drop the
// blocks that an old disk has forgotten, and a liar could then hand those out one round at a time.
func (c *catchUp) gainedAt() time.Time {
	if c.recovery.stage == Levelling && c.recovery.ahead() > c.order.Next()+keptGap {
		return time.Time{}
	}
	return c.standing.movedAt
}

// worthCopying returns the first epoch whose state is worth failing the open calls for. A signer that
// keeps up still trails its peers a little, and a liar could offer it every checkpoint.
func (c *catchUp) worthCopying(now time.Time) uint64 {
	if now.Sub(c.gainedAt()) < replayAfter {
		return c.order.Next() + c.recovery.nearGap()
	}
	return c.order.Next()
}

// replayLags reports whether a copy of the state should race the replay. The gap is an honest peer's
// word, so no liar can bring this on a signer that keeps up.
func (c *catchUp) replayLags(now time.Time) bool {
	t := c.transfer
	if c.standing.Behind() {
		return t.chase.Slow(now, c.recovery.ahead()-c.order.Next())
	}
	if c.recovery.stage == Sound {
		t.chase = catchup.Chase{}
	}
	return false
}

// needsBlocks reports whether blocks are the way forward. However long the gap, they are if only liars
// may be offering its next epoch: that may get no certificate until this signer attests it.
func (c *catchUp) needsBlocks() bool {
	return !c.standing.Behind() || c.recovery.offered() <= c.order.Next()
}

func (c *catchUp) farBehind() bool {
	return c.recovery.ahead() > c.order.Next()+2*c.recovery.charter.Depth+fetchGap && !c.needsBlocks()
}

func (c *catchUp) fetchHistory(now time.Time) {
	t, next := c.transfer, c.order.Next()
	ahead := t.replayer.Ahead(next)
	if !ahead {
		t.gapFrom = time.Time{}
	} else if t.gapFrom.IsZero() {
		t.gapFrom = now
	}
	t.active = ahead && (t.replayer.Ahead(next+c.recovery.nearGap()) || t.active && c.storage.adopted() ||
		c.Reached(now, latest(t.gapFrom, c.gainedAt()).Add(replayAfter)))
	var asks []catchup.Ask
	t.fetched, asks = t.replayer.Advance(now, c.outcomes.Head(), t.active)
	c.ask(asks)
	if t.fetched.Records != nil {
		c.Wake(now)
	}
}

// fetchSince asks the next peer in turn that holds blocks which this signer lacks.
func (c *catchUp) fetchSince(now time.Time) {
	peer, at, ok := c.recovery.backfill.next(c.order, c.self, c.recovery.peerStatuses)
	if ok && c.Reached(now, at) {
		c.recovery.backfill.asked(now, peer)
		c.send(peer, FetchSince(c.order.Frontier().Reach()))
		c.Wake(now.Add(probeInterval))
	}
}

func (s *State) wantsCopy(now time.Time) (next uint64, wanted bool) {
	t := s.transfer
	if t.server.Pinning() { // a copy is of no use without the history that follows it
		clear(s.storage.absences.missed)
	}
	t.certifier.store(s.parser, s.storage, s.machine.Mark())
	stored := s.storage.stored.Epoch
	t.server.Stored(now, stored, s.outcomes.Unanimous()+s.recovery.nearGap() < stored, s.mayBeWriting())
	return s.catchUp.worthCopying(now), s.catchUp.replayLags(now) || t.replayer.Starved(now)
}

// mayBeWriting reports whether a checkpoint may be on its way to the disk. Only a loan may touch the pages that tell.
func (s *State) mayBeWriting() bool { return s.lent() || s.storage.states.Writing() }

// replay applies the history that was fetched, if any.
func (s *State) replay(now time.Time) {
	history := s.transfer.fetched
	if history.Records == nil {
		return
	}
	s.transfer.fetched = catchup.History{}
	for _, record := range history.Records {
		if record.Round != s.order.Next() {
			continue // decided here meanwhile
		}
		if s.adoptOr(now, record, ErrDiverged); s.err == nil {
			s.storage.addRecord(record)
		}
		if s.err != nil {
			return
		}
		s.storage.adoptions++
		s.counts.Replayed++
	}
	s.attester.hearCertified(catchup.Certified{Epoch: history.Records[len(history.Records)-1].Round, Certificate: history.Certificate})
	s.attester.storeCertificate() // no stored block attests these epochs
	s.Execute(now)
}

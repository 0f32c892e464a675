package replica

import (
	"time"

	"quorate/internal/core/catchup"
)

// catchUp chooses how a running signer makes up for what it has missed: by blocks, by history or by a copy.
type catchUp struct {
	*readiness
	transfer *transfer
}

// gainedAt returns when the order last moved, unless that may be a liar's doing: honest peers drop the
// blocks that an old disk has forgotten, and a liar could then hand those out one round at a time.
func (c *catchUp) gainedAt() time.Time {
	if c.recovery.stage == levelling && c.recovery.ahead() > c.order.Next()+keptGap {
		return time.Time{}
	}
	return c.meter.movedAt
}

// worthCopying returns the first epoch whose state is worth failing the open calls for. A signer that
// keeps up still trails its peers a little, and a liar could offer it every checkpoint.
func (c *catchUp) worthCopying(now time.Time) uint64 {
	if now.Sub(c.gainedAt()) < replayAfter {
		return c.order.Next() + c.nearGap()
	}
	return c.order.Next()
}

// replayLags reports whether a copy of the state should race the replay. The gap is an honest peer's
// word, so no liar can bring this on a signer that keeps up.
func (c *catchUp) replayLags(now time.Time) bool {
	t := c.transfer
	if c.behind() {
		return t.chase.Slow(now, c.recovery.ahead()-c.order.Next())
	}
	if c.recovery.stage == sound {
		t.chase = catchup.Chase{}
	}
	return false
}

// needsBlocks reports whether blocks are the way forward. However long the gap, they are if only liars
// may be offering its next epoch: that may get no certificate until this signer attests it.
func (c *catchUp) needsBlocks() bool {
	return !c.behind() || c.recovery.offered() <= c.order.Next()
}

func (c *catchUp) farBehind() bool {
	return c.recovery.ahead() > c.order.Next()+2*c.cfg.Charter.Depth+fetchGap && !c.needsBlocks()
}

func (c *catchUp) fetchHistory(now time.Time) {
	t, next := c.transfer, c.order.Next()
	ahead := t.replayer.Ahead(next)
	if !ahead {
		t.gapFrom = time.Time{}
	} else if t.gapFrom.IsZero() {
		t.gapFrom = now
	}
	t.active = ahead && (t.replayer.Ahead(next+c.nearGap()) || t.active && c.storage.adopted ||
		c.reached(now, latest(t.gapFrom, c.gainedAt()).Add(replayAfter)))
	var asks []catchup.Ask
	t.fetched, asks = t.replayer.Advance(now, c.outcomes.Head(), t.active)
	c.ask(asks)
	if t.fetched.Records != nil {
		c.wake(now)
	}
}

// fetchSince asks the next peer in turn that holds blocks which this signer lacks.
func (c *catchUp) fetchSince(now time.Time) {
	peer, at, ok := c.recovery.backfill.next(c.order, c.self, c.recovery.peerStatuses)
	if ok && c.reached(now, at) {
		c.recovery.backfill.asked(now, peer)
		c.send(peer, FetchSince(c.order.Frontier().Reach()))
		c.wake(now.Add(probeInterval))
	}
}

func (r *running) wantsCopy(now time.Time) (next uint64, wanted bool) {
	t := r.transfer
	if t.server.Pinning() { // a copy is of no use without the history that follows it
		clear(r.storage.absences.missed)
	}
	t.certifier.store(r.executor, r.answerer.marks[r.self])
	stored := r.storage.stored.Epoch
	t.server.Stored(now, stored, r.outcomes.Unanimous()+r.nearGap() < stored)
	return r.catchUp.worthCopying(now), r.catchUp.replayLags(now) || t.replayer.Starved(now)
}

// replay plans the history that was fetched, if any.
func (r *running) replay(now time.Time) {
	history := r.transfer.fetched
	if history.Records == nil {
		return
	}
	r.transfer.fetched = catchup.History{}
	for _, record := range history.Records {
		if record.Round != r.order.Next() {
			continue // decided here meanwhile
		}
		if r.adopt(now, record); r.err == nil {
			r.storage.addRecord(record)
		}
		if r.err != nil {
			return
		}
		r.storage.adopted = true
		r.counts.Replayed++
	}
	r.hearCertified(catchup.Certified{Epoch: history.Records[len(history.Records)-1].Round, Certificate: history.Certificate})
	r.storeCertificate() // no stored block attests these epochs
	r.execute(now)
}

package group

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"quorate/internal/base/rate"
	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
)

const (
	surveyEvery   = time.Hour
	surveyReads   = 256 // objects of the archive, which could otherwise rot unseen
	refillsAtOnce = 2   // so that reads find a place
)

// custody keeps each absent segment in the member's archive, or without a backup brings it back to the disk. A copy of the
// state omits them, and an archive can lose them or be moved. A survey finds which are lacking, and the peers give those.
//
// Until it has all, the member is unhealthy. Operators who replace disks in turn wait for that, or would lose the past.
type custody struct {
	surveyed  bool // since the state was loaded
	surveying bool
	surveyAt  time.Time // when the next is due

	lacking   []checkpoint.Segment
	listed    map[checkpoint.Segment]bool // those, and the ones that are being refilled
	size      uint64                      // of the listed, in bytes
	late      []catchup.Recalled          // of the lacking, those that came after their recalls had failed
	refilling int
	pace      rate.Limiter
}

func (c *custody) lack(s checkpoint.Segment) {
	if c.listed == nil {
		c.listed = map[checkpoint.Segment]bool{}
	}
	if !c.listed[s] {
		c.listed[s], c.lacking = true, append(c.lacking, s)
		c.size += s.Size
	}
}

// offer keeps a segment that is waiting for another try. On a slow link each one comes too late for its recall.
func (c *custody) offer(got catchup.Recalled) {
	if c.listed[got.Segment] && slices.Contains(c.lacking, got.Segment) {
		c.late = append(c.late, got)
	}
}

// take begins the refill of a lacking segment.
func (c *custody) take(i int) checkpoint.Segment {
	s := c.lacking[i]
	c.lacking[i] = c.lacking[0]
	c.lacking, c.refilling = c.lacking[1:], c.refilling+1
	return s
}

// SetRoom says how many bytes the member's disk can spare for old records. Until it is called, there is no limit.
func (m *Member) SetRoom(spare uint64) { m.archivist.spare = spare }

// cramped reports whether the lacking segments are bound for a disk on which they don't fit. They then stay with the peers:
// a full disk would stop new requests, at every signer that has dropped its backup.
func (a *archivist) cramped() bool { return a.place == nil && a.custody.size > a.spare }

// Unarchived says that the member lacks old records, or returns "".
func (m *Member) Unarchived() string {
	switch c := &m.archivist.custody; {
	case m.state == nil || len(m.state.storage.states.Settled()) == 0:
	case m.archivist.cramped():
		return fmt.Sprintf("it lacks %d MiB of old records, and its disk can spare only %d; give it a backup, or more room", c.size>>20+1, m.archivist.spare>>20)
	case len(c.listed) > 0:
		return fmt.Sprintf("%d segments of old records are neither on its disk nor in a backup of its own; it is fetching them from its peers", len(c.listed))
	case !c.surveyed:
		return "it has yet to check that it holds all old records"
	}
	return ""
}

// keepCustody costs nothing until the state has settled segments.
func (m *Member) keepCustody(now time.Time) {
	a, c := &m.archivist, &m.archivist.custody
	if m.state == nil {
		return
	}
	settled := m.state.storage.states.Settled()
	if len(settled) == 0 {
		c.surveyed = true
		return
	}
	a.evict(now)
	for _, id := range slices.Sorted(maps.Keys(m.repairer.damaged)) { // the mender can't get what peers have archived
		if s, err := checkpoint.Listed(m.disk.State, id); err == nil && s.Size > 0 && settled.Covers(id) {
			c.lack(s)
		}
	}
	if stream := m.backing.stream; stream != nil && !stream.Whole() { // it may come back empty
		c.surveyed, c.surveyAt = false, now
	} else if !c.surveying && m.Reached(now, c.surveyAt) {
		m.survey(now)
	}
	for _, got := range c.late {
		if i := slices.Index(c.lacking, got.Segment); i >= 0 && c.refilling < 2*refillsAtOnce { // a store that hangs gets no more
			m.refill(now, c.take(i), got.Data)
		}
	}
	c.late = nil
	for len(c.lacking) > 0 && c.refilling < refillsAtOnce {
		i := m.nextRefill()
		if i < 0 || !m.Reached(now, c.pace.OpensAfter(0)) {
			return
		}
		s := c.take(i)
		c.pace.Spend(now, time.Duration(s.Size)*settledByte)
		a.recall(now, "", s, func(now time.Time, data []byte) { m.refill(now, s, data) })
	}
}

// nextRefill returns an index of the lacking segments, or -1. A damaged one takes no more room than it had.
func (m *Member) nextRefill() int {
	if !m.archivist.cramped() {
		return 0
	} else if len(m.repairer.damaged) == 0 {
		return -1
	}
	return slices.IndexFunc(m.archivist.custody.lacking, func(s checkpoint.Segment) bool { return m.repairer.damaged[s.ID] != checkpoint.Unharmed })
}

func (m *Member) survey(now time.Time) {
	a, c, state := &m.archivist, &m.archivist.custody, m.state
	c.surveying = true
	var lacking []checkpoint.Segment
	a.aside(func(ctx context.Context, rest func()) error {
		frozen := a.disk.State.Snapshot()
		err := checkpoint.Absences(frozen, rest, func(s checkpoint.Segment) {
			if lacking = append(lacking, s); len(lacking)%4096 == 0 {
				rest()
			}
		})
		if err = errors.Join(err, frozen.Close()); err == nil && a.place != nil && len(lacking) > 0 {
			hours := uint64(now.Unix()) / uint64(surveyEvery/time.Second)
			lacking, err = a.place.Unarchived(ctx, lacking, surveyReads, hours*surveyReads, rest)
		}
		return err
	}, func(now time.Time, err error) {
		if c.surveying = false; state != m.state {
			return
		} else if err != nil {
			c.surveyAt = now.Add(recallLife)
			return
		}
		c.surveyed, c.surveyAt = true, now.Add(surveyEvery)
		for _, s := range lacking {
			c.lack(s)
		}
	})
}

// refill stores a segment that was lacking. If it didn't come, it goes to the back of the queue.
func (m *Member) refill(now time.Time, s checkpoint.Segment, data []byte) {
	a, c := &m.archivist, &m.archivist.custody
	end := func(now time.Time, err error) {
		delete(c.listed, s)
		c.size -= s.Size
		if c.refilling--; err != nil {
			c.lack(s)
			c.pace.Spend(now, probeInterval)
		}
	}
	switch listed, err := checkpoint.Listed(m.disk.State, s.ID); {
	case err != nil || listed != s: // another state has replaced it
		end(now, nil)
	case data == nil:
		end(now, store.ErrCorrupt)
	case a.place == nil || m.repairer.damaged[s.ID] != checkpoint.Unharmed:
		if m.OK(checkpoint.Bring(m.disk.State, s, data)) && m.repairer.damaged[s.ID] != checkpoint.Unharmed {
			m.repairer.examine(s.ID)
		}
		// An idle member syncs nothing, and its operator deletes the old backup once health passes.
		a.aside(func(context.Context, func()) error { return a.disk.State.Sync() }, func(now time.Time, err error) {
			m.OK(err)
			end(now, err)
		})
	default:
		a.aside(func(ctx context.Context, _ func()) error { return a.place.Archive(ctx, s, data) }, end)
	}
}

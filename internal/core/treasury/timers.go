package treasury

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A timer tells when a treasury's oldest new request has gathered for long enough. The group's time won't do: it
// stands still while the group is idle, and wrong clocks can hold it. So each member times the wait by
// its own clock, however that is set, and makes a block when it is over. See [Gathering].
type timer struct {
	epoch         uint64 // that set it
	started, over uint32 // sets of members
	since         [charter.MaxSize]int64
}

// waited reports whether a member's wait is over at a reading of its clock. Setting that back ends it.
func (w *timer) waited(member int, clock int64, wait time.Duration) bool {
	return timed{w.since[member], wait}.overAt(clock)
}

// timed is one member's wait, from a reading of its clock.
type timed struct {
	since int64
	wait  time.Duration
}

func (w timed) overAt(clock int64) bool {
	return uint64(clock-w.since) >= uint64(w.wait.Milliseconds())
}

// timers runs them for all treasuries, so that a treasury sleeps while its requests gather.
type timers struct {
	running *paged.Table[timer] // by treasury
	lanes   []timerLane         // by ascending wait
}

// A timerLane has the timers of one wait, in the order in which they were set. They start and end in that order
// too, so a block concerns only the two ends of a lane.
type timerLane struct {
	wait time.Duration
	set  []setting `state:"shared"` // those that were stopped since go when they reach the front
}

type setting struct {
	treasury uint32
	epoch    uint64
}

func newTimers(s *paged.Store) timers { return timers{running: paged.NewTable[timer](s)} }

// get returns nil for a timer that was stopped.
func (ts *timers) get(s setting) *timer {
	if w := ts.running.Peek(uint64(s.treasury)); w != nil && w.epoch == s.epoch {
		return w
	}
	return nil
}

// set replaces a treasury's timer, at most once in an epoch.
func (ts *timers) set(s setting, wait time.Duration) *timer {
	i, found := slices.BinarySearchFunc(ts.lanes, wait, func(l timerLane, wait time.Duration) int { return cmp.Compare(l.wait, wait) })
	if !found {
		ts.lanes = slices.Insert(ts.lanes, i, timerLane{wait: wait})
	}
	ts.lanes[i].set = append(ts.lanes[i].set, s)
	w := ts.running.Get(uint64(s.treasury))
	*w = timer{epoch: s.epoch}
	return w
}

func (ts *timers) stop(treasury uint32) { ts.running.Delete(uint64(treasury)) }

// run takes in an epoch's clocks, and returns the treasuries whose timers have ended. The clocks of the epoch
// that set a timer don't count, since they may be from before an idle spell.
func (ts *timers) run(in []Input, c *charter.Charter) (ended []uint32) {
	for i := range ts.lanes {
		l := &ts.lanes[i]
		for _, block := range in {
			ended = ts.end(l, block.Author, block.Payload.Clock, c.WeakQuorum(), ended)
			ts.start(l, block.Author, block.Payload.Clock)
		}
		for len(l.set) > 0 && ts.get(l.set[0]) == nil {
			l.set = l.set[1:]
		}
	}
	ts.lanes = slices.DeleteFunc(ts.lanes, func(l timerLane) bool { return len(l.set) == 0 })
	return ended
}

func (ts *timers) start(l *timerLane, member int, clock int64) {
	for _, s := range slices.Backward(l.set) {
		if ts.get(s) == nil {
			continue
		}
		w := ts.running.Get(uint64(s.treasury))
		if w.started>>member&1 == 1 {
			return
		}
		w.started, w.since[member] = w.started|1<<member, clock
	}
}

func (ts *timers) end(l *timerLane, member int, clock int64, enough int, ended []uint32) []uint32 {
	for _, s := range l.set {
		w := ts.get(s)
		if w == nil || w.over>>member&1 == 1 {
			continue
		}
		if w.started>>member&1 == 0 || !w.waited(member, clock, l.wait) {
			break
		}
		w = ts.running.Get(uint64(s.treasury))
		if w.over |= 1 << member; bits.OnesCount32(w.over) >= enough {
			ts.stop(s.treasury)
			ended = append(ended, s.treasury)
		}
	}
	return ended
}

// Gathering says whether requests are waiting for a block from one member, to say that they have gathered for
// long enough. It never changes.
type Gathering struct {
	waits []timed // the first of each lane that the member has yet to end
}

// Gathering returns a member's.
func (t *Treasury) Gathering(member int) (g Gathering) {
	r := &t.group().roster
	if r.sums.gathering == 0 {
		return g
	}
	for i := range r.timers.lanes {
		if w, awaited := r.timers.next(&r.timers.lanes[i], member); awaited {
			g.waits = append(g.waits, w)
		}
	}
	return g
}

// next returns the wait after which a member's block would start or end a timer of a lane. To start one takes none.
func (ts *timers) next(l *timerLane, member int) (_ timed, awaited bool) {
	for _, s := range slices.Backward(l.set) {
		if w := ts.get(s); w != nil && w.started>>member&1 == 0 {
			return timed{}, true
		} else if w != nil {
			break
		}
	}
	for _, s := range l.set {
		if w := ts.get(s); w != nil && w.over>>member&1 == 0 {
			return timed{w.since[member], l.wait}, true
		}
	}
	return timed{}, false
}

// Ends returns when that block is due, if one is, by the member's clock, which reads now.
func (g Gathering) Ends(now time.Time) (first time.Time, awaited bool) {
	first = now
	for i, w := range g.waits {
		at := time.UnixMilli(w.since).Add(w.wait)
		if w.overAt(now.UnixMilli()) {
			at = now
		}
		if i == 0 || at.Before(first) {
			first = at
		}
	}
	return first, len(g.waits) > 0
}

// append stores each running timer behind its wait, and ends with a wait of zero.
func (ts *timers) append(dst []byte, members int) []byte {
	for _, l := range ts.lanes {
		for _, s := range l.set {
			w := ts.get(s)
			if w == nil {
				continue
			}
			dst = appendNumbers(dst, uint64(l.wait), uint64(s.treasury), s.epoch, uint64(w.started), uint64(w.over))
			for _, clock := range w.since[:members] {
				dst = appendNumbers(dst, uint64(clock))
			}
		}
	}
	return appendNumbers(dst, 0)
}

func (ts *timers) read(r *codec.Reader, members int) {
	for wait := r.Uvarint(); wait != 0; wait = r.Uvarint() {
		w := ts.set(setting{uint32(r.Int(charter.MaxTreasuries)), r.Uvarint()}, time.Duration(wait))
		w.started, w.over = uint32(r.Int(1<<members-1)), uint32(r.Int(1<<members-1))
		for member := range members {
			w.since[member] = int64(r.Uvarint())
		}
	}
}

package treasury

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/uptime"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// alarms wakes treasuries at moments of the group's time, so one that waits sleeps like any other. That
// time stands still while the group is idle, so each member makes a block when its own clock reaches the first alarm.
type alarms struct {
	list    []alarm // ascending, with at most one for each treasury
	changed bool    // the list differs from its page
}

type alarm struct {
	at       int64
	treasury uint32
}

var alarmsKey = paged.Key{Space: spaceBacklog, Part: partAlarms}

func (a alarm) compare(b alarm) int {
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.treasury, b.treasury))
}

// replace moves a treasury's alarm. The time 0 stands for none.
func (as *alarms) replace(old alarm, at int64) {
	if i, found := slices.BinarySearchFunc(as.list, old, alarm.compare); found {
		as.list = slices.Delete(as.list, i, i+1)
	}
	if as.changed = true; at != 0 {
		next := alarm{at, old.treasury}
		i, _ := slices.BinarySearchFunc(as.list, next, alarm.compare)
		as.list = slices.Insert(as.list, i, next)
	}
}

func (as *alarms) has(a alarm) bool {
	_, found := slices.BinarySearchFunc(as.list, a, alarm.compare)
	return found
}

// ringsNow is the time of an alarm that its treasury must set anew.
const ringsNow = 1

// ringAll follows a fall of the clock by which they were set.
func (as *alarms) ringAll() {
	for i := range as.list {
		as.list[i].at, as.changed = ringsNow, true
	}
	slices.SortFunc(as.list, alarm.compare)
}

// ringing returns the first alarms that the time has reached. Each stays until its treasury replaces it.
func (g *group) ringing() []alarm {
	list, n := g.alarms.Peek().list, 0
	for n < min(len(list), planBudget) && list[n].at <= g.market.now {
		n++
	}
	return list[:n]
}

// setAlarm has the account woken when a sweep is due. Plan 5 has no [deadlines], and uses it for those waits too.
func (a *account) setAlarm(all *paged.Box[alarms]) {
	var at int64
	if !a.agreed.since(6) {
		d, _ := a.firstWait()
		at = sooner(a.volumeFrees(), a.reviewEnds(d))
	}
	if due := a.roundDue(); due != never {
		at = sooner(at, due)
	}
	if all.Peek().has(alarm{ringsNow, a.number}) {
		a.backlog.alarm = ringsNow
	}
	if at != a.backlog.alarm {
		all.Get().replace(alarm{a.backlog.alarm, a.number}, at)
		a.backlog.alarm = at
	}
}

// An Alarm says whether a request or a sweep waits for a block from one member. It never changes.
type Alarm struct {
	rings    bool
	at       int64 // by the member's wall clock
	deadline int64 // by its steady clock, or noDeadline
	clock    steadyReading
}

// Alarm returns a member's.
func (t *Treasury) Alarm(member int) Alarm {
	g, a := t.group(), Alarm{deadline: noDeadline}
	if list := g.alarms.Peek().list; len(list) > 0 && (g.market.clocks[member] < list[0].at || g.market.silent(member, g.epoch)) {
		a.rings, a.at = true, list[0].at
	}
	if first := g.deadlines.Peek().first; first != nil {
		a.deadline, a.clock = first[member], g.steadyReading(member)
	}
	return a
}

// IsSet reports whether a block is awaited.
func (a Alarm) IsSet() bool { return a.rings || a.deadline != noDeadline }

// Due returns when the member, whose clocks read now and up, must make that block, if it must.
func (a Alarm) Due(now time.Time, up uptime.Reading) (at time.Time, awaited bool) {
	if a.rings {
		at = time.UnixMilli(a.at)
	}
	if a.deadline == noDeadline {
		return at, a.rings
	}
	if left := time.UnixMilli(a.deadline).Sub(time.UnixMilli(a.clock.after(now, up))); !a.rings || left < at.Sub(now) {
		at = now.Add(left)
	}
	return at, true
}

func (as *alarms) save(s *paged.Store) {
	if as.changed && len(as.list) == 0 {
		s.Delete(alarmsKey)
	} else if as.changed {
		page := codec.AppendInt(nil, len(as.list))
		for _, a := range as.list {
			page = appendNumbers(page, uint64(a.at), uint64(a.treasury))
		}
		s.Set(alarmsKey, page)
	}
	as.changed = false
}

func (as *alarms) load(s *paged.Store) {
	s.ReadIfAny(alarmsKey, func(r *codec.Reader) {
		as.list = readList(r, charter.MaxTreasuries, 2, func(r *codec.Reader) alarm {
			return alarm{int64(r.Uvarint()), uint32(r.Int(charter.MaxTreasuries - 1))}
		})
	})
}

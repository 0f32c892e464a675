package treasury

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// alarms wakes treasuries at moments of [agreement.alarmClock], so one with pending requests sleeps like any other. The
// group's time stands still while it is idle, so each member makes a block when its own clock reaches the first alarm.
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
	if len(list) == 0 {
		return nil
	}
	for now := g.alarmClock(); n < min(len(list), planBudget) && list[n].at <= now; {
		n++
	}
	return list[:n]
}

// AwaitsClock reports whether a pending or held request needs a block from a member, once that one's clock shows a time.
func (t *Treasury) AwaitsClock(member int) (at time.Time, awaited bool) {
	g := t.group()
	at, set := t.FirstAlarm()
	if !set || g.market.clocks[member] >= at.UnixMilli() && !g.market.silent(member, g.epoch) {
		return time.Time{}, false
	}
	return at, true
}

// SilentBy returns an epoch by which the clock of a member that has now stopped no longer counts. Its last blocks may
// have yet to be ordered.
func (t *Treasury) SilentBy() uint64 { return t.group().epoch + 2*silentEpochs }

// FirstAlarm returns the time of the next alarm, if any is set.
func (t *Treasury) FirstAlarm() (at time.Time, set bool) {
	list := t.group().alarms.Peek().list
	if len(list) == 0 {
		return at, false
	}
	return time.UnixMilli(list[0].at), true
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

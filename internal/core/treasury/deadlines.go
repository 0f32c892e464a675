package treasury

import (
	"cmp"
	"math"
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// deadlines wakes a treasury whenever one more member has seen one of its waits pass. Steady clocks can't be
// compared, so unlike [alarms] it has a time for each member, who makes a block when its own clock reaches that.
type deadlines struct {
	list    []deadline   // by treasury
	first   rules.Clocks `state:"shared"` // each member's earliest in the list; nil from a change until [deadlines.index]
	changed bool         // the list differs from its page
}

type deadline struct {
	treasury uint32       // or [charter.Group], for the budget of moves
	at       rules.Clocks `state:"shared"` // or noDeadline
}

const noDeadline = math.MaxInt64

// await brings a deadline forward to the end of a wait, for each member that has yet to see that.
func (d *deadline) await(now rules.Now, start rules.Start, wait time.Duration) {
	if d.at == nil {
		d.at = slices.Repeat(rules.Clocks{noDeadline}, len(now.Clocks))
	}
	for member, clock := range now.Clocks {
		if end := start.CountsFrom(now, member) + wait.Milliseconds(); end > clock {
			d.at[member] = min(d.at[member], end)
		}
	}
}

// set puts a deadline in the place of its treasury's.
func (d *deadline) set(all *paged.Box[deadlines]) {
	if i, found := all.Peek().find(d.treasury); found && !slices.Equal(all.Peek().list[i].at, d.at) || !found && d.at != nil {
		all.Get().replace(*d)
	}
}

// setDeadline covers the first pending request, and the volume that held ones or moves wait for.
func (a *account) setDeadline(all *paged.Box[deadlines]) {
	next, now := deadline{treasury: a.number}, a.agreed.ownClocks()
	for _, start := range a.awaitedVolume() {
		next.await(now, start, a.rules.Policy().VolumeWindow)
	}
	if d, begun := a.firstWait(); begun && (a.waitedOut(d) || a.agreed.misdates(d)) {
		next.at = slices.Clone(now.Clocks) // the epoch left it over
	} else if begun {
		next.await(now, a.agreed.startOf(d), a.rules.Policy().ReviewWait())
	}
	next.set(all)
}

func (ds *deadlines) find(treasury uint32) (int, bool) {
	return slices.BinarySearchFunc(ds.list, treasury, func(d deadline, n uint32) int { return cmp.Compare(d.treasury, n) })
}

// replace removes a treasury's deadline if the new one has no times.
func (ds *deadlines) replace(d deadline) {
	switch i, found := ds.find(d.treasury); {
	case !found:
		ds.list = slices.Insert(ds.list, i, d)
	case d.at == nil:
		ds.list = slices.Delete(ds.list, i, i+1)
	default:
		ds.list[i] = d
	}
	ds.first, ds.changed = nil, true
}

func (ds *deadlines) indexed() bool { return ds.first != nil || len(ds.list) == 0 }

// index follows an epoch's changes to a list that is not empty.
func (ds *deadlines) index() {
	ds.first = slices.Clone(ds.list[0].at)
	for _, d := range ds.list {
		for member, at := range d.at {
			ds.first[member] = min(ds.first[member], at)
		}
	}
}

// reachedAny reports whether a member's clock has reached its time.
func (g *agreement) reachedAny(times rules.Clocks) bool {
	for member, at := range times {
		if g.steady.clocks[member] >= at {
			return true
		}
	}
	return false
}

func (g *group) anyOverdue() bool { return g.reachedAny(g.deadlines.Peek().first) }

// overdue returns the first treasuries whose deadline a member has reached. Each stays until it replaces that.
func (g *group) overdue() (treasuries []uint32) {
	if !g.anyOverdue() {
		return nil
	}
	for _, d := range g.deadlines.Peek().list {
		if d.treasury != charter.Group && len(treasuries) < planBudget && g.reachedAny(d.at) {
			treasuries = append(treasuries, d.treasury)
		}
	}
	return treasuries
}

var deadlinesKey = paged.Key{Space: spaceBacklog, Part: partDeadlines}

func (ds *deadlines) save(s *paged.Store) {
	if ds.changed && len(ds.list) == 0 {
		s.Delete(deadlinesKey)
	} else if ds.changed {
		page := codec.AppendInt(nil, len(ds.list))
		for _, d := range ds.list {
			page = d.at.Append(appendNumbers(page, uint64(d.treasury)))
		}
		s.Set(deadlinesKey, page)
	}
	ds.changed = false
}

func (ds *deadlines) load(s *paged.Store, members int) {
	s.ReadIfAny(deadlinesKey, func(r *codec.Reader) {
		ds.list = readList(r, charter.MaxTreasuries+1, 1+members, func(r *codec.Reader) deadline {
			return deadline{uint32(r.Int(int(charter.Group))), rules.ReadClocks(r, members)}
		})
	})
	if !ds.indexed() {
		ds.index()
	}
}

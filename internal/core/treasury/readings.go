package treasury

import (
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/uptime"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// A reboot loses all the time since its member's last ordered block, and an idle group makes no blocks. So while a review
// or a volume window is open, each member has its clocks read once in readingGap. A reboot then costs that and its downtime.
const readingGap = time.Minute

// windows knows until when an amount counts towards a volume limit in any treasury. [deadlines] has the reviews.
type windows struct {
	until  rules.Clocks `state:"shared"` // by each member's steady clock; nil until there is such an amount
	unseen uint32       // the treasuries below this number have yet to be looked at, after an earlier plan
}

// seeWindows wakes the next few of those.
func (t *Treasury) seeWindows() {
	w := &t.group().windows
	for range min(w.unseen, endingTurn) {
		w.unseen--
		t.wake(w.unseen)
	}
}

// cover takes in the amounts of a woken account.
func (w *windows) cover(a *account) {
	now, window := a.agreed.ownClocks(), a.rules.Policy().VolumeWindow.Milliseconds()
	for start := range a.rules.NewestAmounts() {
		until := make(rules.Clocks, len(now.Clocks))
		copy(until, w.until)
		for member := range until {
			until[member] = max(until[member], start.CountsFrom(now, member)+window)
		}
		w.until = until
	}
}

// A LastReading is what the order has heard of a member's clocks. It never changes.
type LastReading struct {
	stamp     stamp
	timesWait bool
}

// LastReading returns that of a member's last ordered block.
func (t *Treasury) LastReading(member int) LastReading {
	g := t.group()
	if !g.has(uptimeOnly) || !g.timesWait(member) {
		return LastReading{}
	}
	return LastReading{g.steady.stamps[member], true}
}

// TimesWait reports whether [LastReading.NextDue] awaits a block.
func (r LastReading) TimesWait() bool { return r.timesWait }

// NextDue returns when the member, whose clocks read now and up, must make a block only to have them read.
func (r LastReading) NextDue(now time.Time, up uptime.Reading) (at time.Time, awaited bool) {
	unread := stamp{clock: now.UnixMilli(), uptime: up}.uptimeSince(r.stamp)
	return now.Add(readingGap - time.Duration(min(unread, readingGap.Milliseconds()))*time.Millisecond), r.timesWait
}

// timesWait reports whether a member has yet to see some review or window pass.
func (g *group) timesWait(member int) bool {
	first, until := g.deadlines.Peek().first, g.windows.until
	return first != nil && first[member] != noDeadline || until != nil && g.steady.clocks[member] < until[member]
}

var windowsKey = paged.Key{Space: spaceBacklog, Part: partWindows}

func (w *windows) save(s *paged.Store) {
	s.Set(windowsKey, w.until.Append(appendNumbers(nil, uint64(w.unseen))))
}

func (w *windows) load(s *paged.Store, members int) {
	s.ReadIfAny(windowsKey, func(r *codec.Reader) {
		w.unseen = uint32(r.Int(charter.MaxTreasuries))
		if r.Len() > 0 {
			w.until = rules.ReadClocks(r, members)
		}
	})
}

package rules

import (
	"encoding/binary"
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// The group's time is one member's clock or another's. A few slow ones hold it back, and it leaps when one is
// mended. So the volume's window doesn't go by it. Each member is compared with itself instead,
// and an amount leaves the window once a quorum has each seen that much time pass.
//
// From plan 6 on those clocks are steady, and never go back. What follows a clock that does is for plan 5.

// Clocks has a reading of each member's own clock, or [Unread]. It is never changed, only replaced.
type Clocks []int64

// Unread stands for a member whose clock doesn't count.
const Unread = math.MinInt64

// steadyWithin is the error in a clock, in milliseconds, that is not worth allowing for.
const steadyWithin = 1000

// ifAnyOff returns nil unless a clock is too far from a time to ignore.
func (c Clocks) ifAnyOff(time int64) Clocks {
	off := func(clock int64) bool {
		return clock != Unread && passed(min(clock, time), max(clock, time), steadyWithin)
	}
	if slices.ContainsFunc(c, off) {
		return c
	}
	return nil
}

// Append encodes the readings, but not their number.
func (c Clocks) Append(dst []byte) []byte {
	for _, clock := range c {
		dst = binary.AppendUvarint(dst, uint64(clock))
	}
	return dst
}

// ReadClocks decodes so many readings.
func ReadClocks(r *codec.Reader, n int) (c Clocks) {
	for range n {
		c = append(c, int64(r.Uvarint()))
	}
	return c
}

// A Start is the beginning of a wait.
type Start struct {
	Time   int64
	Clocks Clocks `state:"shared"` // nil if all count from Time
}

// WallStart returns a start of plan 5, from the voters' wall clocks and a time among those.
func WallStart(time int64, voters Clocks) Start { return Start{time, voters.ifAnyOff(time)} }

// SteadyStart returns a start from every member's steady clock. If all are near the time, the latest stands for them.
func SteadyStart(time int64, all Clocks) Start {
	if all.ifAnyOff(time) == nil {
		return Start{Time: slices.Max(all)}
	}
	return Start{time, all}
}

// Of returns what a member's clock read at the start. If that isn't known, it was like the others.
func (s Start) Of(member int) int64 {
	if s.Clocks == nil || s.Clocks[member] == Unread {
		return s.Time
	}
	return s.Clocks[member]
}

// A Reboot is a stretch of a steady clock for which only the wall clock vouches. From plan 7 on, all of it is undone.
type Reboot struct {
	From, To int64
	Undone   int64 // so much of it doesn't count, since the wall clock was set back later
	Missed   int64 // it may have been so much longer, since that clock was set ahead later
}

// Now is the members' present clocks.
type Now struct {
	Clocks  Clocks
	Reboots [][]Reboot // by member, oldest first; nil for wall clocks
}

func (n Now) rebootsOf(member int) []Reboot {
	if n.Reboots == nil {
		return nil
	}
	return n.Reboots[member]
}

// CountsFrom is [Start.Of], plus what the member's clock has gained since then that doesn't count.
func (s Start) CountsFrom(now Now, member int) int64 {
	began, undone := s.Of(member), int64(0)
	for _, r := range now.rebootsOf(member) {
		if began < r.To {
			undone += r.To - max(r.To-r.Undone, began)
		}
	}
	return began + undone
}

// mayHaveMissed returns how much more time a member may have seen in its reboots.
func (s Start) mayHaveMissed(now Now, member int) (millis int64) {
	for _, r := range now.rebootsOf(member) {
		if s.Of(member) < r.To+2*steadyWithin { // a shared start is a little late
			millis += r.Missed
		}
	}
	return millis
}

// Seen returns how much time so many members have each seen pass. It is negative if too few have reached the start.
func (s Start) Seen(now Now, members int) int64 {
	seen := make([]int64, 0, charter.MaxSize)
	for member, clock := range now.Clocks {
		if began := s.CountsFrom(now, member); clock == Unread || clock < began {
			seen = append(seen, -1)
		} else {
			seen = append(seen, int64(min(uint64(clock-began), math.MaxInt64)))
		}
	}
	return charter.NthHighest(seen, members)
}

// passed reports whether to is at least span after from. A liar's clock can be any number.
func passed(from, to, span int64) bool { return to >= from && uint64(to-from) >= uint64(span) }

// IsSetBack reports whether a clock's next reading is so far behind its last that [Book.SetBack] must know.
func IsSetBack(from, to int64) bool { return passed(to, from, steadyWithin) }

// SetBack takes every member's last reading, and the one that a member's clock was set back to. The time that
// it has seen pass still counts, as far as a quorum has seen it too. The rest was a leap, which is now undone.
// A book that is not told only keeps its amounts in the window for longer.
func (b *Book) SetBack(clocks Clocks, member int, to int64) {
	b.setBack(&b.volume, clocks, member, to)
	for i := range b.quotas {
		b.setBack(&b.quotas[i].volume, clocks, member, to)
	}
}

func (b *Book) setBack(v *volume, clocks Clocks, member int, to int64) {
	seen := make([]uint64, len(clocks))
	for i := range v.slices {
		s := &v.slices[i]
		for m, clock := range clocks {
			seen[m] = uint64(clock - min(s.Of(m), clock))
		}
		kept := min(seen[member], charter.NthHighest(seen, b.charter.Quorum()), uint64(b.window()))
		s.setBegan(member, len(clocks), min(s.Of(member), to-int64(kept)))
	}
}

func (s *slice) setBegan(member, members int, clock int64) {
	if s.Clocks = slices.Clone(s.Clocks); s.Clocks == nil {
		s.Clocks = slices.Repeat(Clocks{Unread}, members)
	}
	s.Clocks[member] = clock
}

// Readings is what an epoch knows of the time.
type Readings struct {
	Committed uint64 // the commit point
	Start     Start  // for the amounts up to there
	Voters    Now    // those that were read after it
	All       Now    // every member's that counts
	Steady    bool   // they are not wall clocks
}

// AdvanceBy moves the volume's window to an epoch's clocks. It reports whether a requester has more room.
func (b *Book) AdvanceBy(now Readings) (freed bool) {
	if b.date(&b.volume, now); b.policy.VolumeLimit > 0 {
		b.expire(&b.volume, now.All)
	}
	for i := range b.quotas {
		before := b.quotas[i].sum
		b.advanceQuota(&b.quotas[i], now)
		freed = freed || b.quotas[i].sum < before
	}
	b.quotas = slices.DeleteFunc(b.quotas, func(q quota) bool { return q.sum == 0 })
	return freed
}

func (b *Book) date(v *volume, now Readings) {
	for member, clock := range now.Voters.Clocks {
		// One that missed a slice's vote, and turns out to be slow, counts from now. The newest slice need not
		// have the latest date, since the others' clocks may have been set back.
		if clock == Unread || !v.beganAfter(now.Voters.Clocks, member) {
			continue
		}
		for i := range v.slices {
			v.slices[i].setBegan(member, len(now.Voters.Clocks), min(v.slices[i].Of(member), clock))
		}
	}
	// Wall clocks that were set back can come to the time of an old slice again.
	width, n := b.window()/windowSlices+1, len(v.slices)
	aged := now.Steady && n > 0 && v.slices[n-1].Seen(now.All, b.charter.Quorum()) > width
	v.date(now, width, aged)
}

// beganAfter reports whether some slice began clearly after a member's clock. Every epoch that wakes the treasury asks for each
// voter, so it goes through the slices only if the answer may be yes.
func (v *volume) beganAfter(clocks Clocks, member int) bool {
	if len(v.slices) == 0 || v.latest != nil && !passed(clocks[member], v.latest[member], steadyWithin) {
		return false
	}
	v.latest = slices.Repeat(Clocks{Unread}, len(clocks))
	for i := range v.slices {
		v.latest.raise(v.slices[i].Start)
	}
	return passed(clocks[member], v.latest[member], steadyWithin)
}

func (c Clocks) raise(s Start) {
	for member := range c {
		c[member] = max(c[member], s.Of(member))
	}
}

// raisedTo returns readings that are no earlier than a start's, or nil for nil.
func (c Clocks) raisedTo(s Start) Clocks {
	c = slices.Clone(c)
	c.raise(s)
	return c
}

func (b *Book) expire(v *volume, all Now) {
	n, sum := b.expired(v, all)
	v.slices, v.sum = v.slices[n:], v.sum-sum
}

// expired returns how many slices have left the window, and their sum.
func (b *Book) expired(v *volume, all Now) (n int, sum bitcoin.Amount) {
	for ; n < len(v.slices) && v.slices[n].Seen(all, b.charter.Quorum()) >= b.window(); n++ {
		sum += v.slices[n].amount
	}
	return n, sum
}

// staying returns the members by whose clocks a slice has not left the window.
func (b *Book) staying(s *slice, now Now) (members []int) {
	for member, clock := range now.Clocks {
		if clock != Unread && !passed(s.CountsFrom(now, member), clock, b.window()) {
			members = append(members, member)
		}
	}
	return members
}

// RoomLeft returns what the policy's volume limit leaves. There must be a limit.
func (b *Book) RoomLeft() bitcoin.Amount { return b.policy.VolumeLimit - b.volume.sum }

// MostRoom is like [Book.RoomLeft], but counts no amount that only liars may be keeping in the window.
func (b *Book) MostRoom(voters Now) bitcoin.Amount {
	return b.RoomLeft() + b.doubtful(&b.volume, voters)
}

// doubtful returns the sum of those amounts.
func (b *Book) doubtful(v *volume, voters Now) (room bitcoin.Amount) {
	for i := range v.slices {
		s := &v.slices[i]
		unsure := func(member int) bool {
			return passed(s.CountsFrom(voters, member)-s.mayHaveMissed(voters, member), voters.Clocks[member], b.window())
		}
		if len(slices.DeleteFunc(b.staying(s, voters), unsure)) > b.charter.Liars() {
			break
		}
		room += s.amount
	}
	return room
}

// Behind returns the voters by whose clocks the oldest amount has not left the volume's window.
func (b *Book) Behind(voters Now) []int { return b.behind(&b.volume, voters) }

// BehindOnQuota is [Book.Behind] for a requester's own limit.
func (b *Book) BehindOnQuota(requester int, voters Now) []int {
	if i := b.findQuota(requester); i >= 0 {
		return b.behind(&b.quotas[i].volume, voters)
	}
	return nil
}

func (b *Book) behind(v *volume, voters Now) []int {
	if len(v.slices) == 0 {
		return nil
	}
	return b.staying(&v.slices[0], voters)
}

// saveClocks stores nothing while all clocks agree.
func (b *Book) saveClocks() {
	v := &b.volume
	was := v.timed
	if v.timed = slices.ContainsFunc(v.slices, func(s slice) bool { return s.Clocks != nil }); !v.timed {
		if was {
			b.store.Delete(b.clocksKey())
		}
		return
	}
	b.store.Write(b.clocksKey(), v.appendClocks)
}

func (v *volume) appendClocks(dst []byte) []byte {
	for _, s := range v.slices {
		dst = s.Clocks.Append(codec.AppendInt(dst, len(s.Clocks)))
	}
	return dst
}

func (b *Book) loadClocks() {
	page := b.store.Find(b.clocksKey())
	if b.volume.timed = page != nil; page == nil {
		return
	}
	paged.Decode(b.clocksKey(), page, func(r *codec.Reader) { b.volume.readClocks(r, b.charter.Size()) })
}

func (v *volume) readClocks(r *codec.Reader, members int) {
	for i := range v.slices {
		s := &v.slices[i]
		n := r.Int(members)
		if n != 0 && n != members {
			r.Fail("%d clocks for %d members", n, members)
		}
		s.Clocks = ReadClocks(r, n)
	}
}

func (b *Book) clocksKey() paged.Key { return b.key(4) }

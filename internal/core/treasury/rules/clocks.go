package rules

import (
	"encoding/binary"
	"math"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// The group's time needs a quorum's clocks. With only a quorum up, one slow clock holds it back, and would
// hold the volume's window shut for as long as its error. So under rules 4 a member may also be compared
// with itself: an amount leaves the window once a quorum has each seen that much time pass.

// Clocks has a reading of each member's own clock, or [Unread]. It is never changed, only replaced.
type Clocks []int64

// Unread stands for a member whose clock doesn't count.
const Unread = math.MinInt64

// steadyWithin is the error in a clock, in milliseconds, that is not worth allowing for.
const steadyWithin = 1000

// ifAnySlow returns nil unless a clock is too far behind a time to ignore.
func (c Clocks) ifAnySlow(time int64) Clocks {
	if slices.ContainsFunc(c, func(clock int64) bool { return clock != Unread && passed(clock, time, steadyWithin) }) {
		return c
	}
	return nil
}

// passed reports whether to is at least span after from. A liar's clock can be any number.
func passed(from, to, span int64) bool { return to >= from && uint64(to-from) >= uint64(span) }

// ClockMoved takes two successive readings of a member's clock. If it was set back, the time that the
// member has seen pass so far still counts.
func (b *Book) ClockMoved(member int, from, to int64) {
	if !passed(to, from, steadyWithin) {
		return
	}
	for i := range b.volume.slices {
		s := &b.volume.slices[i]
		began := s.began(member)
		if s.clocks = slices.Clone(s.clocks); s.clocks == nil {
			s.clocks = slices.Repeat(Clocks{Unread}, len(b.members))
		}
		s.clocks[member] = to - (from - min(began, from))
	}
}

// began returns what a member's clock read at the slice's time. If that isn't known, it was no slow one.
func (s *slice) began(member int) int64 {
	if s.clocks == nil || s.clocks[member] == Unread {
		return s.last
	}
	return min(s.clocks[member], s.last)
}

// ExpireBy forgets the amounts that have left the window by each of a quorum's clocks. They must have left it
// by latest too, which liars can't move past every honest clock.
func (b *Book) ExpireBy(clocks Clocks, latest int64) {
	v, window := &b.volume, b.window()
	for b.policy.VolumeLimit > 0 && len(v.slices) > 0 && passed(v.slices[0].last, latest, window) {
		agreeing := 0
		for member, clock := range clocks {
			if clock != Unread && passed(v.slices[0].began(member), clock, window) {
				agreeing++
			}
		}
		if agreeing < b.charter.Quorum() {
			return
		}
		v.slices, v.sum = v.slices[1:], v.sum-v.slices[0].amount
	}
}

// saveClocks stores nothing while all clocks are steady, so earlier rules store what they always did.
func (b *Book) saveClocks() {
	v := &b.volume
	was := v.timed
	if v.timed = slices.ContainsFunc(v.slices, func(s slice) bool { return s.clocks != nil }); !v.timed {
		if was {
			b.store.Delete(b.clocksKey())
		}
		return
	}
	b.store.Write(b.clocksKey(), func(dst []byte) []byte {
		for _, s := range v.slices {
			dst = codec.AppendInt(dst, len(s.clocks))
			for _, clock := range s.clocks {
				dst = binary.AppendUvarint(dst, uint64(clock))
			}
		}
		return dst
	})
}

func (b *Book) loadClocks() {
	page := b.store.Find(b.clocksKey())
	if b.volume.timed = page != nil; page == nil {
		return
	}
	paged.Decode(b.clocksKey(), page, func(r *codec.Reader) {
		for i := range b.volume.slices {
			s := &b.volume.slices[i]
			n := r.Int(len(b.members))
			if n != 0 && n != len(b.members) {
				r.Fail("%d clocks for %d members", n, len(b.members))
			}
			for range n {
				s.clocks = append(s.clocks, int64(r.Uvarint()))
			}
		}
	})
}

func (b *Book) clocksKey() paged.Key { return paged.Key{Space: b.space, Part: 4} }

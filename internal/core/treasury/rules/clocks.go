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
			seen[m] = uint64(clock - min(s.began(m), clock))
		}
		kept := min(seen[member], charter.NthHighest(seen, b.charter.Quorum()), uint64(b.window()))
		s.setBegan(member, len(clocks), min(s.began(member), to-int64(kept)))
	}
}

// began returns what a member's clock read at the slice's time. If that isn't known, it was like the others.
func (s *slice) began(member int) int64 {
	if s.clocks == nil || s.clocks[member] == Unread {
		return s.last
	}
	return s.clocks[member]
}

func (s *slice) setBegan(member, members int, clock int64) {
	if s.clocks = slices.Clone(s.clocks); s.clocks == nil {
		s.clocks = slices.Repeat(Clocks{Unread}, members)
	}
	s.clocks[member] = clock
}

// AdvanceBy moves the volume's window to an epoch's clocks. Voters has the clocks that were read after the
// commit point, and time is among theirs. All has every member's that counts. It reports whether a requester has more room.
func (b *Book) AdvanceBy(time int64, committed uint64, voters, all Clocks) (freed bool) {
	if b.date(&b.volume, time, committed, voters); b.policy.VolumeLimit > 0 {
		b.expire(&b.volume, all)
	}
	for i := range b.quotas {
		before := b.quotas[i].sum
		b.advanceQuota(&b.quotas[i], time, committed, voters, all)
		freed = freed || b.quotas[i].sum < before
	}
	b.quotas = slices.DeleteFunc(b.quotas, func(q quota) bool { return q.sum == 0 })
	return freed
}

func (b *Book) date(v *volume, time int64, committed uint64, voters Clocks) {
	for member, clock := range voters {
		// One that missed a slice's vote, and turns out to be slow, counts from now. The newest slice need not
		// have the latest date, since the others' clocks may have been set back.
		ahead := func(s slice) bool { return passed(clock, s.began(member), steadyWithin) }
		if clock == Unread || !slices.ContainsFunc(v.slices, ahead) {
			continue
		}
		for i := range v.slices {
			v.slices[i].setBegan(member, len(voters), min(v.slices[i].began(member), clock))
		}
	}
	v.date(time, committed, b.window(), voters.ifAnyOff(time))
}

func (b *Book) expire(v *volume, all Clocks) {
	for len(v.slices) > 0 {
		if gone, _ := b.witnesses(&v.slices[0], all); gone < b.charter.Quorum() {
			return
		}
		v.slices, v.sum = v.slices[1:], v.sum-v.slices[0].amount
	}
}

// witnesses returns by how many of the clocks a slice has left the window, and by how many it has not.
func (b *Book) witnesses(s *slice, clocks Clocks) (gone, staying int) {
	for member, clock := range clocks {
		switch {
		case clock == Unread:
		case passed(s.began(member), clock, b.window()):
			gone++
		default:
			staying++
		}
	}
	return gone, staying
}

// RoomLeft returns what the policy's volume limit leaves. There must be a limit.
func (b *Book) RoomLeft() bitcoin.Amount { return b.policy.VolumeLimit - b.volume.sum }

// MostRoom is like [Book.RoomLeft], but counts no amount that only liars may be keeping in the window.
func (b *Book) MostRoom(voters Clocks) bitcoin.Amount {
	return b.RoomLeft() + b.doubtful(&b.volume, voters)
}

// doubtful returns the sum of those amounts.
func (b *Book) doubtful(v *volume, voters Clocks) (room bitcoin.Amount) {
	for i := range v.slices {
		if _, staying := b.witnesses(&v.slices[i], voters); staying > b.charter.Liars() {
			break
		}
		room += v.slices[i].amount
	}
	return room
}

// Behind returns the voters by whose clocks the oldest amount has not left the volume's window.
func (b *Book) Behind(voters Clocks) []int { return b.behind(&b.volume, voters) }

// BehindOnQuota is [Book.Behind] for a requester's own limit.
func (b *Book) BehindOnQuota(requester int, voters Clocks) []int {
	if i := b.findQuota(requester); i >= 0 {
		return b.behind(&b.quotas[i].volume, voters)
	}
	return nil
}

func (b *Book) behind(v *volume, voters Clocks) (members []int) {
	for member, clock := range voters {
		if len(v.slices) > 0 && clock != Unread && !passed(v.slices[0].began(member), clock, b.window()) {
			members = append(members, member)
		}
	}
	return members
}

// saveClocks stores nothing while all clocks are steady.
func (b *Book) saveClocks() {
	v := &b.volume
	was := v.timed
	if v.timed = slices.ContainsFunc(v.slices, func(s slice) bool { return s.clocks != nil }); !v.timed {
		if was {
			b.store.Delete(b.clocksKey())
		}
		return
	}
	b.store.Write(b.clocksKey(), v.appendClocks)
}

func (v *volume) appendClocks(dst []byte) []byte {
	for _, s := range v.slices {
		dst = codec.AppendInt(dst, len(s.clocks))
		for _, clock := range s.clocks {
			dst = binary.AppendUvarint(dst, uint64(clock))
		}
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
		for range n {
			s.clocks = append(s.clocks, int64(r.Uvarint()))
		}
	}
}

func (b *Book) clocksKey() paged.Key { return b.key(4) }

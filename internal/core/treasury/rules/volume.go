package rules

import (
	"encoding/binary"
	"iter"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

const (
	// The window is tracked in this many slices. A change of window can leave more, up to maxSlices.
	windowSlices = 256
	maxSlices    = 2 * windowSlices
	// Past this many uncommitted epochs, the last takes in the later ones.
	maxUndated = 64
	// awaitsLedger is above every epoch and every template's number.
	awaitsLedger = 1 << 63
)

// volume is the amounts that count towards the limit. An amount counts until the last one of its
// slice has left the window, so the limit errs only on the strict side, by at most one slice's time.
type volume struct {
	slices  []slice // oldest first
	undated []undated
	sum     bitcoin.Amount // of both, and of the templates in flight that keep their own: see [Book.Depart]
	timed   bool           // the slices' clocks have a page

	latest Clocks `state:"shared"` // by member: no slice began later by its clock; nil until it is needed
}

type slice struct {
	Start  // of its last amount
	amount bitcoin.Amount
}

// undated is what an epoch spent. The time of that epoch can be long past, since time stands still
// while the group is idle. The votes that commit it were cast later, so their clocks will date it.
//
// After an outage, the money leaves long after those votes. So a template's amount comes here only in the epoch that
// confirms it. Plans before 8 put a whole epoch's here at once, where it awaits the ledger until all its templates are confirmed.
type undated struct {
	epoch  uint64 // or awaitsLedger, and the number after that of its last template
	amount bitcoin.Amount
	open   uint64 // awaiting the ledger: the templates in flight below that number, which no earlier amount counts
}

func (b *Book) window() int64 { return b.policy.VolumeWindow.Milliseconds() }

// Room returns what the policy's volume limit leaves when the clocks read so. There must be a limit.
func (b *Book) Room(at Now) bitcoin.Amount {
	_, expired := b.expired(&b.volume, at)
	return b.RoomLeft() + expired
}

// OldestVolume returns when the oldest amount entered the window, if any has a date.
func (b *Book) OldestVolume() (_ Start, dated bool) { return b.volume.oldest() }

// NewestAmounts yields when the newest dated amount entered the window, for each limit that counts any.
func (b *Book) NewestAmounts() iter.Seq[Start] {
	return func(yield func(Start) bool) {
		newest := func(v *volume) bool { return len(v.slices) == 0 || yield(v.slices[len(v.slices)-1].Start) }
		more := b.policy.VolumeLimit == 0 || newest(&b.volume)
		for i := 0; more && i < len(b.quotas); i++ {
			more = newest(&b.quotas[i].volume)
		}
	}
}

// VolumeFreesIn returns how long after these readings the next amount leaves the window, if any has a date.
func (b *Book) VolumeFreesIn(at Now) (millis int64, dated bool) {
	gone, _ := b.expired(&b.volume, at)
	if gone == len(b.volume.slices) {
		return 0, false
	}
	return b.window() - b.volume.slices[gone].Seen(at, b.charter.Quorum()), true
}

func (v *volume) oldest() (_ Start, dated bool) {
	if len(v.slices) == 0 {
		return Start{}, false
	}
	return v.slices[0].Start, true
}

// CountsVolume reports whether any amount counts towards a limit, or would if there were one.
func (b *Book) CountsVolume() bool { return b.volume.sum > 0 || len(b.quotas) > 0 }

// Depart counts what a template in flight takes from the treasury. The caller stores that, and tells a loaded book again.
func (b *Book) Depart(amount bitcoin.Amount) { b.volume.sum += amount }

// Arrive follows the confirmation of a template that has departed. It reports whether the epoch had no such amount before,
// and so needs votes now.
func (b *Book) Arrive(amount bitcoin.Amount, epoch uint64) (needsVotes bool) {
	v := &b.volume
	i := len(v.undated) - 1
	for i >= 0 && v.undated[i].epoch >= awaitsLedger {
		i--
	}
	if i < 0 && len(v.undated) == maxUndated {
		v.joinSmallest()
	}
	if len(v.undated) < maxUndated && (i < 0 || v.undated[i].epoch != epoch) {
		i, v.undated = len(v.undated), append(v.undated, undated{})
	}
	needsVotes = v.undated[i].epoch != epoch
	v.undated[i] = undated{epoch: epoch, amount: v.undated[i].amount + amount}
	return needsVotes
}

// Spend is [Book.Depart] for plans before 8. [Book.AwaitLedger] must follow in the same epoch.
func (b *Book) Spend(amount bitcoin.Amount, epoch uint64) { b.volume.spend(amount, epoch) }

func (v *volume) spend(amount bitcoin.Amount, epoch uint64) {
	if n := len(v.undated); n == maxUndated && v.undated[n-1].epoch != epoch {
		v.joinSmallest()
	}
	if n := len(v.undated); n == 0 || n < maxUndated && v.undated[n-1].epoch != epoch {
		v.undated = append(v.undated, undated{})
	}
	u := &v.undated[len(v.undated)-1]
	*u, v.sum = undated{epoch: epoch, amount: u.amount + amount}, v.sum+amount
}

// joinSmallest makes a place, from the two smallest neighbours that await the ledger. Were the last to take in
// all later ones, it would wait for far longer than its own payments. The older half may never be confirmed.
func (v *volume) joinSmallest() {
	u, best := v.undated, -1
	for i := len(u) / 2; i+1 < len(u); i++ {
		waiting := min(u[i].epoch, u[i+1].epoch) >= awaitsLedger
		if waiting && (best < 0 || u[i].amount+u[i+1].amount < u[best].amount+u[best+1].amount) {
			best = i
		}
	}
	if best >= 0 {
		u[best+1].amount += u[best].amount
		u[best+1].open += u[best].open
		v.undated = slices.Delete(u, best, best+1)
	}
}

// AwaitLedger keeps what this epoch spent from being dated, until the ledger has the treasury's templates below a
// number. So many of them are in flight.
func (b *Book) AwaitLedger(epoch, below, inFlight uint64) {
	list := b.volume.undated
	if len(list) == 0 || list[len(list)-1].epoch != epoch {
		return
	}
	for _, u := range list {
		inFlight -= u.open
	}
	list[len(list)-1].epoch, list[len(list)-1].open = awaitsLedger|below, inFlight
}

// CountInFlight adds a template that was in flight when the book was saved, or with -1 takes off one that is confirmed.
func (b *Book) CountInFlight(template uint64, sign int) {
	for i := range b.volume.undated {
		if u := &b.volume.undated[i]; u.epoch > awaitsLedger|template {
			u.open += uint64(sign)
			return
		}
	}
}

// InLedger follows an epoch's confirmations, and reports whether an amount now needs its votes. One that never
// leaves holds up no later one.
func (b *Book) InLedger(epoch uint64) (needsVotes bool) {
	for i := range b.volume.undated {
		if u := &b.volume.undated[i]; u.epoch >= awaitsLedger && u.open == 0 {
			u.epoch, needsVotes = epoch, true
		}
	}
	return needsVotes
}

// AwaitsVotes reports whether a change or an amount waits for the commit point to move.
func (b *Book) AwaitsVotes() bool {
	return b.due.since != 0 || b.volume.awaitsVotes() || slices.ContainsFunc(b.quotas, func(q quota) bool { return q.awaitsVotes() })
}

func (v *volume) awaitsVotes() bool {
	return slices.ContainsFunc(v.undated, func(u undated) bool { return u.epoch < awaitsLedger })
}

// Detach makes a copy of a book safe to advance: the original keeps its volume and its graces.
func (b *Book) Detach() {
	b.members, b.quotas = slices.Clone(b.members), slices.Clone(b.quotas)
	b.volume.detach()
	for i := range b.quotas {
		b.quotas[i].detach()
	}
}

func (v *volume) detach() { v.slices, v.undated = slices.Clone(v.slices), slices.Clone(v.undated) }

// date starts the expiry of what is committed. That joins the last slice if their times are alike, unless the slice has aged.
func (v *volume) date(now Readings, width int64, aged bool) {
	waiting := v.undated[:0]
	for _, u := range v.undated {
		if u.epoch > now.Committed {
			waiting = append(waiting, u)
			continue
		}
		if n := len(v.slices); n == 0 || n < maxSlices && (aged || v.slices[n-1].Time/width != now.Start.Time/width) {
			v.slices, aged = append(v.slices, slice{}), false
		}
		s := &v.slices[len(v.slices)-1]
		*s = slice{now.Start, s.amount + u.amount}
		v.latest = v.latest.raisedTo(now.Start)
	}
	v.undated = waiting
}

func (v *volume) append(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(v.slices))
	for _, s := range v.slices {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.Time)), uint64(s.amount))
	}
	return dst
}

func (v *volume) read(r *codec.Reader) {
	for range r.Count(maxSlices, 2) {
		s := slice{Start{Time: int64(r.Uvarint())}, bitcoin.ReadSum(r)}
		v.slices, v.sum = append(v.slices, s), v.sum+s.amount
	}
}

func (v *volume) appendUndated(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(v.undated))
	for _, u := range v.undated {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, u.epoch), uint64(u.amount))
	}
	return dst
}

func (v *volume) readUndated(r *codec.Reader) {
	for range r.Count(maxUndated, 2) {
		u := undated{epoch: r.Uvarint(), amount: bitcoin.ReadSum(r)}
		v.undated, v.sum = append(v.undated, u), v.sum+u.amount
	}
}

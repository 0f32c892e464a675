package treasury

import (
	"iter"

	"quorate/internal/core/treasury/paged"
)

// A cancel or an approval takes a request from the middle of a line, which may have a million. So its number stays
// in the queue, and a page marks it as struck. The first in a queue is never struck. No struck request comes back
// to the same line, and its record is not read again.

// The parts of spaceBacklog, after those of the lines.
const (
	partAlarms uint16 = 0x100 + iota
	partDockets
	partStruck // and one more for each further line

	partCounted   uint16 = 0x200
	partCharged   uint16 = 0x201
	partOvertaken uint16 = 0x202
	partShort     uint16 = 0x203
	partSteady    uint16 = 0x210
	partDeadlines uint16 = 0x211
	partWindows   uint16 = 0x212
	partFloor     uint16 = 0x218
	partDust      uint16 = 0x219
)

func (l *line) struckKey(number uint64) paged.Key {
	return paged.Key{Space: spaceBacklog, Part: partStruck + uint16(l.why), Page: number}
}

func (l *line) isStruck(number uint64) bool {
	return l.struck > 0 && l.store.Find(l.struckKey(number)) != nil
}

// Len returns how many requests are in the line.
func (l *line) Len() uint64 { return l.Queue.Len() - l.struck }

// Pop removes the first request, and returns its number.
func (l *line) Pop() uint64 {
	first := l.Queue.Pop()
	for ; l.struck > 0 && l.isStruck(l.Peek()); l.struck-- {
		l.store.Delete(l.struckKey(l.Queue.Pop()))
	}
	return first
}

// All yields the numbers of the line's requests, in order.
func (l *line) All() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for number := range l.Queue.All() {
			if !l.isStruck(number) && !yield(number) {
				return
			}
		}
	}
}

// takeOut removes a request from its line's queue, wherever it stands. [account.leave] must follow.
func (a *account) takeOut(r *record) {
	why := r.reason()
	l := a.backlog.line(why)
	if l.Peek() == r.number {
		l.Pop()
		a.backlog.moveOn(why)
	} else {
		l.store.Set(l.struckKey(r.number), []byte{1})
		l.struck++
	}
	if l.unseen = min(l.unseen, l.Len()); why == forVolume || why == forQuota { // or its amount would still be kept from new requests
		a.reviewAll(why)
	}
}

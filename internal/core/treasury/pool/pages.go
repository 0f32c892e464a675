package pool

import (
	"encoding/binary"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// Pool 0 has ordinary queues, as every release has stored it. The others are many and mostly small, so theirs are
// inline, and stay encoded while they are not in use.

// smallPool is up to how many coins lie in what [Pool.Save] appends, and so need no page.
const smallPool = 64

// keptOpen is for how many saves of its pool a queue stays decoded after its last use, with the pages that it has read.
const keptOpen = 4

// MaxPools bounds the pools' numbers.
const MaxPools = paged.MaxQueues / queuesInPool

// queuesInPool is at least shelves.
const queuesInPool = 512

type coinQueue = paged.Queue[bitcoin.Coin]

// confirmed returns the queue of a shelf's confirmed coins.
func (p *Pool) confirmed(i int) *coinQueue {
	s := p.shelf(i)
	if s.unused = 0; s.queue != nil {
		return s.queue.Get()
	}
	s.queue = paged.NewBox[coinQueue](p.store)
	q := s.queue.Get()
	if p.number == 0 {
		*q = paged.NewQueue(p.store, paged.Key{Space: p.space, Part: uint16(i)}, &coinFormat)
	} else {
		*q = paged.NewInlineQueue(p.store, paged.Key{Space: p.space, Part: shelves, Page: uint64(p.number)*queuesInPool + uint64(i)}, &coinFormat)
	}
	if s.saved != nil {
		q.Load(codec.NewReader(s.saved))
	}
	return q
}

// Save writes the pages that have changed, and appends what [Pool.Load] needs to dst.
func (p *Pool) Save(dst []byte) []byte {
	was := p.small
	p.small = p.total[Confirmed].count <= smallPool
	for i, box := range p.shelves {
		if box == nil {
			continue
		}
		s, start := box.Get(), len(dst)
		if p.small != was {
			p.confirmed(i)
		}
		var used bool
		if dst, used = p.saveQueue(codec.AppendInt(dst, i+1), s); used {
			dst = binary.AppendUvarint(dst, uint64(s.stock[Confirmed].value))
		} else {
			dst = dst[:start] // a shelf that has only held unconfirmed outputs leaves no trace, as a restart forgets it
		}
	}
	return codec.AppendInt(dst, 0)
}

func (p *Pool) saveQueue(dst []byte, s *shelf) (_ []byte, used bool) {
	if s.queue == nil {
		return append(dst, s.saved...), s.saved != nil
	}
	q, start := s.queue.Get(), len(dst)
	if p.number == 0 {
		return q.Save(dst), q.Used()
	}
	dst = q.SaveWith(dst, p.small)
	if s.unused++; s.unused > keptOpen || p.small {
		if s.queue, s.saved = nil, nil; q.Used() {
			s.saved = slices.Clone(dst[start:])
		}
	}
	return dst, q.Used()
}

// Load resumes a new pool's confirmed coins from what Save appended, which must not change. It reads no page.
// The caller then tells the pool of the unconfirmed outputs again.
func (p *Pool) Load(r *codec.Reader) {
	for i := r.Int(shelves) - 1; i >= 0; i = r.Int(shelves) - 1 {
		s, held := p.shelf(i), stock{}
		if p.number == 0 {
			p.confirmed(i).Load(r)
			held.count = p.confirmed(i).Len()
		} else {
			s.saved, held.count = paged.SkipInline(r)
		}
		held.value = bitcoin.Amount(r.Uvarint())
		for stage := range stages {
			s.stock[stage] = held
			p.total[stage].count += held.count
			p.total[stage].value += held.value
			p.stocked[stage].put(i, held.count > 0)
		}
	}
	p.small = p.total[Confirmed].count <= smallPool
}

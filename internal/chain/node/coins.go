package node

import (
	"cmp"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
)

// coinSet is the coins that an account's blocks have made, shown or not, in order of creation.
// Spent ones stay until the sweep comes by (sweep.go). It holds few pointers, so the garbage
// collector needn't read it.
type coinSet struct {
	pages    []*page // by rising number; new coins go to the last, which is never removed
	numbered map[uint32]*page
	finder   finder

	unsaved int       // how many of the last pages have records that are not on disk
	spends  []coinRef // those that are not on disk
	sweep   sweep
}

// coinRef names a coin for life.
type coinRef struct {
	page uint32
	slot uint16
}

// add appends a coin. Those of one transaction come in a row, by rising index, unless each is single.
func (s *coinSet) add(position uint64, c bitcoin.Coin, at protocol.Place, single bool) coinRef {
	r := record{id: c.TxID, position: position, high: c.Index >> indexBits}
	if single {
		r.id, r.high = singleKey(c.Outpoint), r.high|singleBit
	}
	if len(s.pages) == 0 {
		s.open(&page{})
	}
	p := s.pages[len(s.pages)-1]
	if !p.continues(r.id) {
		if p.next >= pageSlots {
			p = &page{number: p.number + 1}
			s.open(p)
			s.unsaved++
		}
		s.finder.add(&r.id, location{p.number, uint32(len(p.records))})
	}
	p.add(r, p.next, newCoin(c.Index, c.Amount), at)
	p.next, s.unsaved = p.next+1, max(s.unsaved, 1)
	return coinRef{p.number, p.next - 1}
}

func (s *coinSet) open(p *page) {
	if s.numbered == nil {
		s.numbered = map[uint32]*page{}
	}
	s.pages, s.numbered[p.number] = append(s.pages, p), p
}

// recordsFrom returns the page that has coins of a transaction, and its records from the first of
// those on. It returns nil if there is none.
func (s *coinSet) recordsFrom(id *bitcoin.TxID) (*page, []record) {
	at, ok := s.finder.get(id)
	if p := s.numbered[at.page]; ok && p.records[at.record].id == *id {
		return p, p.records[at.record:]
	}
	return nil, nil
}

// has reports whether the set still has coins of a transaction, even spent ones.
func (s *coinSet) has(id bitcoin.TxID) bool {
	p, _ := s.recordsFrom(&id)
	return p != nil
}

// found is a coin of the set.
type found struct {
	ref      coinRef
	amount   bitcoin.Amount
	position uint64
	place    protocol.Place
}

// find returns a coin that the set has, even a spent one.
func (s *coinSet) find(o *bitcoin.Outpoint) (c found, ok bool) {
	if c, ok = s.findUnder(&o.TxID, o); !ok {
		key := singleKey(*o)
		c, ok = s.findUnder(&key, o)
	}
	return c, ok
}

func (s *coinSet) findUnder(key *bitcoin.TxID, o *bitcoin.Outpoint) (c found, ok bool) {
	high := o.Index >> indexBits
	if *key != o.TxID {
		high |= singleBit
	}
	p, records := s.recordsFrom(key)
	for ; len(records) > 0 && records[0].id == *key; records = records[1:] {
		r := &records[0]
		i, ok := slices.BinarySearchFunc(p.coins[r.start:r.end], o.Index&lowIndex, func(c coin, index uint32) int { return cmp.Compare(c.index(), index) })
		if i += int(r.start); ok && r.high == high {
			return found{coinRef{p.number, p.slots[i]}, p.coins[i].amount(), r.position, p.placeOf(uint16(i))}, true
		}
	}
	return found{}, false
}

// free reports whether nothing spends a coin that find once returned.
func (s *coinSet) free(at coinRef) bool {
	p := s.numbered[at.page]
	return p != nil && !p.taken.Test(uint(at.slot))
}

func (s *coinSet) setTaken(at coinRef, taken bool) {
	s.numbered[at.page].taken.SetTo(uint(at.slot), taken)
}

// markSpent passes over a coin whose page is gone.
func (s *coinSet) markSpent(at coinRef) {
	if p := s.numbered[at.page]; p != nil {
		p.spent.Set(uint(at.slot))
	}
}

// freeze returns copies of the pages with coins from positions up to upTo, which later changes don't reach.
func (s *coinSet) freeze(upTo uint64) (frozen []page) {
	for _, p := range s.pages {
		if len(p.records) > 0 && p.records[0].position <= upTo {
			frozen = append(frozen, page{records: p.records, coins: p.coins, slots: p.slots, places: p.places, spent: *p.spent.Clone()})
		}
	}
	return frozen
}

package pool

import (
	"math/bits"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/paged"
)

// Each doubling of value is divided among 2^stepBits shelves.
const (
	stepBits = 3
	shelves  = (52 - stepBits) << stepBits // bitcoin.MaxAmount is below 2^51
)

// shelfOf returns the shelf for coins of this value.
func shelfOf(value bitcoin.Amount) int {
	shift := max(bits.Len64(uint64(value))-stepBits-1, 0)
	return min(shift<<stepBits+int(value>>shift), shelves-1)
}

// floor returns the least value on a shelf.
func floor(shelf int) bitcoin.Amount {
	shift := max(shelf>>stepBits-1, 0)
	return bitcoin.Amount(shelf-shift<<stepBits) << shift
}

// shelfFor returns the lowest shelf on which every coin has at least this value. It may be one
// past the last.
func shelfFor(value bitcoin.Amount) int { return shelfOf(value-1) + 1 }

// stock counts coins.
type stock struct {
	count uint64
	value bitcoin.Amount
}

func (s *stock) add(value bitcoin.Amount, sign int) {
	s.count += uint64(sign)
	s.value += bitcoin.Amount(sign) * value
}

// net returns what the coins are worth if spending one costs this much.
func (s stock) net(cost bitcoin.Amount) bitcoin.Amount {
	return s.value - bitcoin.Amount(s.count)*cost
}

// A shelf holds the confirmed coins of nearly equal value.
type shelf struct {
	stock
	tray uint64 // see trays.go
}

// unconfirmed is a shelf's outputs that are still with their templates.
type unconfirmed struct {
	stock     [stages]stock // those at each stage or an earlier one in the list of stages
	submitted []Ref         // ascending, so that a restart picks the same coins; may hold confirmed ones
	planned   []Ref         // likewise, and may hold submitted ones too
}

// byShelf has an item for some shelves. They lie side by side, so a pool takes little memory and is read in one sweep.
type byShelf[T any] struct {
	set    shelfSet
	before [len(shelfSet{})]uint16 // how many members the earlier words have
	items  *paged.List[T]
}

func (b *byShelf[T]) place(shelf int) int {
	word := uint(shelf) / 64
	return int(b.before[word]) + bits.OnesCount64(b.set[word]&(1<<(uint(shelf)%64)-1))
}

// peek returns an item that exists, for reading.
func (b *byShelf[T]) peek(shelf int) *T { return &b.items.Peek()[b.place(shelf)] }

// get returns an item to change, which it adds if there is none.
func (b *byShelf[T]) get(shelf int) *T {
	place := b.place(shelf)
	if !b.set.has(shelf) {
		b.items.Insert(place, *new(T))
		b.mark(shelf, true)
	}
	return b.items.Get(place)
}

func (b *byShelf[T]) remove(shelf int) {
	b.items.Delete(b.place(shelf))
	b.mark(shelf, false)
}

func (b *byShelf[T]) mark(shelf int, in bool) {
	b.set.put(shelf, in)
	for word := shelf/64 + 1; word < len(b.set); word++ {
		b.before[word] = b.before[word-1] + uint16(bits.OnesCount64(b.set[word-1]))
	}
}

// shelfSet is a set of shelves.
type shelfSet [(shelves + 63) / 64]uint64

func (s *shelfSet) put(shelf int, in bool) {
	if in {
		s[shelf/64] |= 1 << (shelf % 64)
	} else {
		s[shelf/64] &^= 1 << (shelf % 64)
	}
}

func (s *shelfSet) has(shelf int) bool { return s[shelf/64]>>(shelf%64)&1 == 1 }

// from returns the lowest member that is at least shelf, or -1.
func (s *shelfSet) from(shelf int) int {
	for ; shelf < shelves; shelf = shelf&^63 + 64 {
		if rest := s[shelf/64] >> (shelf % 64); rest != 0 {
			return shelf + bits.TrailingZeros64(rest)
		}
	}
	return -1
}

// below returns the highest member that is less than shelf, or -1.
func (s *shelfSet) below(shelf int) int {
	for shelf--; shelf >= 0; shelf = shelf&^63 - 1 {
		if rest := s[shelf/64] << (63 - shelf%64); rest != 0 {
			return shelf - bits.LeadingZeros64(rest)
		}
	}
	return -1
}

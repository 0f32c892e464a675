package bitcoin

import (
	"iter"
	"math"
	"slices"

	"quorate/internal/base/codec"
)

// AppendCoins appends a list of coins. A run of coins that share a txid writes it once.
func AppendCoins(dst []byte, coins []Coin) []byte {
	dst = codec.AppendInt(dst, len(coins))
	var previous *Coin
	for i := range coins {
		dst, previous = coins[i].AppendAfter(dst, previous), &coins[i]
	}
	return dst
}

// AppendAfter appends c as it stands in a list after previous, which is nil for the first.
func (c *Coin) AppendAfter(dst []byte, previous *Coin) []byte {
	return c.appendAt(dst, c.Address, previous)
}

func (c *Coin) appendAt(dst []byte, address uint32, previous *Coin) []byte {
	head := (uint64(address)<<32 | uint64(c.Index)) << 1 // its low bit says whether a txid follows
	if previous != nil && c.TxID.equal(&previous.TxID) {
		dst = codec.AppendUvarint(dst, head)
	} else {
		dst = append(codec.AppendUvarint(dst, head|1), c.TxID[:]...)
	}
	return codec.AppendUvarint(dst, uint64(c.Amount))
}

// equal is ==, which would be a call.
func (id *TxID) equal(other *TxID) bool {
	return *(*[16]byte)(id[:]) == *(*[16]byte)(other[:]) && *(*[16]byte)(id[16:]) == *(*[16]byte)(other[16:])
}

// ReadCoins reads what [AppendCoins] wrote, and refuses more than limit coins.
func ReadCoins(r *codec.Reader, limit int) []Coin {
	n := r.Count(limit, 2)
	if n == 0 {
		return nil
	}
	coins := make([]Coin, n)
	readCoins(r, n, coins)
	if r.Err() != nil {
		return nil
	}
	return coins
}

// readCoins reads n coins, into dst unless that is nil, and reports whether they are in their shortest form.
func readCoins(r *codec.Reader, n int, dst []Coin) (shortest bool) {
	data, at, shortest := r.Peek(), 0, true
	var c Coin
	for i := range n {
		size, short := c.ReadNext(data[at:], i == 0)
		if size == 0 {
			r.Fail("coin %d of a list is cut short, lacks a txid, or has too large an amount", i)
			return false
		}
		at, shortest = at+size, shortest && short
		if dst != nil {
			dst[i] = c
		}
	}
	r.Take(at)
	return shortest
}

// ReadNext replaces a coin of a list with the next, which data begins with. It returns how many bytes that
// took, or 0 if they are malformed, and whether [Coin.AppendAfter] would have written the same.
func (c *Coin) ReadNext(data []byte, first bool) (size int, shortest bool) {
	// Most coins of a run fit one word. Their amount then has seven bytes at most, and can't be too large.
	if head, amount, size := codec.UvarintPair(data); size > 0 && head&1 == 0 && head>>1 <= math.MaxUint32 && !first {
		c.Index, c.Address, c.Amount = uint32(head>>1), 0, Amount(amount)
		return size, size == codec.UvarintSize(head)+codec.UvarintSize(amount)
	}
	head, at := codec.Uvarint(data)
	if at == 0 {
		return 0, false
	}
	shortest = at == codec.UvarintSize(head)
	if head&1 == 1 && len(data) >= at+len(c.TxID) {
		id := (*TxID)(data[at:])
		shortest = shortest && (first || !id.equal(&c.TxID))
		c.TxID, at = *id, at+len(id)
	} else if head&1 == 1 || first {
		return 0, false
	}
	amount, n := codec.Uvarint(data[at:])
	if n == 0 || amount > uint64(MaxAmount) {
		return 0, false
	}
	c.Index, c.Address, c.Amount = uint32(head>>1), uint32(head>>33), Amount(amount)
	return at + n, shortest && n == codec.UvarintSize(amount)
}

// PackedCoins is a list of coins that stays as [AppendCoins] writes it, in about an eighth of the memory.
// It suits lists that are more often passed on or compared than read. The zero value is empty.
type PackedCoins struct {
	count int
	coins []byte
}

// PackCoins returns the packed form of coins.
func PackCoins(coins ...Coin) PackedCoins {
	if len(coins) == 0 {
		return PackedCoins{}
	}
	list := AppendCoins(make([]byte, 0, 48+8*len(coins)), coins)
	return PackedCoins{len(coins), list[codec.UvarintSize(uint64(len(coins))):]}
}

// A Packer makes one list of the coins of several addresses, without a copy of them.
type Packer struct {
	list     PackedCoins
	previous *Coin
}

// NewPacker returns one with room for about so many coins, of so many transactions.
func NewPacker(coins, transactions int) Packer {
	return Packer{list: PackedCoins{coins: make([]byte, 0, 8*coins+40*transactions)}}
}

// Add lists coins as those of an address, whichever they name. They must not change until the last call.
func (p *Packer) Add(coins []Coin, address uint32) {
	dst, previous := p.list.coins, p.previous
	for i := range coins {
		dst, previous = coins[i].appendAt(dst, address, previous), &coins[i]
	}
	p.list, p.previous = PackedCoins{p.list.count + len(coins), dst}, previous
}

// Packed returns the list.
func (p *Packer) Packed() PackedCoins {
	if p.list.count == 0 {
		return PackedCoins{}
	}
	return p.list
}

// ReadPackedCoins accepts what [ReadCoins] does. The result may alias r's input.
func ReadPackedCoins(r *codec.Reader, limit int) PackedCoins {
	p := PackedCoins{count: r.Count(limit, 2)}
	start := *r
	shortest := readCoins(r, p.count, nil)
	if r.Err() != nil || p.count == 0 {
		return PackedCoins{}
	}
	p.coins = start.Take(start.Len() - r.Len())
	if !shortest { // equal lists must have equal bytes
		return PackCoins(slices.Collect(p.All())...)
	}
	return p
}

// ReadPlainCoins is [ReadPackedCoins] for a list in which no coin may name an address.
func ReadPlainCoins(r *codec.Reader, limit int) PackedCoins {
	p := ReadPackedCoins(r, limit)
	for c := range p.All() {
		if c.Address > 0 {
			r.Fail("a coin has too large an index")
			return PackedCoins{}
		}
	}
	return p
}

// Len returns the number of coins.
func (p PackedCoins) Len() int { return p.count }

// Size returns how many bytes the coins take, without their count.
func (p PackedCoins) Size() int { return len(p.coins) }

// Append appends what [AppendCoins] would.
func (p PackedCoins) Append(dst []byte) []byte {
	return append(codec.AppendInt(dst, p.count), p.coins...)
}

// All yields the coins in order.
func (p PackedCoins) All() iter.Seq[Coin] {
	return func(yield func(Coin) bool) {
		var c Coin
		for i, rest := 0, p.coins; i < p.count; i++ {
			size, _ := c.ReadNext(rest, i == 0)
			rest = rest[size:]
			if !yield(c) {
				return
			}
		}
	}
}

package bitcoin

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"quorate/internal/codec"
)

// AppendCoins appends a list of coins. A run of coins that share a txid writes it once.
func AppendCoins(dst []byte, coins []Coin) []byte {
	dst = codec.AppendInt(dst, len(coins))
	for i := range coins {
		c := &coins[i]
		// The index's low bit says whether a txid follows.
		if i > 0 && c.TxID == coins[i-1].TxID {
			dst = binary.AppendUvarint(dst, uint64(c.Index)<<1)
		} else {
			dst = append(binary.AppendUvarint(dst, uint64(c.Index)<<1|1), c.TxID[:]...)
		}
		dst = binary.AppendUvarint(dst, uint64(c.Amount))
	}
	return dst
}

// ReadCoins reads what [AppendCoins] wrote, and refuses more than limit coins.
func ReadCoins(r *codec.Reader, limit int) []Coin {
	n := r.Count(limit, 2)
	if n == 0 {
		return nil
	}
	coins := make([]Coin, n)
	var c Coin
	for i := range coins {
		c.readNext(r, i == 0)
		coins[i] = c
	}
	if r.Err() != nil {
		return nil
	}
	return coins
}

// readNext replaces a coin of a list with the next, and returns the size of that one's shortest encoding.
func (c *Coin) readNext(r *codec.Reader, first bool) (size int) {
	head := r.Uvarint()
	switch {
	case head>>1 > math.MaxUint32:
		r.Fail("coin index %d is too large", head>>1)
	case head&1 == 1:
		previous := c.TxID
		r.Fill(c.TxID[:])
		if first || c.TxID != previous {
			size = len(c.TxID)
		}
	case first:
		r.Fail("the first coin has no txid")
	}
	c.Index, c.Amount = uint32(head>>1), ReadAmount(r)
	return size + uvarintSize(head) + uvarintSize(uint64(c.Amount))
}

func uvarintSize(v uint64) int { return (bits.Len64(v|1) + 6) / 7 }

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
	return PackedCoins{len(coins), list[uvarintSize(uint64(len(coins))):]}
}

// ReadPackedCoins accepts what [ReadCoins] does. The result may alias r's input.
func ReadPackedCoins(r *codec.Reader, limit int) PackedCoins {
	p := PackedCoins{count: r.Count(limit, 2)}
	start, shortest := *r, 0
	var c Coin
	for i := range p.count {
		shortest += c.readNext(r, i == 0)
	}
	if r.Err() != nil || p.count == 0 {
		return PackedCoins{}
	}
	p.coins = start.Take(start.Len() - r.Len())
	if len(p.coins) > shortest { // equal lists must have equal bytes
		return PackCoins(slices.Collect(p.All())...)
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
		r := codec.NewReader(p.coins)
		var c Coin
		for i := range p.count {
			c.readNext(r, i == 0)
			if !yield(c) {
				return
			}
		}
	}
}

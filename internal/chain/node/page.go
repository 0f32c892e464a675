package node

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

const (
	// A coin has this many low bits of its output index, and its record has the rest. That leaves
	// 51 bits for the amount, which hold [bitcoin.MaxAmount].
	indexBits = 13
	lowIndex  = 1<<indexBits - 1

	// pageSlots closes a page. One transaction's coins stay together, and 16 bits can number those too.
	pageSlots        = 4096
	_         uint16 = pageSlots + ledger.MaxDeposit
)

// page holds coins that were made one after another. Each keeps its slot for life, so that a spend
// can name it however often the page is rewritten. Elements of its slices never change.
type page struct {
	number  uint32
	next    uint16 // the first slot that was never used
	records []record
	coins   []coin
	slots   []uint16         // of the coins
	places  []protocol.Place // likewise, or nil while all are zero
	taken   bitset.BitSet    // by slot: a transaction spends it, confirmed or not
	spent   bitset.BitSet    // by slot: a block that has been shown spends it

	saved, parts int // how many records are on disk, and under how many keys
}

// record is coins of one transaction. A deposit has several in a row if it straddles entries, or if
// its indexes are far apart.
type record struct {
	id         bitcoin.TxID
	position   uint64
	high       uint32 // the rest of their indexes, and [singleBit]
	start, end uint16 // in the page's coins, by rising index
}

// singleBit marks a record of one coin, whose id is its [singleKey]. Those at the account's own address never are.
const singleBit = 1 << 31

// singleKey stands in for the txid of a coin that is filed by itself, and gives the txid back if applied again. The
// outputs of one transaction to several addresses of a group arrive at different times, so they can't share a key.
func singleKey(o bitcoin.Outpoint) bitcoin.TxID {
	mask := sha256.Sum256(binary.BigEndian.AppendUint32(nil, o.Index))
	subtle.XORBytes(mask[:], mask[:], o.TxID[:])
	return mask
}

// coin is an amount above the low bits of an output index.
type coin uint64

func newCoin(index uint32, amount bitcoin.Amount) coin {
	return coin(amount)<<indexBits | coin(index&lowIndex)
}

func (c coin) index() uint32          { return uint32(c & lowIndex) }
func (c coin) amount() bitcoin.Amount { return bitcoin.Amount(c >> indexBits) }

// continues reports whether the page's last record is of this transaction.
func (p *page) continues(id bitcoin.TxID) bool {
	return len(p.records) > 0 && p.records[len(p.records)-1].id == id
}

// add appends a coin of a record like r, to the last one if that is alike.
func (p *page) add(r record, slot uint16, c coin, at protocol.Place) {
	if last := len(p.records) - 1; !p.continues(r.id) || p.records[last].position != r.position || p.records[last].high != r.high {
		r.start = uint16(len(p.coins))
		p.records = append(p.records, r)
	}
	if p.places == nil && at != (protocol.Place{}) {
		p.places = make([]protocol.Place, len(p.coins), cap(p.coins)+1)
	}
	if p.places != nil {
		p.places = append(p.places, at)
	}
	p.coins, p.slots = append(p.coins, c), append(p.slots, slot)
	p.records[len(p.records)-1].end = uint16(len(p.coins))
}

// placeOf returns where coin i lies.
func (p *page) placeOf(i uint16) (at protocol.Place) {
	if p.places != nil {
		at = p.places[i]
	}
	return at
}

// leads reports whether record i is the first of its transaction.
func (p *page) leads(i int) bool { return i == 0 || p.records[i-1].id != p.records[i].id }

// unspent yields each record with each of its coins that is not spent, as an offset in p.coins.
func (p *page) unspent(yield func(*record, uint16) bool) {
	for i := range p.records {
		r := &p.records[i]
		for j := r.start; j < r.end; j++ {
			if !p.spent.Test(uint(p.slots[j])) && !yield(r, j) {
				return
			}
		}
	}
}

// appendUnspent appends the unspent coins that entries up to upTo made at the account's own address.
func (p *page) appendUnspent(coins []bitcoin.Coin, upTo uint64) []bitcoin.Coin {
	for r, i := range p.unspent {
		if c := p.coins[i]; r.position <= upTo && p.placeOf(i) == (protocol.Place{}) {
			coins = append(coins, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: r.id, Index: r.high<<indexBits | c.index()}, Amount: c.amount()})
		}
	}
	return coins
}

// measure returns how many of the page's coins are unspent, and how many records they are in.
func (p *page) measure() (records, coins int) {
	var last *record
	for r := range p.unspent {
		if coins++; r != last {
			records, last = records+1, r
		}
	}
	return records, coins
}

// compacted returns the page without its spent coins, and with no room to spare.
func (p *page) compacted() *page {
	records, coins := p.measure()
	q := &page{number: p.number, next: p.next, taken: p.taken, parts: p.parts}
	q.reserve(records, coins)
	for r, i := range p.unspent {
		q.add(*r, p.slots[i], p.coins[i], p.placeOf(i))
	}
	return q
}

func (p *page) reserve(records, coins int) {
	p.records, p.coins, p.slots = slices.Grow(p.records, records), slices.Grow(p.coins, coins), slices.Grow(p.slots, coins)
}

// appendPart encodes the records that are not saved. Positions and slots are steps from the last.
func (p *page) appendPart(dst []byte) []byte {
	records, coins := p.records[p.saved:], 0
	if len(records) > 0 {
		coins = len(p.coins) - int(records[0].start)
	}
	dst = codec.AppendInt(codec.AppendInt(codec.AppendInt(dst, int(p.next)), len(records)), coins)
	var (
		position uint64
		slot     uint16
	)
	for _, r := range records {
		dst = binary.AppendUvarint(append(dst, r.id[:]...), r.position-position)
		dst = codec.AppendInt(codec.AppendInt(dst, int(r.high)), int(r.end-r.start))
		for i := r.start; i < r.end; i++ {
			dst = binary.AppendUvarint(codec.AppendInt(dst, int(p.slots[i]-slot)), uint64(p.coins[i]))
			slot = p.slots[i]
		}
		position = r.position
	}
	for i := len(p.coins) - coins; i < len(p.places); i++ {
		dst = protocol.AppendPlace(dst, p.places[i])
	}
	return dst
}

// readPart adds what appendPart encoded.
func (p *page) readPart(in *codec.Reader) {
	p.next = uint16(in.Int(math.MaxUint16))
	records := in.Int(int(p.next))
	p.reserve(records, in.Int(int(p.next)))
	first := len(p.coins)
	var (
		r    record
		slot uint16
	)
	for range records {
		in.Fill(r.id[:])
		r.position, r.high, r.start = r.position+in.Uvarint(), uint32(in.Uvarint()), uint16(len(p.coins))
		for range in.Int(max(int(p.next)-len(p.coins), 0)) {
			slot += uint16(in.Uvarint())
			p.slots, p.coins = append(p.slots, slot), append(p.coins, coin(in.Uvarint()))
		}
		r.end = uint16(len(p.coins))
		p.records = append(p.records, r)
	}
	if placed := in.Len() > 0; placed || p.places != nil {
		p.places = append(p.places, make([]protocol.Place, len(p.coins)-len(p.places))...)
		for i := first; placed && i < len(p.places); i++ {
			p.places[i] = protocol.ReadPlace(in)
		}
	}
	p.saved, p.parts = len(p.records), p.parts+1
}

package plan

import (
	"hash/maphash"
	"math/bits"

	"quorate/internal/base/bitcoin"
)

// txidIndex finds templates in flight by their txid. It is a cache, which the plan never touches: a search
// first adds the templates planned since the last. A slot is only a hint that the template must bear out,
// so confirmed ones needn't be removed. They go when the table is full, and is built again.
type txidIndex struct {
	slots   []uint64 // by open addressing: a template's number plus one, above tagBits of the hash
	used    uint64
	indexed uint64 // templates from here on have no slot
	guess   uint64 // the ledger shows templates mostly in runs, so the one after the last found
}

const tagBits = 16

// txidSeed keeps a requester from choosing txids that crowd one part of the table.
var txidSeed = maphash.MakeSeed()

func (x *txidIndex) find(fs *flights, txid bitcoin.TxID) (n uint64, ok bool) {
	matches := func(n uint64) bool {
		f := fs.get(n)
		return f != nil && f.txid == txid
	}
	if matches(x.guess) {
		x.guess++
		return x.guess - 1, true
	}
	x.catchUp(fs)
	for i, tag := x.home(hashTxID(&txid)); x.slots[i] != 0; i = x.after(i) {
		n := x.slots[i]>>tagBits - 1
		if uint16(x.slots[i]) == tag && matches(n) {
			x.guess = n + 1
			return n, true
		}
	}
	return 0, false
}

// catchUp leaves at least a quarter of the slots empty.
func (x *txidIndex) catchUp(fs *flights) {
	if 4*(x.used+fs.next-x.indexed) >= 3*uint64(len(x.slots)) {
		*x = txidIndex{slots: make([]uint64, 2<<bits.Len64(fs.count+flightsInPage)), guess: x.guess}
	}
	for p, members := range fs.pagesOf(Span{x.indexed, fs.next}) {
		for members &^= p.confirmed; members != 0; members &= members - 1 {
			member := uint64(bits.TrailingZeros64(members))
			i, tag := x.home(p.hashes[member])
			for x.slots[i] != 0 {
				i = x.after(i)
			}
			x.slots[i] = (p.first+member+1)<<tagBits | uint64(tag)
			x.used++
		}
	}
	x.indexed = fs.next
}

func hashTxID(txid *bitcoin.TxID) uint64 { return maphash.Bytes(txidSeed, txid[:]) }

func (x *txidIndex) home(hash uint64) (slot int, tag uint16) {
	return int(hash>>tagBits) & (len(x.slots) - 1), uint16(hash)
}

func (x *txidIndex) after(slot int) int { return (slot + 1) & (len(x.slots) - 1) }

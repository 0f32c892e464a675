package treasury

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// A treasury finds a screened deposit by its coin in a hash table, which grows by one bucket at a time (linear hashing).
// The number of buckets follows from the number of deposits. A bucket is a page of entries, or no page if it is empty.

const (
	coinsInBucket = 32 // on average
	coinEntrySize = 8  // the coin's hash, and then the deposit's number
)

// coinHash has the group's key in it, so that a depositor can't choose coins that fill one bucket.
func (a *account) coinHash(coin bitcoin.Outpoint) uint32 {
	hash := sha256.Sum256(appendNumbers(slices.Concat(a.flights.tagKey[:], coin.TxID[:]), uint64(coin.Index)))
	return binary.BigEndian.Uint32(hash[:])
}

func (a *account) lastBucket() uint32 { return uint32(a.screening.count / coinsInBucket) }

// bucketOf goes by a hash's low bits, and by one fewer if that bucket has yet to be split off.
func bucketOf(hash, last uint32) uint32 {
	mask := uint32(1)<<bits.Len32(last) - 1
	if hash&mask > last {
		mask >>= 1
	}
	return hash & mask
}

func (a *account) bucketKey(bucket uint32) paged.Key {
	return paged.Key{Space: spaceBooks, Part: partDenseScreenedCoins, Page: paged.Dense(a.number, uint64(bucket))}
}

// coinEntries yields the hashes and numbers in a bucket.
func (a *account) coinEntries(bucket uint32) iter.Seq2[uint32, uint32] {
	page := a.records.store.Find(a.bucketKey(bucket))
	if len(page)%coinEntrySize != 0 {
		paged.Corrupt("page %v is cut short", a.bucketKey(bucket))
	}
	return func(yield func(hash, number uint32) bool) {
		for entry := range slices.Chunk(page, coinEntrySize) {
			if !yield(binary.BigEndian.Uint32(entry), binary.BigEndian.Uint32(entry[4:])) {
				return
			}
		}
	}
}

func appendCoinEntry(dst []byte, hash, number uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, hash), number)
}

// indexNewest enters the deposit that has just raised the count.
func (a *account) indexNewest(coin bitcoin.Outpoint) {
	if !a.agreed.has(denseKeys) {
		_, key := a.seekScattered(coin)
		a.records.store.Set(key, appendNumbers(nil, uint64(a.number), a.screening.count))
		return
	}
	if a.screening.count%coinsInBucket == 0 {
		a.splitOff(a.lastBucket())
	}
	a.index(coin, a.screening.count)
}

func (a *account) index(coin bitcoin.Outpoint, number uint64) {
	hash := a.coinHash(coin)
	key := a.bucketKey(bucketOf(hash, a.lastBucket()))
	a.records.store.Set(key, slices.Concat(a.records.store.Find(key), appendCoinEntry(nil, hash, uint32(number))))
}

// splitOff gives a new last bucket its entries.
func (a *account) splitOff(last uint32) {
	from := bucketOf(last, last-1)
	var kept, moved []byte
	for hash, number := range a.coinEntries(from) {
		if bucketOf(hash, last) == last {
			moved = appendCoinEntry(moved, hash, number)
		} else {
			kept = appendCoinEntry(kept, hash, number)
		}
	}
	a.records.store.Set(a.bucketKey(from), kept)
	a.records.store.Set(a.bucketKey(last), moved)
}

func (a *account) findScreened(coin bitcoin.Outpoint) (_ Screened, found bool) {
	if !a.hasScreened {
		return Screened{}, false
	}
	wanted := a.coinHash(coin)
	for hash, number := range a.coinEntries(bucketOf(wanted, a.lastBucket())) {
		if hash != wanted {
			continue
		}
		if s := a.getScreened(uint64(number)); s.Outpoint == coin {
			return s, true
		}
	}
	if !a.agreed.has(denseKeys) || a.roster.rekeying.deposits > 0 {
		if number, _ := a.seekScattered(coin); number != 0 {
			return a.getScreened(number), true
		}
	}
	return Screened{}, false
}

// seekScattered searches the index from before [denseKeys]. It returns a coin's number, or else 0 and the free key for it.
// A key has only 64 bits of the coin's hash, so a coin whose key is taken gets the next.
func (a *account) seekScattered(coin bitcoin.Outpoint) (number uint64, key paged.Key) {
	name := appendNumbers(append([]byte(nil), coin.TxID[:]...), uint64(coin.Index), uint64(a.number))
	hash := sha256.Sum256(name)
	for key = (paged.Key{Space: spaceBooks, Part: partScreenedCoins, Page: binary.BigEndian.Uint64(hash[:])}); ; key.Page++ {
		if a.records.store.Find(key) == nil {
			return 0, key
		}
		var treasury uint64
		a.records.store.Read(key, func(r *codec.Reader) { treasury, number = r.Uvarint(), r.Uvarint() })
		if treasury == uint64(a.number) && a.getScreened(number).Outpoint == coin {
			return number, key
		}
	}
}

package shalanes

import (
	"crypto/sha512"
	"encoding/binary"
	"sync"
)

const longLanes = 8

// These are [Word], [State] and [Block] for SHA-512.
type (
	longWord  = [longLanes]uint64
	longState [8]longWord
	longBlock [16]longWord
)

// ShortMessage is the size of the messages of [HMAC512], which is that of a step of BIP 32.
const ShortMessage = 37

var longInitial = longState{
	inAll(0x6a09e667f3bcc908), inAll(0xbb67ae8584caa73b), inAll(0x3c6ef372fe94f82b), inAll(0xa54ff53a5f1d36f1),
	inAll(0x510e527fade682d1), inAll(0x9b05688c2b3e6c1f), inAll(0x1f83d9abfb41bd6b), inAll(0x5be0cd19137e2179),
}

func inAll(x uint64) longWord { return longWord{x, x, x, x, x, x, x, x} }

type hmacRoom struct {
	block        longBlock
	inner, outer longState
	key          [4]longWord
	message      [5]longWord // with the padding's first byte
}

var hmacRooms = sync.Pool{New: func() any { return new(hmacRoom) }}

// HMAC512 sets each of sums to the HMAC-SHA-512 of its key and message, eight at a time. It needs at least AVX2.
func HMAC512(sums [][sha512.Size]byte, input func(i int) (key *[32]byte, message [ShortMessage]byte)) {
	r := hmacRooms.Get().(*hmacRoom)
	defer hmacRooms.Put(r)
	for first := 0; first < len(sums); first += longLanes {
		group := sums[first:min(first+longLanes, len(sums))]
		for lane := range group {
			key, message := input(first + lane)
			padded := [8 * len(r.message)]byte{ShortMessage: 0x80}
			copy(padded[:], message[:])
			setLane(r.key[:], lane, key[:])
			setLane(r.message[:], lane, padded[:])
		}
		r.hash(&r.inner, 0x3636363636363636, r.message[:], ShortMessage)
		r.hash(&r.outer, 0x5c5c5c5c5c5c5c5c, r.inner[:], sha512.Size)
		for lane := range group {
			for i := range r.outer {
				binary.BigEndian.PutUint64(group[lane][8*i:], r.outer[i][lane])
			}
		}
	}
}

func setLane(words []longWord, lane int, b []byte) {
	for i := range words {
		words[i][lane] = binary.BigEndian.Uint64(b[8*i:])
	}
}

// hash sets state to the hash of the padded key and a message of so many bytes. If those end within
// a word, that must have the padding's first byte.
func (r *hmacRoom) hash(state *longState, pad uint64, message []longWord, size uint64) {
	padding := inAll(pad)
	for i := range r.block {
		r.block[i] = padding
	}
	for i := range r.key {
		for lane, word := range &r.key[i] {
			r.block[i][lane] ^= word
		}
	}
	*state = longInitial
	compressLong(state, &r.block)

	clear(r.block[copy(r.block[:], message):])
	if size%8 == 0 {
		r.block[size/8] = inAll(1 << 63)
	}
	r.block[len(r.block)-1] = inAll(8 * (sha512.BlockSize + size))
	compressLong(state, &r.block)
}

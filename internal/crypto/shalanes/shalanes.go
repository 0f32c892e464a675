// Package shalanes computes the SHA-256 of many messages, 16 at a time where the processor has AVX-512.
// That is known as multi-buffer hashing. With only the SHA instructions, or with few messages of like length, it
// takes two at a time. The rest go to crypto/sha256. The results are the same.
// Messages stay in its memory, so only [Compress] may be given a secret.
//
// journal/other-half.md and journal/lanes-with-avx2.md have the figures.
package shalanes

//go:generate go run ./gen -out kernel_amd64.s

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
)

// Hash is a SHA-256 hash.
type Hash = [sha256.Size]byte

// Word is one word of SHA-256 in each lane.
type Word = [lanes]uint32

// State is the state of SHA-256 in each lane, and Block is a block of each lane's message.
type (
	State [8]Word
	Block [16]Word
)

// Message appends message i to dst. It is called for each i in ascending order, and may read hash i,
// which has not been written by then.
type Message func(dst []byte, i int) []byte

const (
	lanes = 16
	// breakEven is about how many blocks crypto/sha256 hashes in the time that the lanes take for one each.
	breakEven = 5
	// maxKept is the largest buffer that a lane keeps between calls.
	maxKept = 64 << 10
)

// Sum sets each of hashes to that of its message.
func Sum(hashes []Hash, message Message) { sumAll(hashes, message, false) }

// SumTwice sets each of hashes to the hash of its message's hash, as Bitcoin does.
func SumTwice(hashes []Hash, message Message) { sumAll(hashes, message, true) }

// SumUneven returns the hashes of n messages whose sizes differ widely. The lanes wait for their longest,
// so it takes the messages in order of size. Any measure of that will do, up to 32 bits.
func SumUneven(n int, size func(i int) int, message func(dst []byte, i int) []byte) []Hash {
	order := make([]uint64, n)
	for i := range order {
		order[i] = uint64(size(i))<<32 | uint64(i)
	}
	slices.Sort(order)
	room := make([]Hash, 2*n)
	hashes, sorted := room[:n:n], room[n:]
	Sum(sorted, func(dst []byte, i int) []byte { return message(dst, int(uint32(order[i]))) })
	for i := range sorted {
		hashes[uint32(order[i])] = sorted[i]
	}
	return hashes
}

type workspace struct {
	sums     [lanes]Hash
	messages [lanes][]byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func sumAll(hashes []Hash, message Message, twice bool) {
	w := workspaces.Get().(*workspace)
	defer w.release()
	for first := 0; first < len(hashes); first += lanes {
		group := hashes[first:min(first+lanes, len(hashes))]
		total, most := 0, 0
		for i := range group {
			w.messages[i] = message(w.messages[i][:0], first+i)
			n := blocksOf(w.messages[i])
			total, most = total+n, max(most, n)
		}
		if available && total >= breakEven*most {
			w.sumInLanes(group, most, twice)
		} else {
			w.sumInPairs(group, twice)
		}
	}
}

func (w *workspace) sumInPairs(group []Hash, twice bool) {
	for i := 0; i < len(group); i++ {
		if n := blocksOf(w.messages[i]); pairsAvailable && i+1 < len(group) && blocksOf(w.messages[i+1]) == n {
			sumPair((*[2]Hash)(group[i:]), w.pad(i, n), w.pad(i+1, n), n, twice)
			i++
		} else if group[i] = sha256.Sum256(w.messages[i]); twice {
			group[i] = sha256.Sum256(group[i][:])
		}
	}
}

// pad ends message i as SHA-256 does, and returns its start. From there so many blocks may be read.
func (w *workspace) pad(i, readable int) *byte {
	size, n := len(w.messages[i]), blocksOf(w.messages[i])
	if room := (readable + 1) * sha256.BlockSize; cap(w.messages[i]) < room {
		w.messages[i] = slices.Grow(w.messages[i], room-size)
	}
	padded := w.messages[i][:cap(w.messages[i])]
	*(*[sha256.BlockSize]byte)(padded[size:]) = [sha256.BlockSize]byte{0x80}
	binary.BigEndian.PutUint64(padded[n*sha256.BlockSize-8:], 8*uint64(size))
	return &padded[0]
}

// blocksOf counts the padding too, which is at least a byte and the length.
func blocksOf(message []byte) int { return (len(message)+8)/sha256.BlockSize + 1 }

func (w *workspace) sumInLanes(group []Hash, most int, twice bool) {
	var starts [lanes]*byte
	var blocks [lanes]uint32
	for i := range group {
		starts[i], blocks[i] = w.pad(i, most), uint32(blocksOf(w.messages[i]))
	}
	for i := len(group); i < lanes; i++ {
		starts[i] = starts[0]
	}
	sum(&w.sums, &starts, &blocks, most, twice)
	copy(group, w.sums[:])
}

func (w *workspace) release() {
	for i, m := range w.messages {
		if cap(m) > maxKept {
			w.messages[i] = nil
		}
	}
	workspaces.Put(w)
}

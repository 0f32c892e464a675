//go:build !purego

package shalanes

import "golang.org/x/sys/cpu"

var available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

var pairsAvailable = cpu.X86.HasAVX2 && extendedFeatures()&featureSHA != 0

const featureSHA = 1 << 29 // package cpu doesn't tell it

// extendedFeatures returns EBX of CPUID's leaf 7, which every processor with AVX2 has.
func extendedFeatures() uint32

// sum hashes a padded message in each lane, of that lane's number of blocks, and then the result if twice
// is set. It reads the most blocks from every lane, which must be at least one.
//
//go:noescape
func sum(sums *[lanes]Hash, messages *[lanes]*byte, blocks *[lanes]uint32, most int, twice bool)

// sumPair is sum for two padded messages of as many blocks.
//
//go:noescape
func sumPair(sums *[2]Hash, a, b *byte, blocks int, twice bool)

// Compress is SHA-256's compression function in each lane, in constant time. It spoils the block, and needs at least AVX2.
func Compress(state *State, block *Block) {
	if available {
		compressAVX512(&state[0][0], &block[0][0])
		return
	}
	compressAVX2(&state[0][0], &block[0][0])
	compressAVX2(&state[0][lanes/2], &block[0][lanes/2])
}

//go:noescape
func compressAVX512(state, block *uint32)

//go:noescape
func compressAVX2(state, block *uint32)

// compressLong is [Compress] for SHA-512.
func compressLong(state *longState, block *longBlock) {
	if available {
		compressLongAVX512(&state[0][0], &block[0][0])
		return
	}
	compressLongAVX2(&state[0][0], &block[0][0])
	compressLongAVX2(&state[0][longLanes/2], &block[0][longLanes/2])
}

//go:noescape
func compressLongAVX512(state, block *uint64)

//go:noescape
func compressLongAVX2(state, block *uint64)

//go:build !amd64 || purego

package shalanes

var available, pairsAvailable = false, false

func sum(*[lanes]Hash, *[lanes]*byte, *[lanes]uint32, int, bool) {
	panic("shalanes: this build has no kernel")
}

func sumPair(*[2]Hash, *byte, *byte, int, bool) {
	panic("shalanes: pairs are used where they are not available")
}

// Compress needs at least AVX2.
func Compress(*State, *Block) { panic("shalanes: Compress is used where it is not available") }

func compressLong(*longState, *longBlock) {
	panic("shalanes: HMAC512 is used where it is not available")
}

//go:build !amd64 || purego

package shalanes

var available = false

func sum(*[lanes]Hash, *[lanes]*byte, *[lanes]uint32, int, bool) {
	panic("shalanes: this build has no kernel")
}

// Compress needs at least AVX2.
func Compress(*State, *Block) { panic("shalanes: Compress is used where it is not available") }

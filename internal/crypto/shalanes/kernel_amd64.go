//go:build !purego

package shalanes

import "golang.org/x/sys/cpu"

var available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

// sum hashes a padded message in each lane, of that lane's number of blocks, and then the result if twice
// is set. It reads the most blocks from every lane, which must be at least one.
//
//go:noescape
func sum(sums *[lanes]Hash, messages *[lanes]*byte, blocks *[lanes]uint32, most int, twice bool)

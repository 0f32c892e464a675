//go:build !amd64 || purego

package lanes

// Available reports whether this processor and this build can run the lanes.
var Available = false

// IFMA reports whether the lanes use AVX-512 IFMA.
var IFMA = false

const unavailable = "lanes: used where it is not available"

func mul(_, _, _ *vec, _ int)                                   { panic(unavailable) }
func sqr(_, _ *vec, _ int)                                      { panic(unavailable) }
func sub(_, _, _ *vec, _ *limbs, _ int)                         { panic(unavailable) }
func subTwice(_, _, _, _ *vec, _ *limbs, _ int)                 { panic(unavailable) }
func pick(_, _ *vec, _ *[lanes]uint64, _ *row, _ *limbs, _ int) { panic(unavailable) }
func gather(_, _ *vec, _, _ **Point, _ *bool, _ *limbs, _ int)  { panic(unavailable) }

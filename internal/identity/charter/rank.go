package charter

import "slices"

// NthHighest ranks one value for each member, and counts from 1. So the result is a value that at
// least n members have reached. It leaves values as they are.
func NthHighest[T ~int64 | ~uint64](values []T, n int) T {
	var room [MaxSize]T
	sorted := append(room[:0], values...)
	slices.Sort(sorted)
	return sorted[len(sorted)-n]
}

// Package prefetch asks the processor for memory that is about to be used. Misses of its cache then overlap,
// where code that follows pointers would wait for each in turn. Nothing here changes any result.
package prefetch

import "unsafe"

// maxBytes bounds one call, since a long slice is seldom read whole.
const maxBytes = 4 << 10

// Value fetches all of a value, unless p is nil.
func Value[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), min(unsafe.Sizeof(*p), maxBytes)) //nolint:gosec // it is never read
	}
}

// Between fetches a struct's fields, from one up to a later one.
func Between[A, B any](from *A, to *B) {
	lines(unsafe.Pointer(from), min(uintptr(unsafe.Pointer(to))-uintptr(unsafe.Pointer(from)), maxBytes)) //nolint:gosec // it is never read
}

// Slice fetches a slice's elements.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), maxBytes)) //nolint:gosec // it is never read
	}
}

// String fetches a string's bytes.
func String(s string) {
	if s != "" {
		lines(unsafe.Pointer(unsafe.StringData(s)), min(uintptr(len(s)), maxBytes)) //nolint:gosec // it is never read
	}
}

// End fetches the place of a slice's next element, if it has room for one.
func End[T any](s []T) {
	if len(s) < cap(s) {
		Slice(s[len(s) : len(s)+1])
	}
}

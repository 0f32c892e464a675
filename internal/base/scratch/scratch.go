// Package scratch lends buffers for work that ends within one call. New memory must be cleared, and is never
// in the processor's cache. A borrowed buffer often is.
package scratch

import "sync"

// maxKept is the largest buffer that is lent again.
const maxKept = 512 << 10

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Get returns an empty buffer. If it grows, store the larger one in its place.
func Get() *[]byte { return buffers.Get().(*[]byte) }

// Put takes a buffer back. Nothing may refer to its bytes afterwards, and they must not be secret.
func Put(b *[]byte) {
	if cap(*b) <= maxKept {
		*b = (*b)[:0]
		buffers.Put(b)
	}
}

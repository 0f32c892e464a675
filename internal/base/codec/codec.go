// Package codec reads the binary formats that signers store and exchange.
//
// Writers append with encoding/binary and [AppendBytes]. A [Reader] undoes that and keeps its
// first error, so a decoder reads every field and checks once, with [Reader.Close].
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

// ErrMalformed is wrapped by every error of a Reader.
var ErrMalformed = errors.New("malformed data")

// AppendBytes appends b behind its length.
func AppendBytes[T ~[]byte | ~string](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// AppendInt appends a count or an index, which must not be negative.
func AppendInt(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }

// AppendBool appends one byte, 0 or 1.
func AppendBool(dst []byte, v bool) []byte {
	if v {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// Reader consumes a byte slice. After an error every method returns zero.
// Slices that it returns alias the input.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader over b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail records a decoder's own objection, unless there is an earlier one.
func (r *Reader) Fail(format string, args ...any) {
	if r.err == nil {
		r.rest, r.err = nil, fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
}

// Err returns the first error so far.
func (r *Reader) Err() error { return r.err }

// Len returns how many bytes are unread.
func (r *Reader) Len() int { return len(r.rest) }

// Close returns the first error, or an error if bytes are left over.
func (r *Reader) Close() error {
	if len(r.rest) > 0 {
		r.Fail("%d bytes left over", len(r.rest))
	}
	return r.err
}

// Uvarint reads what binary.AppendUvarint wrote.
func (r *Reader) Uvarint() uint64 {
	v, n := Uvarint(r.rest)
	if n == 0 {
		r.Fail("bad number")
	}
	r.rest = r.rest[n:]
	return v
}

// Uvarint is binary.Uvarint, but returns two zeros for any failure. Numbers of mixed lengths defeat the
// branch predictor, so it reads up to eight bytes with no loop.
func Uvarint(b []byte) (v uint64, n int) {
	if len(b) >= 8 {
		word := binary.LittleEndian.Uint64(b)
		if ends := ^word & continues; ends != 0 {
			return squeeze(word & (ends ^ (ends - 1))), bits.TrailingZeros64(ends)/8 + 1
		}
	}
	v, n = binary.Uvarint(b)
	return v, max(n, 0)
}

// UvarintPair reads two numbers at the cost of one. It returns a size of 0 unless b has eight bytes, and
// both numbers are in those.
func UvarintPair(b []byte) (first, second uint64, size int) {
	if len(b) < 8 {
		return 0, 0, 0
	}
	word := binary.LittleEndian.Uint64(b)
	ends := ^word & continues
	later := ends & (ends - 1)
	if later == 0 {
		return 0, 0, 0
	}
	both, split := squeeze(word&(later^(later-1))), (bits.TrailingZeros64(ends)>>3+1)*7&63
	return both & (1<<split - 1), both >> split, bits.TrailingZeros64(later)>>3 + 1
}

// squeeze joins the low seven bits of each byte.
func squeeze(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// UvarintSize returns how many bytes a number takes. For up to 64 bits, 9/64 will do for a seventh.
func UvarintSize(v uint64) int { return (bits.Len64(v|1)*9 + 64) >> 6 }

// continues has the bit of each byte that says whether a number goes on.
const continues = 0x8080808080808080

// AppendUvarint is binary.AppendUvarint, likewise with no loop. It may change up to seven bytes of dst's
// array beyond those that it appends.
func AppendUvarint(dst []byte, v uint64) []byte {
	if v >= 1<<56 || cap(dst)-len(dst) < 8 {
		return binary.AppendUvarint(dst, v)
	}
	n := UvarintSize(v)
	v = v&0x000000000fffffff | v&0x00fffffff0000000<<4
	v = v&0x00003fff00003fff | v&0x0fffc0000fffc000<<2
	v = v&0x007f007f007f007f | v&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(dst[len(dst):len(dst)+8], v|continues&(1<<(8*(n-1)&63)-1))
	return dst[:len(dst)+n]
}

// Int reads what AppendInt wrote, and refuses a value above limit.
func (r *Reader) Int(limit int) int {
	v := r.Uvarint()
	if limit < 0 || v > uint64(limit) {
		r.Fail("%d is above the limit of %d", v, limit)
		return 0
	}
	return int(v)
}

// Count reads the length of a list whose items take at least itemSize bytes each. It refuses a
// list that can't fit in the input, so the result is safe to allocate.
func (r *Reader) Count(limit, itemSize int) int { return r.Int(min(limit, len(r.rest)/itemSize)) }

// Take reads exactly n bytes.
func (r *Reader) Take(n int) []byte {
	if n > len(r.rest) {
		r.Fail("cut short")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Peek returns the unread bytes, and leaves them unread.
func (r *Reader) Peek() []byte { return r.rest }

// Fill reads len(dst) bytes into dst.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Take(len(dst))) }

// Bytes reads what AppendBytes wrote, and refuses more than limit bytes.
func (r *Reader) Bytes(limit int) []byte { return r.Take(r.Count(limit, 1)) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	var b [1]byte
	r.Fill(b[:])
	return b[0]
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Int(1) == 1 }

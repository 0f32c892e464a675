package rules

import (
	"encoding/binary"

	"quorate/internal/bitcoin"
	"quorate/internal/codec"
)

// The window is tracked in this many slices. A change of window can leave more, up to maxSlices.
const (
	windowSlices = 256
	maxSlices    = 2 * windowSlices
)

// volume is the amounts admitted lately. An amount counts until the last one of its slice has
// left the window, so the limit errs only on the strict side, by at most one slice's time.
type volume struct {
	slices []slice // oldest first
	sum    bitcoin.Amount
}

type slice struct {
	last   int64 // the time of its last amount
	amount bitcoin.Amount
}

// within returns the sum within the window that ends now.
func (v *volume) within(now, window int64) bitcoin.Amount {
	for len(v.slices) > 0 && now-v.slices[0].last >= window {
		v.sum, v.slices = v.sum-v.slices[0].amount, v.slices[1:]
	}
	return v.sum
}

func (v *volume) add(amount bitcoin.Amount, now, window int64) {
	width, n := window/windowSlices+1, len(v.slices)
	if n == 0 || n < maxSlices && v.slices[n-1].last/width != now/width {
		v.slices = append(v.slices, slice{})
	}
	s := &v.slices[len(v.slices)-1]
	s.last, s.amount, v.sum = now, s.amount+amount, v.sum+amount
}

func (v *volume) append(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(v.slices))
	for _, s := range v.slices {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.last)), uint64(s.amount))
	}
	return dst
}

func (v *volume) read(r *codec.Reader) {
	for range r.Count(maxSlices, 2) {
		s := slice{int64(r.Uvarint()), bitcoin.ReadAmount(r)}
		v.slices, v.sum = append(v.slices, s), v.sum+s.amount
	}
}

package codec

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestUvarintAgreesWithTheStandardLibrary(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		data := make([]byte, rng.IntN(14))
		continued := rng.IntN(12)
		for i := range data {
			data[i] = byte(rng.Uint32() >> rng.IntN(40))
			if i < continued {
				data[i] |= 0x80
			}
		}
		want, size := binary.Uvarint(data)
		r := NewReader(data)
		got := r.Uvarint()
		if got != want || (r.Err() == nil) != (size > 0) || size > 0 && r.Len() != len(data)-size {
			t.Fatalf("%x: read %d with %d left and the error %v, want %d in %d bytes", data, got, r.Len(), r.Err(), want, size)
		}
	}
}

func TestAppendUvarintIsBinarys(t *testing.T) {
	for shift := range 64 {
		for _, v := range []uint64{1<<shift - 1, 1 << shift, 0x9e3779b97f4a7c15 >> shift} {
			for room := range 12 {
				got := AppendUvarint(append(make([]byte, 0, 1+room), 7), v)
				if want := binary.AppendUvarint([]byte{7}, v); string(got) != string(want) || UvarintSize(v) != len(want)-1 {
					t.Fatalf("%d is written as %x, not %x", v, got, want)
				}
			}
		}
	}
}

func TestAPairIsTwoNumbers(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for range 100_000 {
		data := binary.LittleEndian.AppendUint64(nil, rng.Uint64()|rng.Uint64()&continues)[:8-rng.IntN(9)/8]
		a, n := binary.Uvarint(data)
		b, m := binary.Uvarint(data[n:])
		if len(data) < 8 || n == 0 || m == 0 {
			a, b, n, m = 0, 0, 0, 0
		}
		if first, second, size := UvarintPair(data); first != a || second != b || size != n+m {
			t.Fatalf("%x: got %d and %d in %d bytes, want %d and %d in %d", data, first, second, size, a, b, n+m)
		}
	}
}

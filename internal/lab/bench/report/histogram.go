package report

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"math/bits"
	"strconv"
	"time"

	"quorate/internal/base/codec"
)

// Never is the wait of a request that should have been paid and was not.
const Never = time.Duration(math.MaxInt64)

// Millis is a time in milliseconds. JSON has no infinity, so that is "inf".
type Millis float64

// ToMillis converts a duration, to a tenth of a millisecond.
func ToMillis(d time.Duration) Millis {
	if d == Never {
		return Millis(math.Inf(1))
	}
	return Millis((d+tick-1)/tick) / 10
}

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', -1, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte(`"inf"`), nil
	}
	return []byte(m.String()), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(text []byte) error {
	if string(text) == `"inf"` {
		*m = ToMillis(Never)
		return nil
	}
	return json.Unmarshal(text, (*float64)(m))
}

// A bucket is one tick wide at first, and later at most 1/64 of its value.
const (
	tick       = 100 * time.Microsecond
	bucketBits = 6
	maxBuckets = 64 << bucketBits
)

// Histogram counts waits. A percentile is the upper end of its bucket, so it
// is never too low, and at most 1.6% or one tick too high. Merging loses
// nothing. The zero value is empty.
type Histogram struct {
	counts       []uint64
	total, never uint64
	most         uint64 // the longest finite wait, in ticks
}

// Add counts one wait.
func (h *Histogram) Add(wait time.Duration) {
	h.total++
	if wait == Never {
		h.never++
		return
	}
	ticks := uint64((max(wait, 0) + tick - 1) / tick)
	shift := max(bits.Len64(ticks)-bucketBits-1, 0)
	h.count(shift<<bucketBits+int(ticks>>shift), 1)
	h.most = max(h.most, ticks)
}

func (h *Histogram) count(bucket int, n uint64) {
	if missing := bucket + 1 - len(h.counts); missing > 0 {
		h.counts = append(h.counts, make([]uint64, missing)...)
	}
	h.counts[bucket] += n
}

// Merge adds the waits of o.
func (h *Histogram) Merge(o *Histogram) {
	for bucket, n := range o.counts {
		h.count(bucket, n)
	}
	h.total, h.never, h.most = h.total+o.total, h.never+o.never, max(h.most, o.most)
}

// Percentile returns the wait that percent of the waits do not exceed, or 0
// if there are none.
func (h *Histogram) Percentile(percent uint64) Millis {
	if h.total == 0 {
		return 0
	}
	var seen uint64
	for bucket, n := range h.counts {
		if seen += n; seen*100 >= h.total*percent {
			shift := max(bucket>>bucketBits-1, 0)
			top := uint64(bucket-shift<<bucketBits+1)<<shift - 1
			return Millis(min(top, h.most)) / 10
		}
	}
	return ToMillis(Never)
}

// histogramJSON shows the figures, and packs the buckets for merging.
type histogramJSON struct {
	Count   uint64 `json:"count"`
	Unpaid  uint64 `json:"unpaid"`
	P50     Millis `json:"p50_ms"`
	P99     Millis `json:"p99_ms"`
	Max     Millis `json:"max_ms"`
	Buckets []byte `json:"buckets"` // varints: the longest wait, then counts; a zero is followed by how many more zeros
}

// MarshalJSON implements json.Marshaler.
func (h Histogram) MarshalJSON() ([]byte, error) {
	packed := binary.AppendUvarint(nil, h.most)
	for i := 0; i < len(h.counts); i++ {
		packed = binary.AppendUvarint(packed, h.counts[i])
		if first := i; h.counts[i] == 0 {
			for i+1 < len(h.counts) && h.counts[i+1] == 0 {
				i++
			}
			packed = codec.AppendInt(packed, i-first)
		}
	}
	return json.Marshal(histogramJSON{h.total, h.never, h.Percentile(50), h.Percentile(99), h.Percentile(100), packed})
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	var j histogramJSON
	if err := json.Unmarshal(text, &j); err != nil {
		return err
	}
	r := codec.NewReader(j.Buckets)
	*h = Histogram{total: j.Unpaid, never: j.Unpaid, most: r.Uvarint()}
	for r.Len() > 0 && r.Err() == nil && len(h.counts) < maxBuckets {
		n, bucket := r.Uvarint(), len(h.counts)
		if n == 0 {
			bucket += r.Int(maxBuckets - 1 - bucket)
		}
		h.count(bucket, n)
		h.total += n
	}
	if h.total != j.Count {
		r.Fail("the buckets hold %d waits, not %d", h.total, j.Count)
	}
	return r.Close()
}

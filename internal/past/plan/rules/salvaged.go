package rules

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// No salvaged folder shows when rules 1 ended: it may be older than that, or have ended them itself after a
// restore. So those rules may have recorded any request of its handover, and passed a key between any two names.
//
// That is kept apart from [Past], which gives a name another's requests, and so must not rest on a guess.

// salvagedMark begins the names of such a handover. Like [ancestorsMark], release 0.3.0 refuses it.
const salvagedMark = "\xfe\xff\xff\xff\x0f"

// salvaged is how many names and requests an ancestor from rules 1 had when it was salvaged, or zero.
type salvaged struct {
	names    int
	requests uint64
}

func (b *Book) salvagedKey() paged.Key { return paged.Key{Space: b.space, Part: 17} }

func (b *Book) inheritSalvaged(s salvaged) error {
	switch {
	case s == salvaged{}:
		return nil
	case s.names > len(b.names):
		return errors.New("the handover counts more salvaged requesters than it names")
	case b.charter.PlanVersion < 4:
		return errors.New("the handover was salvaged from a group of release 0.1.0, so the successor must begin under version 4 of the plan or later")
	}
	b.salvaged = s
	b.store.Set(b.salvagedKey(), s.append(nil))
	return nil
}

func (b *Book) loadSalvaged() {
	if page := b.store.Find(b.salvagedKey()); page != nil {
		paged.Decode(b.salvagedKey(), page, func(r *codec.Reader) { b.salvaged = readSalvaged(r) })
	}
}

func (s salvaged) append(dst []byte) []byte {
	if s.requests == 0 {
		return dst
	}
	return binary.AppendUvarint(codec.AppendInt(append(dst, salvagedMark...), s.names), s.requests)
}

// readSalvaged reads nothing unless the mark is next.
func readSalvaged(r *codec.Reader) salvaged {
	if !bytes.HasPrefix(r.Peek(), []byte(salvagedMark)) {
		return salvaged{}
	}
	r.Take(len(salvagedMark))
	return salvaged{r.Int(math.MaxInt), r.Uvarint()}
}

package handover

import (
	"encoding/binary"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

// Bequest is one of several treasuries, as it was when its group closed.
type Bequest struct {
	Names     []byte // as in [Header]
	Policy    *charter.Policy
	Paused    bool           // by itself
	RetiredTo string         // the address, if it was retired
	Funds     bitcoin.Amount // a little less than its sweep should bring
}

// Append appends the binary form.
func (b *Bequest) Append(dst []byte) []byte {
	dst = codec.AppendBytes(codec.AppendBool(codec.AppendBytes(dst, b.Names), b.Paused), b.RetiredTo)
	return b.Policy.Append(binary.AppendUvarint(dst, uint64(b.Funds)))
}

// ReadBequest reads what Append wrote. It only bounds sizes.
func ReadBequest(r *codec.Reader) *Bequest {
	return &Bequest{
		Names: slices.Clone(r.Bytes(r.Len())), Paused: r.Bool(), RetiredTo: string(r.Bytes(r.Len())),
		Funds: bitcoin.ReadSum(r), Policy: charter.ReadPolicy(r),
	}
}

package charter

import (
	"encoding/binary"
	"fmt"
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// MaxAssignments is how many payments one change can assign.
const MaxAssignments = 2000

// Assignment says what a payment was for, which a salvage handed over with no id.
type Assignment struct {
	Payment bitcoin.Outpoint
	Request uint64 // the number of an inherited one, or 0 if the payment was for none
}

// Assignments is the content of an [Assign].
type Assignments []Assignment

func (list Assignments) check() error {
	if len(list) == 0 || len(list) > MaxAssignments {
		return fmt.Errorf("a change assigns 1 to %d payments, not %d", MaxAssignments, len(list))
	}
	return nil
}

func (list Assignments) append(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(list))
	for _, a := range list {
		dst = binary.AppendUvarint(append(dst, a.Payment.TxID[:]...), uint64(a.Payment.Index))
		dst = binary.AppendUvarint(dst, a.Request)
	}
	return dst
}

func readAssignments(r *codec.Reader) *Assignments {
	list := make(Assignments, r.Count(MaxAssignments, len(bitcoin.TxID{})))
	for i := range list {
		r.Fill(list[i].Payment.TxID[:])
		list[i].Payment.Index, list[i].Request = uint32(r.Int(math.MaxInt32)), r.Uvarint()
	}
	return &list
}

package charter

import (
	"encoding/binary"
	"fmt"
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// MaxAssignments is how many payments one change can assign, and MaxLate how many if they are late.
const MaxAssignments, MaxLate = 2000, 1000

// Assignment says what a payment was for, which a salvage handed over with no id.
type Assignment struct {
	Payment bitcoin.Outpoint
	Request uint64 // the number of an inherited one, or 0 if the payment was for none

	// These are set only for a late payment: one that the handover lacks, since it was mined after that was final.
	// If it has no Request, it becomes unassigned.
	Script string
	Amount bitcoin.Amount
}

// Assignments is the content of an [Assign]. All its payments are late, or none is.
type Assignments []Assignment

// Late reports whether the payments are.
func (list Assignments) Late() bool { return len(list) > 0 && list[0].Amount != 0 }

// check allows late payments only after a salvage, whose successor has no signer of a release that can't read them.
func (list Assignments) check(before Predecessor) error {
	if list.Late() && (before.Salvage == "" || len(list) > MaxLate) {
		return fmt.Errorf("only a salvaged group's successor takes late payments, and at most %d in a change", MaxLate)
	}
	for _, a := range list {
		sound := a.Amount == 0 && a.Script == ""
		if list.Late() {
			sound = a.Amount > 0 && a.Amount <= bitcoin.MaxAmount && len(a.Script) <= bitcoin.MaxScript && a.Payment.Index <= math.MaxUint16
		}
		if !sound {
			return fmt.Errorf("the payment %s has a bad output", a.Payment.Text())
		}
	}
	if len(list) == 0 || len(list) > MaxAssignments {
		return fmt.Errorf("a change assigns 1 to %d payments, not %d", MaxAssignments, len(list))
	}
	return nil
}

// append puts late payments after an empty list, which no earlier release accepts.
func (list Assignments) append(dst []byte) []byte {
	if list.Late() {
		dst = codec.AppendInt(dst, 0)
	}
	dst = codec.AppendInt(dst, len(list))
	for _, a := range list {
		dst = binary.AppendUvarint(append(dst, a.Payment.TxID[:]...), uint64(a.Payment.Index))
		if dst = binary.AppendUvarint(dst, a.Request); list.Late() {
			dst = binary.AppendUvarint(codec.AppendBytes(dst, a.Script), uint64(a.Amount))
		}
	}
	return dst
}

func readAssignments(r *codec.Reader) *Assignments {
	count := r.Count(MaxAssignments, len(bitcoin.TxID{}))
	late := count == 0
	if late {
		count = r.Count(MaxLate, len(bitcoin.TxID{}))
	}
	list := make(Assignments, count)
	for i := range list {
		r.Fill(list[i].Payment.TxID[:])
		list[i].Payment.Index, list[i].Request = uint32(r.Int(math.MaxInt32)), r.Uvarint()
		if !late {
			continue
		}
		if list[i].Script, list[i].Amount = string(r.Bytes(bitcoin.MaxScript)), bitcoin.ReadAmount(r); list[i].Amount == 0 {
			r.Fail("a late payment has no amount")
		}
	}
	return &list
}

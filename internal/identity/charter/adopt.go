package charter

import (
	"iter"
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/requestid"
)

// An Adoption gives a payment to an id that the salvage's records lacked, and that therefore has no number.
//
// Release 0.6.0 refuses a block with a form of change that it doesn't know, so a liar could use a new form to split a group
// that is half upgraded. An adoption is therefore written as several [Assignment]s with numbers that no request has, which
// plan 6 passes over. The first has the payment. Those after it spell the requester and the id, in the place of their txids.
type Adoption struct {
	Payment       bitcoin.Outpoint
	Requester, ID string // the requester's name in its treasury
}

// FirstAdoptingPlan is the first that heeds an [Adoption].
const FirstAdoptingPlan = 7

const (
	// Uninherited is the Request of an adoption's first entry.
	Uninherited = math.MaxUint64
	// spelling is that of its others.
	spelling = Uninherited - 1
)

// Entries returns the adoption as a part of an [Assign].
func (a Adoption) Entries() Assignments {
	list := Assignments{{Payment: a.Payment, Request: Uninherited}}
	for part := range slices.Chunk(codec.AppendBytes(codec.AppendBytes(nil, a.Requester), a.ID), len(bitcoin.TxID{})) {
		entry := Assignment{Request: spelling}
		copy(entry.Payment.TxID[:], part)
		list = append(list, entry)
	}
	return list
}

// Numbered reports whether the entry is no part of an [Adoption].
func (a Assignment) Numbered() bool { return a.Request < spelling }

// Adoptions yields those of the list's that have a sound name and id.
func (list Assignments) Adoptions() iter.Seq[Adoption] {
	return func(yield func(Adoption) bool) {
		for i, first := range list {
			if first.Request != Uninherited {
				continue
			}
			var text []byte
			for rest := list[i+1:]; len(rest) > 0 && rest[0].Request == spelling; rest = rest[1:] {
				text = append(text, rest[0].Payment.TxID[:]...)
			}
			r := codec.NewReader(text)
			a := Adoption{first.Payment, string(r.Bytes(MaxName)), string(r.Bytes(requestid.Max))}
			if r.Err() == nil && CheckName(a.Requester) == nil && requestid.Check(a.ID) == nil && !yield(a) {
				return
			}
		}
	}
}

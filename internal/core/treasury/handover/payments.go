package handover

import (
	"encoding/binary"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
)

// MaxUnassigned is the most payments that a handover may list with no id. Each signer of the successor keeps
// their addresses and amounts in memory.
const MaxUnassigned = 500_000

// Content is all that the ledger shows of a request.
type Content struct {
	Script string
	Amount bitcoin.Amount
}

// ContentOf returns what the ledger would show of r.
func ContentOf(r *request.Record) Content { return Content{string(r.Script), r.Amount} }

// Payment is an output on the ledger that an earlier group's coins paid for.
type Payment struct {
	bitcoin.Outpoint
	Content
	Treasury uint32 // whose coins those were
}

// AppendPayments appends a list, behind its length. It leaves out their treasuries.
func AppendPayments(dst []byte, payments []Payment) []byte {
	dst = codec.AppendInt(dst, len(payments))
	for _, p := range payments {
		dst = binary.AppendUvarint(append(dst, p.TxID[:]...), uint64(p.Index))
		dst = binary.AppendUvarint(codec.AppendBytes(dst, p.Script), uint64(p.Amount))
	}
	return dst
}

// ReadPayments reads what [AppendPayments] wrote.
func ReadPayments(r *codec.Reader) []Payment {
	payments := make([]Payment, r.Count(MaxUnassigned, len(bitcoin.TxID{})))
	for i := range payments {
		p := &payments[i]
		r.Fill(p.TxID[:])
		p.Index, p.Script, p.Amount = uint32(r.Int(maxVout)), string(r.Bytes(bitcoin.MaxScript)), bitcoin.ReadAmount(r)
	}
	return payments
}

package notary

import (
	"encoding/binary"

	"quorate/internal/base/codec"
	"quorate/internal/core/receipt"
)

// The first byte of each message. Lower ones are package replica's.
const (
	tagQuery = 64 + iota
	tagStatement
)

// IsMessage reports whether a peer's message is for [Notary.Receive].
func IsMessage(data []byte) bool {
	return len(data) > 0 && (data[0] == tagQuery || data[0] == tagStatement)
}

// query has, for each chain, the numbers of the requests in its tree. The answer is a statement.
type query [len(receipt.Heads{})][]uint64

func (q query) encode() []byte {
	out := []byte{tagQuery}
	for _, numbers := range q {
		out = codec.AppendInt(out, len(numbers))
		for _, number := range numbers {
			out = binary.AppendUvarint(out, number)
		}
	}
	return out
}

func encodeStatement(s *receipt.Statement) []byte { return s.Append([]byte{tagStatement}) }

// decode returns a query, a *receipt.Statement, or nil.
func decode(data []byte) (m any) {
	r := codec.NewReader(data)
	if r.Byte() == tagQuery {
		m = readQuery(r)
	} else {
		m = new(receipt.ReadStatement(r))
	}
	if r.Close() != nil {
		return nil
	}
	return m
}

func readQuery(r *codec.Reader) (q query) {
	room := MaxRecords
	for chain := range q {
		q[chain] = make([]uint64, r.Count(room, 1))
		room -= len(q[chain])
		for i := range q[chain] {
			q[chain][i] = r.Uvarint()
		}
	}
	return q
}

package catchup

import (
	"encoding/binary"

	"quorate/internal/base/codec"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
)

const (
	// MaxBody bounds a chunk, so that it fits a message of the bulk lane.
	MaxBody = 8<<20 - 1<<10
	// maxRecords bounds the records in a chunk of history. It holds the largest epoch.
	maxRecords  = MaxBody - 512<<10
	maxSegments = 1024 // in a query
)

// Subject is what a query asks for.
type Subject uint8

// The subjects.
const (
	Epochs   Subject = iota // certified history, from Epoch on
	Offer                   // the peer's [StateProof]; it then keeps that state for the asker
	Outline                 // of that state's manifest
	Branches                // of that manifest, one after another
	Segments                // of that state, one after another
	Settled                 // one whole segment that is settled, of any state: see [Recaller]
)

// Query names a chunk. A reply may stop early, at the chunk size.
type Query struct {
	ID      uint64 // echoed in the reply
	Subject Subject
	// Epoch is the first of history. In an Offer it names the checkpoint that the asker prefers, if any.
	Epoch    uint64
	Size     int      // of the chunk of history that the asker prefers, if any
	Offset   uint64   // the bytes that the asker has of the outline, the first branch or the first segment
	Segments []string // their ids, or the prefixes of branches
}

// Append appends the encoding of q.
func (q Query) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(codec.AppendInt(binary.AppendUvarint(dst, q.ID), int(q.Subject)), q.Epoch)
	dst = codec.AppendInt(binary.AppendUvarint(codec.AppendInt(dst, q.Size), q.Offset), len(q.Segments))
	for _, id := range q.Segments {
		dst = codec.AppendBytes(dst, id)
	}
	return dst
}

// ReadQuery reads what [Query.Append] wrote.
func ReadQuery(r *codec.Reader) Query {
	q := Query{ID: r.Uvarint(), Subject: Subject(r.Int(int(Settled))), Epoch: order.ReadRound(r), Size: r.Int(MaxBody), Offset: r.Uvarint()}
	for range r.Count(maxSegments, 1) {
		q.Segments = append(q.Segments, string(r.Bytes(checkpoint.MaxKey)))
	}
	return q
}

// Reply answers a Query.
type Reply struct {
	ID   uint64
	Body []byte // empty if the peer doesn't hold that
}

// Append appends the encoding of p.
func (p Reply) Append(dst []byte) []byte {
	return codec.AppendBytes(binary.AppendUvarint(dst, p.ID), p.Body)
}

// ReadReply reads what [Reply.Append] wrote.
func ReadReply(r *codec.Reader) Reply { return Reply{r.Uvarint(), r.Bytes(MaxBody)} }

package catchup

import (
	"encoding/binary"

	"quorate/internal/codec"
	"quorate/internal/order"
)

const (
	maxKey = 1 << 10
	// MaxBody bounds a chunk. It must hold the largest epoch, and fit a message of the bulk lane.
	MaxBody = 8<<20 - 1<<10
)

// Query names a chunk of history or of a snapshot.
type Query struct {
	ID       uint64 // echoed in the reply
	WantBody bool   // otherwise only the hash is sent
	Snapshot bool
	// A chunk of history holds epochs from Epoch up to End. A chunk of a snapshot holds keys from
	// Key on, of the state just before Epoch. Either may stop early, at the chunk size.
	Epoch, End uint64
	Key        []byte
}

// Append appends the encoding of q.
func (q Query) Append(dst []byte) []byte {
	dst = codec.AppendBool(codec.AppendBool(binary.AppendUvarint(dst, q.ID), q.WantBody), q.Snapshot)
	return codec.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(dst, q.Epoch), q.End), q.Key)
}

// ReadQuery reads what [Query.Append] wrote.
func ReadQuery(r *codec.Reader) Query {
	return Query{
		ID: r.Uvarint(), WantBody: r.Bool(), Snapshot: r.Bool(),
		Epoch: order.ReadRound(r), End: order.ReadRound(r), Key: r.Bytes(maxKey),
	}
}

// Reply answers a Query.
type Reply struct {
	ID   uint64
	Have bool     // false: the peer doesn't hold that chunk
	Hash [32]byte // of the chunk
	Body []byte   // the chunk, if it was wanted
}

// Append appends the encoding of p.
func (p Reply) Append(dst []byte) []byte {
	dst = codec.AppendBool(binary.AppendUvarint(dst, p.ID), p.Have)
	return codec.AppendBytes(append(dst, p.Hash[:]...), p.Body)
}

// ReadReply reads what [Reply.Append] wrote.
func ReadReply(r *codec.Reader) Reply {
	p := Reply{ID: r.Uvarint(), Have: r.Bool()}
	r.Fill(p.Hash[:])
	p.Body = r.Bytes(MaxBody)
	return p
}

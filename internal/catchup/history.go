package catchup

import (
	"encoding/binary"
	"fmt"

	"quorate/internal/codec"
	"quorate/internal/order"
	"quorate/internal/store"
)

// AppendEpoch appends the record that history keeps of an epoch: its blocks' places and payloads,
// without the references and signatures that were needed only to order them.
func AppendEpoch(dst []byte, e order.Epoch) []byte {
	dst = codec.AppendInt(codec.AppendInt(binary.AppendUvarint(dst, e.Round), int(e.Slots)), len(e.Blocks))
	for _, b := range e.Blocks {
		dst = codec.AppendBytes(codec.AppendInt(binary.AppendUvarint(dst, e.Round-b.Round), b.Author), b.Payload)
	}
	return dst
}

// ReadEpochs reads a chunk of history. The blocks have only a round, an author and a payload.
func ReadEpochs(g *order.Group, chunk []byte) ([]order.Epoch, error) {
	var epochs []order.Epoch
	r := codec.NewReader(chunk)
	for r.Len() > 0 {
		e := order.Epoch{Round: order.ReadRound(r), Slots: g.ReadSet(r)}
		e.Blocks = make([]*order.Block, r.Count(MaxBody, 3))
		for i := range e.Blocks {
			ref := order.Ref{Round: e.Round - uint64(r.Int(int(min(g.Depth, e.Round)))), Author: r.Int(len(g.Keys) - 1)}
			e.Blocks[i] = &order.Block{Ref: ref, Payload: r.Bytes(order.MaxPayload)}
		}
		epochs = append(epochs, e)
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("chunk of history: %w", err)
	}
	return epochs, nil
}

// historyChunk returns the records of epochs from q.Epoch until q.End or size bytes, or nil if
// the log lacks one of them. After a restart the log repeats some epochs, and after a snapshot it
// has a gap.
func historyChunk(log store.Log, q Query, size int) ([]byte, error) {
	var chunk []byte
	next, whole := q.Epoch, false
	err := log.Read(q.Epoch, func(epoch uint64, record []byte) bool {
		if epoch != next {
			return epoch < next
		}
		if len(chunk)+len(record) > MaxBody {
			whole = true // an epoch that fits no chunk leaves this one empty, and takes a snapshot
			return false
		}
		chunk, next = append(chunk, record...), next+1
		whole = next >= q.End || len(chunk) >= size
		return !whole
	})
	if !whole {
		return nil, err
	}
	return chunk, err
}

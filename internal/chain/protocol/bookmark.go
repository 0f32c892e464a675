package protocol

import (
	"encoding/binary"
	"slices"

	"quorate/internal/base/codec"
)

const maxBookmark = 64

// Bookmark is how far a node's history has another node's deliveries.
type Bookmark struct {
	Run   uint64 // differs at each start of the node that keeps it
	Value []byte // only the sender can read it
}

// Append adds the bookmark's encoding.
func (b Bookmark) Append(dst []byte) []byte {
	return codec.AppendBytes(binary.AppendUvarint(dst, b.Run), b.Value)
}

// ReadBookmark reads what [Bookmark.Append] has added.
func ReadBookmark(r *codec.Reader) Bookmark {
	return Bookmark{Run: r.Uvarint(), Value: slices.Clone(r.Bytes(maxBookmark))}
}

package index

import (
	"bytes"
	"cmp"
	"math"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/codec"
)

// Coinbase is one that may pay the group, in a block that was scanned.
type Coinbase struct {
	Tx     *wire.MsgTx
	Height int64 // of that block
}

// Immature returns the coinbases that are in no entry yet, since they can't be spent.
func (ix *Index) Immature() (all []Coinbase, err error) {
	var malformed error
	err = ix.page(within([]byte{spaceCoinbase}, []byte{spaceCoinbase + 1}), math.MaxInt, func(key []byte, r *codec.Reader) {
		c := Coinbase{new(wire.MsgTx), int64(be.Uint64(key[1:])) - maturesAfter}
		malformed, all = cmp.Or(malformed, c.Tx.Deserialize(bytes.NewReader(r.Take(r.Len())))), append(all, c)
	})
	return all, cmp.Or(err, ix.blame(malformed))
}

// Ranges returns how many the index has taken. It watches further addresses only when that grows.
func (h Head) Ranges() int { return h.ranges }

package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"

	"quorate/internal/base/bitcoin"
)

// BindingParameter, in a deposit call, holds a [Binding].
const BindingParameter = "bind"

// Binding has two hashes: of a deposit's id, and of all that is minted under it, in one call or several.
// A node refuses an id that it has seen with other content. The zero Binding is none.
type Binding struct {
	ID, Content [32]byte
	// Beyond is the coin that a longer deposit under the id would have next. Release 0.3.0 stored no
	// hashes, so only that shows whether it minted more.
	Beyond bitcoin.Outpoint
}

func (b Binding) String() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint32(slices.Concat(b.ID[:], b.Content[:], b.Beyond.TxID[:]), b.Beyond.Index))
}

// ParseBinding reads what String wrote, or nothing.
func ParseBinding(text string) (Binding, error) {
	raw, err := hex.DecodeString(text)
	switch {
	case text == "":
		return Binding{}, nil
	case err != nil || len(raw) != 100:
		return Binding{}, errors.New(BindingParameter + ": want 200 hexadecimal digits")
	}
	return Binding{[32]byte(raw), [32]byte(raw[32:]), bitcoin.Outpoint{TxID: bitcoin.TxID(raw[64:]), Index: binary.BigEndian.Uint32(raw[96:])}}, nil
}

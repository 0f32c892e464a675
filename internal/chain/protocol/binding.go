package protocol

import (
	"encoding/hex"
	"errors"
)

// BindingParameter, in a deposit call, holds a [Binding].
const BindingParameter = "bind"

// Binding is two hashes: of a deposit's id, and of all that is minted under it, in one call or several.
// A node refuses an id that it has seen with other content. The zero Binding is none.
type Binding struct{ ID, Content [32]byte }

func (b Binding) String() string { return hex.EncodeToString(append(b.ID[:], b.Content[:]...)) }

// ParseBinding reads what String wrote, or nothing.
func ParseBinding(text string) (Binding, error) {
	raw, err := hex.DecodeString(text)
	switch {
	case text == "":
		return Binding{}, nil
	case err != nil || len(raw) != 64:
		return Binding{}, errors.New(BindingParameter + ": want 128 hexadecimal digits")
	}
	return Binding{[32]byte(raw), [32]byte(raw[32:])}, nil
}

package protocol

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// Signed, as a parameter of [Found], has the result of [Founding.Sign]. It is not in the body, so that a node of
// release 0.6.0 takes the same call. As a parameter of [Holder], it leaves out a note that no member has signed.
const Signed = "signed"

// Founding asks that a charter be the one to hold an address.
type Founding struct {
	Charter [32]byte // its fingerprint
	Witness []byte   // the address's witness script
}

// Append appends the founding.
func (f *Founding) Append(dst []byte) []byte {
	return codec.AppendBytes(append(dst, f.Charter[:]...), f.Witness)
}

// Read reads what Append wrote.
func (f *Founding) Read(r *codec.Reader) {
	r.Fill(f.Charter[:])
	f.Witness = slices.Clone(r.Bytes(maxWitnessScript))
}

func (f *Founding) note() []byte { return append([]byte(Found), f.Charter[:]...) }

// Sign returns a member's public key and its signature of the founding, in hex.
func (f *Founding) Sign(key bitcoin.PrivateKey) string {
	v := Vouch(f.Witness, key, f.note())
	return hex.EncodeToString(slices.Concat(v.Key[:], v.Signature[:]))
}

// Check fails unless the founding is of the address at script, and the signature is empty or a member's.
func (f *Founding) Check(script []byte, signature string) (signed bool, _ error) {
	if !bytes.Equal(bitcoin.P2WSH(f.Witness), script) {
		return false, errors.New("the witness script is another address's")
	} else if signature == "" {
		return false, nil
	}
	raw, err := hex.DecodeString(signature)
	v, in := Voucher{Witness: f.Witness}, codec.NewReader(raw)
	in.Fill(v.Key[:])
	in.Fill(v.Signature[:])
	if err != nil || in.Close() != nil {
		return false, errors.New(Signed + ": not a public key and a signature in hexadecimal")
	}
	return true, v.Check(script, f.note())
}

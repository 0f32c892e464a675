package bitcoin

import (
	"crypto/sha512"
	"encoding"
	"encoding/binary"
	"hash"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

// extendedKey is a public key of BIP 32 with its chain code.
type extendedKey struct {
	key  PublicKey
	code preparedCode
}

// preparedCode is a chain code as the key of an HMAC: the states that crypto/sha512 saved after the inner
// and the outer pad. From those a step hashes two blocks, and not four.
type preparedCode struct{ inner, outer []byte }

// stepper takes steps of BIP 32 that aren't hardened, for one goroutine at a time.
//
// The HMAC is spelt out, since nearly every input has another key, and one of crypto/hmac can't be shared among goroutines.
type stepper struct {
	digest savableHash
	room   [sha512.BlockSize]byte
}

type savableHash interface {
	hash.Hash
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

func newStepper() *stepper { return &stepper{digest: sha512.New().(savableHash)} }

func (s *stepper) prepare(chainCode *[32]byte) preparedCode {
	return preparedCode{s.afterPad(chainCode, 0x36), s.afterPad(chainCode, 0x5c)}
}

func (s *stepper) afterPad(chainCode *[32]byte, pad byte) []byte {
	clear(s.room[copy(s.room[:], chainCode[:]):])
	for i := range s.room {
		s.room[i] ^= pad
	}
	s.digest.Reset()
	s.digest.Write(s.room[:])
	state, err := s.digest.MarshalBinary()
	if err != nil {
		panic("bitcoin: SHA-512 can't save its state: " + err.Error())
	}
	return state
}

// child doesn't skip a tweak beyond the curve's order, whose chance is 2^-127.
func (s *stepper) child(parent *extendedKey, index uint32) (tweak fr.Element, chainCode [32]byte) {
	message := binary.BigEndian.AppendUint32(append(s.room[:0], parent.key[:]...), index)
	sum := s.hashAfter(parent.code.outer, s.hashAfter(parent.code.inner, message))
	return *tweak.SetBytes(sum[:32]), [32]byte(sum[32:])
}

// hashAfter returns its result in the stepper's room.
func (s *stepper) hashAfter(state, message []byte) []byte {
	if err := s.digest.UnmarshalBinary(state); err != nil {
		panic("bitcoin: SHA-512 refused its own state: " + err.Error())
	}
	s.digest.Write(message)
	return s.digest.Sum(s.room[:0])
}

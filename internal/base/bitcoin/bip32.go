package bitcoin

import (
	"crypto/sha512"
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"

	"quorate/internal/crypto/lanes"
	"quorate/internal/crypto/shalanes"
)

// A step leads from a treasury's branch to one of its addresses.
type step struct {
	from  *branch
	index uint32
}

// tweak returns that of the address's marker.
func (s step) tweak() fr.Element {
	tweak, _ := childOf(&s.from.chainCode, &s.from.key, s.index)
	return *tweak.Add(&tweak, &s.from.tweak)
}

func tweaksByLibrary(steps []step) []fr.Element {
	tweaks := make([]fr.Element, len(steps))
	for i, s := range steps {
		tweaks[i] = s.tweak()
	}
	return tweaks
}

// tweaksInLanes is only for inputs, since the library hashes just a sample again, as with their signature hashes.
func tweaksInLanes(steps []step) []fr.Element {
	if !lanes.Available || len(steps) < leastForLanes {
		return tweaksByLibrary(steps)
	}
	sums := make([][sha512.Size]byte, len(steps))
	shalanes.HMAC512(sums, func(i int) (*[32]byte, [shalanes.ShortMessage]byte) {
		return &steps[i].from.chainCode, childMessage(&steps[i].from.key, steps[i].index)
	})
	return sampledTweaks(steps, sums, rand.IntN(len(steps)))
}

// sampledTweaks takes the steps' HMACs, unless the library disagrees with one of them.
func sampledTweaks(steps []step, sums [][sha512.Size]byte, sample int) []fr.Element {
	tweaks := make([]fr.Element, len(steps))
	for i, s := range steps {
		tweaks[i].SetBytes(sums[i][:32]).Add(&tweaks[i], &s.from.tweak)
	}
	if tweaks[sample] != steps[sample].tweak() {
		return tweaksByLibrary(steps)
	}
	return tweaks
}

func childMessage(parent *PublicKey, index uint32) (message [shalanes.ShortMessage]byte) {
	binary.BigEndian.PutUint32(message[copy(message[:], parent[:]):], index)
	return message
}

// childOf is a step of BIP 32 that isn't hardened. It doesn't skip a tweak beyond the curve's order, whose chance is 2^-127.
//
// The HMAC is spelt out, since nearly every address has another key, and crypto/hmac takes twice as long over a new one.
func childOf(parentCode *[32]byte, parent *PublicKey, index uint32) (tweak fr.Element, chainCode [32]byte) {
	var room [sha512.BlockSize + sha512.Size]byte
	keyed := func(pad byte) []byte {
		block := room[:sha512.BlockSize]
		for i := range block {
			block[i] = pad
		}
		subtle.XORBytes(block, block, parentCode[:])
		return block
	}
	message := childMessage(parent, index)
	inner := sha512.Sum512(append(keyed(0x36), message[:]...))
	sum := sha512.Sum512(append(keyed(0x5c), inner[:]...))
	return *tweak.SetBytes(sum[:32]), [32]byte(sum[32:])
}

package bitcoin

import (
	"encoding/hex"
	"fmt"
	"io"
)

// PublicKey is a compressed secp256k1 point.
type PublicKey [33]byte

// PrivateKey is a secp256k1 scalar, big-endian.
type PrivateKey [32]byte

// Signature is an ECDSA signature: r and s, big-endian, with s in the lower half of its range.
type Signature [64]byte

// NewPrivateKey draws a key from rand.
func NewPrivateKey(rand io.Reader) (PrivateKey, error) {
	for {
		var k PrivateKey
		if _, err := io.ReadFull(rand, k[:]); err != nil {
			return PrivateKey{}, fmt.Errorf("drawing a wallet key: %w", err)
		}
		if k.Valid() {
			return k, nil
		}
	}
}

// Format keeps the key out of logs and error messages.
func (PrivateKey) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "(private key)") }

func (p PublicKey) String() string { return hex.EncodeToString(p[:]) }

// maxWitnessSignature is the length of the longest signature in a witness: in DER, a 33-byte r
// and a 32-byte s, and then the hash type.
const maxWitnessSignature = 6 + 33 + 32 + 1

// appendWitness appends the signature as a witness item: its length, its DER form and the hash type.
func (s *Signature) appendWitness(dst []byte) []byte {
	start := len(dst)
	dst = append(dst, 0, 0x30, 0)
	dst = append(appendDERInteger(appendDERInteger(dst, s[:32]), s[32:]), sigHashAll)
	dst[start] = byte(len(dst) - start - 1)
	dst[start+2] = byte(len(dst) - start - 4)
	return dst
}

func appendDERInteger(dst, n []byte) []byte {
	for len(n) > 1 && n[0] == 0 {
		n = n[1:]
	}
	if n[0] >= 0x80 {
		return append(append(dst, 0x02, byte(len(n)+1), 0), n...)
	}
	return append(append(dst, 0x02, byte(len(n))), n...)
}

// parse reads a witness item. It accepts only strict DER (BIP 66) with SIGHASH_ALL.
func (s *Signature) parse(item []byte) bool {
	n := len(item)
	if n < 3 || item[0] != 0x30 || int(item[1]) != n-3 || item[n-1] != sigHashAll {
		return false
	}
	*s = Signature{}
	rest, rOK := parseDERInteger(s[:32], item[2:n-1])
	rest, sOK := parseDERInteger(s[32:], rest)
	return rOK && sOK && len(rest) == 0
}

// parseDERInteger reads a non-negative integer in its shortest form into the end of dst.
func parseDERInteger(dst, b []byte) (rest []byte, ok bool) {
	if len(b) < 3 || b[0] != 0x02 || b[1] == 0 || int(b[1]) > len(b)-2 || b[2] >= 0x80 {
		return nil, false
	}
	n, rest := b[2:][:b[1]], b[2:][b[1]:]
	if len(n) > 1 && n[0] == 0 {
		if n = n[1:]; n[0] < 0x80 {
			return nil, false
		}
	}
	if len(n) > len(dst) {
		return nil, false
	}
	copy(dst[len(dst)-len(n):], n)
	return rest, true
}

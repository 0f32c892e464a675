package bitcoin

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// A base58 address is a number of 25 bytes: a version, a hash and a checksum. Each leading zero byte
// adds a "1". At that fixed size four words hold it, which is several times quicker than math/big.
const (
	base58Alphabet = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
	base58Bytes    = 1 + 20 + 4
	maxBase58      = 35 // characters
	minBase58      = 7  // of any text with a checksum

	wordDigits = 10
	wordBase   = 58 * 58 * 58 * 58 * 58 * 58 * 58 * 58 * 58 * 58
)

var errNoAddress = errors.New("the text is not a Bitcoin address")

// base58Values maps a character to its digit, or to -1.
var base58Values = func() (values [256]int8) {
	for i := range values {
		values[i] = -1
	}
	for i, c := range []byte(base58Alphabet) {
		values[c] = int8(i)
	}
	return values
}()

func base58Checksum(payload []byte) [4]byte {
	sum := hash256(payload)
	return [4]byte(sum[:])
}

func decodeBase58(s []byte) (version byte, hash [20]byte, err error) {
	if len(s) < minBase58 || len(s) > maxBase58+1 {
		return 0, hash, errNoAddress
	}
	var number [4]uint64 // the lowest word first
	for at := 0; at < len(s); at += wordDigits {
		scale, carry, bad := uint64(1), uint64(0), int8(0)
		for _, c := range s[at:min(at+wordDigits, len(s))] {
			scale, carry, bad = scale*58, carry*58+uint64(base58Values[c]), bad|base58Values[c]
		}
		if bad < 0 {
			return 0, hash, errNoAddress
		}
		for i := range number {
			high, low := bits.Mul64(number[i], scale)
			number[i], carry = bits.Add64(low, carry, 0)
			carry += high
		}
	}
	var all [32]byte
	for i, word := range number {
		binary.BigEndian.PutUint64(all[24-8*i:], word)
	}
	b := all[len(all)-base58Bytes:]
	if number[3] > 0xff || leading(s, '1') != leading(b, 0) || base58Checksum(b[:21]) != [4]byte(b[21:]) {
		return 0, hash, errChecksum
	}
	return b[0], [20]byte(b[1:]), nil
}

func appendBase58(dst []byte, version byte, hash []byte) []byte {
	var all [32]byte
	b := all[len(all)-base58Bytes:]
	b[0] = version
	copy(b[1:21], hash)
	*(*[4]byte)(b[21:]) = base58Checksum(b[:21])
	var number [4]uint64 // the highest word first
	for i := range number {
		number[i] = binary.BigEndian.Uint64(all[8*i:])
	}
	var text [4 * wordDigits]byte
	for end := len(text); end > 0; end -= wordDigits {
		var rest uint64
		for i := range number {
			number[i], rest = bits.Div64(rest, number[i], wordBase)
		}
		for i := 1; i <= wordDigits; i++ {
			text[end-i], rest = base58Alphabet[rest%58], rest/58
		}
	}
	return append(dst, text[leading(text[:], '1')-leading(b, 0):]...)
}

func leading(b []byte, c byte) (n int) {
	for n < len(b) && b[n] == c {
		n++
	}
	return n
}

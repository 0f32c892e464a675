package bitcoin

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// What the checksum of a sound address comes to: BIP 173 for witness version 0, BIP 350 for the rest.
const (
	bech32Residue  = 1
	bech32mResidue = 0x2bc830a3
	checksumLength = 6
)

const bech32Alphabet = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"

// A character's entry in bech32Values is its five bits, and one of these.
const (
	isLower = 1 << (5 + iota)
	isUpper
	isForeign
)

var bech32Values = func() (values [256]byte) {
	for i := range values {
		values[i] = isForeign
	}
	for i, c := range []byte(bech32Alphabet) {
		values[c] = byte(i)
		if c >= 'a' {
			values[c], values[c-'a'+'A'] = byte(i)|isLower, byte(i)|isUpper
		}
	}
	return values
}()

// bech32Steps holds the checksum's generator for each value of the five bits that a step shifts out.
var bech32Steps = func() (steps [32]uint32) {
	for top := range steps {
		for bit, g := range [...]uint32{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
			if top>>bit&1 == 1 {
				steps[top] ^= g
			}
		}
	}
	return steps
}()

func bech32Step(sum uint32, value byte) uint32 {
	return (sum&0x1ffffff)<<5 ^ uint32(value) ^ bech32Steps[sum>>25&31]
}

// bech32Pairs is like bech32Steps, for two steps at once. Each waits for the one before, so that halves the time.
var bech32Pairs = func() (pairs [1024]uint32) {
	for top := range pairs {
		pairs[top] = bech32Step(bech32Step(uint32(top)<<20, 0), 0)
	}
	return pairs
}()

// bech32Checksum returns what a network's prefix and groups of five bits come to.
func bech32Checksum(hrp string, groups []byte) uint32 {
	sum := uint32(1)
	for i := range len(hrp) {
		sum = bech32Step(sum, hrp[i]>>5)
	}
	sum = bech32Step(sum, 0)
	for i := range len(hrp) {
		sum = bech32Step(sum, hrp[i]&31)
	}
	for ; len(groups) >= 2; groups = groups[2:] {
		sum = (sum&0xfffff)<<10 ^ uint32(groups[0])<<5 ^ uint32(groups[1]) ^ bech32Pairs[sum>>20&1023]
	}
	if len(groups) == 1 {
		sum = bech32Step(sum, groups[0])
	}
	return sum
}

func residue(version byte) uint32 {
	if version == 0 {
		return bech32Residue
	}
	return bech32mResidue
}

func appendBech32(dst []byte, hrp string, version byte, program []byte) []byte {
	var padded [maxProgram + 8]byte
	copy(padded[:], program)
	var room [maxAddress]byte
	room[0] = version
	for at, g := 0, room[1:]; at < len(program); at, g = at+5, g[8:] {
		v := binary.BigEndian.Uint64(padded[at:]) >> 24
		v = v&0xfffff00000<<12 | v&0xfffff
		v = v&0x000ffc00000ffc00<<6 | v&0x000003ff000003ff
		binary.BigEndian.PutUint64(g, v&0x03e003e003e003e0<<3|v&0x001f001f001f001f)
	}
	groups := room[:1+(8*len(program)+4)/5+checksumLength]
	sum := bech32Checksum(hrp, groups) ^ residue(version)
	for i := range checksumLength {
		groups[len(groups)-1-i] = byte(sum >> (5 * i))
	}
	for i, g := range groups {
		groups[i] = bech32Alphabet[g&31]
	}
	return append(append(append(dst, hrp...), '1'), groups...)
}

// hasBech32Prefix reports whether s starts with hrp, in any case, and "1".
func hasBech32Prefix(s []byte, hrp string) bool {
	if len(s) <= len(hrp) || s[len(hrp)] != '1' {
		return false
	}
	for i := range len(hrp) {
		if s[i]|('a'-'A') != hrp[i] {
			return false
		}
	}
	return true
}

// parseBech32 appends the script of a segwit address of at most maxAddress characters that has the prefix hrp.
func parseBech32(dst []byte, hrp string, s []byte) ([]byte, error) {
	var seen byte
	for _, c := range s[:len(hrp)] {
		seen |= isUpper >> (c >> 5 & 1)
	}
	var room [maxAddress + 8]byte
	text := s[len(hrp)+1:]
	groups := room[:len(text)]
	for i, c := range text {
		v := bech32Values[c]
		groups[i], seen = v&31, seen|v
	}
	switch {
	case seen&isLower != 0 && seen&isUpper != 0:
		return nil, errors.New("the address mixes upper and lower case")
	case seen&isForeign != 0:
		i := 0
		for bech32Values[text[i]] != isForeign {
			i++
		}
		return nil, fmt.Errorf("character %d is not one that a bech32 address can hold", len(hrp)+2+i)
	case len(groups) <= checksumLength:
		return nil, errors.New("the address is cut short")
	case bech32Checksum(hrp, groups) != residue(groups[0]):
		return nil, errChecksum
	}
	clear(groups[len(groups)-checksumLength:])
	return appendSegwit(dst, groups[0], groups[1:len(groups)-checksumLength])
}

// appendSegwit packs groups of five bits into a witness program, behind its version and length. The
// groups' array must go on with seven zeros.
func appendSegwit(dst []byte, version byte, groups []byte) ([]byte, error) {
	size := len(groups) * 5 / 8
	room := [maxAddress]byte{op0, byte(size)}
	if version > 0 {
		room[0] = op1 + version - 1
	}
	for at, b := 0, room[2:]; at < len(groups); at, b = at+8, b[5:] {
		v := binary.BigEndian.Uint64(groups[at : at+8])
		v = v&0x1f001f001f001f00>>3 | v&0x001f001f001f001f
		v = v&0x03ff000003ff0000>>6 | v&0x000003ff000003ff
		binary.BigEndian.PutUint64(b, (v&0x000fffff00000000>>12|v&0xfffff)<<24)
	}
	if len(groups)*5%8 >= 5 || room[2+size] != 0 {
		return nil, errors.New("the address has invalid padding")
	}
	if _, _, ok := witnessProgram(room[:2+size]); !ok {
		return nil, fmt.Errorf("witness version %d with a program of %d bytes is not valid", version, size)
	}
	return append(dst, room[:2+size]...), nil
}

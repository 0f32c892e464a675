package bitcoin

import (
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

// bech32Values maps a character of either case to its five bits, or to -1.
var bech32Values = func() (values [256]int8) {
	for i := range values {
		values[i] = -1
	}
	for i, c := range []byte(bech32Alphabet) {
		values[c] = int8(i)
		if c >= 'a' {
			values[c-'a'+'A'] = int8(i)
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

// bech32Start returns the checksum's state after the network's prefix.
func bech32Start(hrp string) uint32 {
	sum := uint32(1)
	for i := range len(hrp) {
		sum = bech32Step(sum, hrp[i]>>5)
	}
	sum = bech32Step(sum, 0)
	for i := range len(hrp) {
		sum = bech32Step(sum, hrp[i]&31)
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
	dst = append(append(dst, hrp...), '1', bech32Alphabet[version])
	sum := bech32Step(bech32Start(hrp), version)
	for bit := 0; bit < 8*len(program); bit += 5 {
		pair := uint(program[bit/8]) << 8
		if next := bit/8 + 1; next < len(program) {
			pair |= uint(program[next])
		}
		group := byte(pair >> (11 - bit%8) & 31)
		sum, dst = bech32Step(sum, group), append(dst, bech32Alphabet[group])
	}
	for range checksumLength {
		sum = bech32Step(sum, 0)
	}
	sum ^= residue(version)
	for i := checksumLength - 1; i >= 0; i-- {
		dst = append(dst, bech32Alphabet[sum>>(5*i)&31])
	}
	return dst
}

// parseBech32 decodes a segwit address of at most maxAddress characters that starts with hrp and "1".
func parseBech32(hrp, s string) ([]byte, error) {
	if mixesCase(s) {
		return nil, errors.New("the address mixes upper and lower case")
	}
	sum := bech32Start(hrp)
	var buf [maxAddress]byte
	values := buf[:0]
	for i := len(hrp) + 1; i < len(s); i++ {
		v := bech32Values[s[i]]
		if v < 0 {
			return nil, fmt.Errorf("character %d is not one that a bech32 address can hold", i+1)
		}
		sum, values = bech32Step(sum, byte(v)), append(values, byte(v))
	}
	if len(values) <= checksumLength {
		return nil, errors.New("the address is cut short")
	}
	version := values[0]
	if sum != residue(version) {
		return nil, errChecksum
	}
	return segwitScript(version, values[1:len(values)-checksumLength])
}

func mixesCase(s string) bool {
	var lower, upper bool
	for i := range len(s) {
		lower = lower || s[i]-'a' < 26
		upper = upper || s[i]-'A' < 26
	}
	return lower && upper
}

// segwitScript packs groups of five bits into a witness program, behind its version and length.
func segwitScript(version byte, groups []byte) ([]byte, error) {
	size := len(groups) * 5 / 8
	script := append(make([]byte, 0, 2+size), op0, byte(size))
	if version > 0 {
		script[0] = op1 + version - 1
	}
	var held, bits uint
	for _, g := range groups {
		held, bits = held<<5|uint(g), bits+5
		if bits >= 8 {
			bits -= 8
			script = append(script, byte(held>>bits))
		}
	}
	if bits >= 5 || held&(1<<bits-1) != 0 {
		return nil, errors.New("the address has invalid padding")
	}
	if _, _, ok := witnessProgram(script); !ok {
		return nil, fmt.Errorf("witness version %d with a program of %d bytes is not valid", version, size)
	}
	return script, nil
}

package bitcoin

import (
	"bytes"
	"errors"
	"fmt"
)

// Network is the chain that an address belongs to.
type Network string

// The networks. Testnet and signet share their addresses.
const (
	Mainnet Network = "mainnet"
	Testnet Network = "testnet"
	Signet  Network = "signet"
	Regtest Network = "regtest"
)

// ParseNetwork reads a network's name.
func ParseNetwork(s string) (Network, error) {
	switch n := Network(s); n {
	case Mainnet, Testnet, Signet, Regtest:
		return n, nil
	}
	return "", fmt.Errorf("network %q is not mainnet, testnet, signet or regtest", s)
}

// prefixes returns what marks the network's bech32, P2PKH and P2SH addresses.
func (n Network) prefixes() (hrp string, keyHash, scriptHash byte) {
	switch n {
	case Mainnet:
		return "bc", 0x00, 0x05
	case Regtest:
		return "bcrt", 0x6f, 0xc4
	default:
		return "tb", 0x6f, 0xc4
	}
}

// MaxScript is the length of the longest script that an address can stand for.
const MaxScript = 2 + maxProgram

const (
	maxAddress = 90 // BIP 173
	maxProgram = 40 // BIP 141

	op0             = 0x00
	op1             = 0x51
	op16            = 0x60
	opCheckMultisig = 0xae
)

// The scripts of the two base58 address types surround a 20-byte hash with these bytes.
var (
	keyHashHead, keyHashTail       = []byte{0x76, 0xa9, 20}, []byte{0x88, 0xac}
	scriptHashHead, scriptHashTail = []byte{0xa9, 20}, []byte{0x87}
)

var errChecksum = errors.New("the checksum does not match: the address is mistyped")

// ParseAddress returns the script that address s pays on network n. It accepts exactly what
// Bitcoin Core accepts, which includes witness versions that have no meaning yet.
func ParseAddress(n Network, s string) (script []byte, err error) {
	var text [maxAddress + 1]byte
	var room [MaxScript]byte
	parsed, err := AppendScript(room[:0], n, text[:copy(text[:], s)])
	return bytes.Clone(parsed), err
}

// AppendScript appends what [ParseAddress] returns. With an error it returns nil.
func AppendScript(dst []byte, n Network, address []byte) ([]byte, error) {
	if len(address) == 0 {
		return nil, errors.New("the address is empty")
	}
	if len(address) > maxAddress {
		return nil, fmt.Errorf("the address is longer than %d characters", maxAddress)
	}
	want, keyHash, scriptHash := n.prefixes()
	for _, hrp := range [...]string{"bcrt", "bc", "tb"} {
		if hasBech32Prefix(address, hrp) {
			if hrp != want {
				return nil, wrongNetwork(n)
			}
			return parseBech32(dst, hrp, address)
		}
	}
	switch version, hash, err := decodeBase58(address); {
	case err != nil:
		return nil, err
	case version == keyHash:
		return append(append(append(dst, keyHashHead...), hash[:]...), keyHashTail...), nil
	case version == scriptHash:
		return append(append(append(dst, scriptHashHead...), hash[:]...), scriptHashTail...), nil
	}
	return nil, wrongNetwork(n)
}

func wrongNetwork(n Network) error {
	return fmt.Errorf("the address belongs to another network than %s", n)
}

// FormatAddress returns the address of script on network n, or "" if it has none.
func FormatAddress(n Network, script []byte) string {
	var buf [maxAddress]byte
	return string(AppendAddress(buf[:0], n, script))
}

// AppendAddress appends what [FormatAddress] returns.
func AppendAddress(dst []byte, n Network, script []byte) []byte {
	hrp, keyHash, scriptHash := n.prefixes()
	if version, program, ok := witnessProgram(script); ok {
		return appendBech32(dst, hrp, version, program)
	}
	if hash, ok := hashBetween(script, keyHashHead, keyHashTail); ok {
		return appendBase58(dst, keyHash, hash)
	}
	if hash, ok := hashBetween(script, scriptHashHead, scriptHashTail); ok {
		return appendBase58(dst, scriptHash, hash)
	}
	return dst
}

// IsStandard reports whether script is one that an address stands for.
func IsStandard(script []byte) bool {
	_, _, witness := witnessProgram(script)
	_, keyHash := hashBetween(script, keyHashHead, keyHashTail)
	_, scriptHash := hashBetween(script, scriptHashHead, scriptHashTail)
	return witness || keyHash || scriptHash
}

// IsP2WSH reports whether script pays the hash of a witness script, as a treasury's does.
func IsP2WSH(script []byte) bool {
	return len(script) == 34 && script[0] == op0 && script[1] == 32
}

func hashBetween(script, head, tail []byte) ([]byte, bool) {
	if len(script) != len(head)+20+len(tail) || !bytes.HasPrefix(script, head) || !bytes.HasSuffix(script, tail) {
		return nil, false
	}
	return script[len(head):][:20], true
}

// witnessProgram splits a segwit script, by the rules of BIP 141.
func witnessProgram(script []byte) (version byte, program []byte, ok bool) {
	if len(script) < 4 || len(script) > MaxScript || int(script[1]) != len(script)-2 {
		return 0, nil, false
	}
	op, program := script[0], script[2:]
	if op == op0 {
		return 0, program, len(program) == 20 || len(program) == 32
	}
	return op - op1 + 1, program, op >= op1 && op <= op16
}

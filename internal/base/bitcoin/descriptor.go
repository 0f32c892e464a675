package bitcoin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/address/v2/base58"
)

// Descriptor returns the wallet's output descriptor (BIP 383) with its checksum. With it and m
// private keys, any descriptor wallet can spend the funds.
func (w *Wallet) Descriptor() string {
	keys := make([]string, len(w.order))
	for i, member := range w.order {
		keys[i] = w.keys[member].String()
	}
	return withChecksum(fmt.Sprintf("wsh(sortedmulti(%d,%s))", w.threshold, strings.Join(keys, ",")))
}

// Descriptor returns the ranged descriptor of a treasury's addresses in the deriver's last wallet. It lacks only treasury 0's
// home, which is the wallet's own.
func (d *Deriver) Descriptor(n Network, treasury uint32) string {
	version := "\x04\x35\x87\xcf"
	if n == Mainnet {
		version = "\x04\x88\xb2\x1e"
	}
	const asMaster = "\x00\x00\x00\x00\x00\x00\x00\x00\x00" // no depth, parent or index
	marker := base58.CheckEncode(slices.Concat([]byte(version[1:]+asMaster), d.chainCode[:], markerRoot[:]), version[0])
	m, keys, _ := ParseMultisig(d.wallets[len(d.wallets)-1].witness)
	text := fmt.Appendf(nil, "wsh(multi(%d,%s/%d/*", m, marker, treasury)
	for _, key := range keys {
		text = fmt.Appendf(text, ",%v", key)
	}
	return withChecksum(string(text) + "))")
}

// WithSecret returns a descriptor with one secret key, as WIF, in place of its public key.
func WithSecret(descriptor string, public PublicKey, wif string) string {
	descriptor, _, _ = strings.Cut(descriptor, "#")
	return withChecksum(strings.Replace(descriptor, public.String(), wif, 1))
}

// withChecksum appends the checksum of BIP 380.
func withChecksum(descriptor string) string {
	const alphabet = "0123456789()[],'/*abcdefgh@:$%{}IJKLMNOPQRSTUVWXYZ&+-.;<=>?!^_|~ijklmnopqrstuvwxyzABCDEFGH`#\"\\ "
	sum := uint64(1)
	step := func(value int) {
		top := sum >> 35
		sum = (sum&(1<<35-1))<<5 ^ uint64(value)
		for bit, g := range [...]uint64{0xf5dee51989, 0xa9fdca3312, 0x1bab10e32d, 0x3706b1677a, 0x644d626ffd} {
			sum ^= g * (top >> bit & 1)
		}
	}
	// Each character gives its place within a third of the alphabet; each three give their thirds.
	thirds := 0
	for i, c := range descriptor {
		place := strings.IndexRune(alphabet, c)
		step(place & 31)
		thirds = thirds*3 + place>>5
		if i%3 == 2 || i == len(descriptor)-1 {
			step(thirds)
			thirds = 0
		}
	}
	var checksum [8]byte
	for range checksum {
		step(0)
	}
	for i := range checksum {
		checksum[i] = bech32Alphabet[(sum^1)>>(5*(7-i))&31]
	}
	return descriptor + "#" + string(checksum[:])
}

package bitcoin

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

// Place is one of a group's addresses. Index 0 is a treasury's home, and the zero Place is the charter's own address.
type Place struct{ Treasury, Index uint32 }

// ChildZero is the index of the first address of treasury 0's ranged descriptor, since index 0 is the charter's own address
// there. Other wallets hand it out first, so it is a deposit address, which is watched along with index 1.
const ChildZero = 1<<31 - 1

// Child returns the address's number in its descriptor, which is also the index that users see.
func (p Place) Child() uint32 {
	if p == (Place{Index: ChildZero}) {
		return 0
	}
	return p.Index
}

// Needs returns the least count of addresses in its treasury's policy under which the place is watched.
func (p Place) Needs() uint32 {
	if p == (Place{Index: ChildZero}) {
		return 1
	}
	return p.Index
}

// Deriver works out a group's addresses: wsh(multi(m,MARKER/TREASURY/INDEX,keys...)). The keys are always the same, and
// nobody has the secret of the marker, or so of any key that BIP 32 derives from it. It is safe for concurrent use.
type Deriver struct {
	witness       []byte // of the zero Place
	before, after []byte // the marker, in any other's
	chainCode     [32]byte
}

// MarkerChainCode returns the chain code of the marker of the charter with this fingerprint.
func MarkerChainCode(fingerprint [32]byte) [32]byte {
	return sha256.Sum256(append([]byte("quorate marker 1"), fingerprint[:]...))
}

// WitnessScript returns the script that locks the wallet's coins. The caller must not change it.
func (w *Wallet) WitnessScript() []byte { return w.witnessScript }

// NewDeriver returns the deriver for the witness script of a charter's address, and its [MarkerChainCode].
func NewDeriver(witnessScript []byte, chainCode [32]byte) (*Deriver, error) {
	m, keys, ok := ParseMultisig(witnessScript)
	if !ok || len(keys) == MaxKeys {
		return nil, fmt.Errorf("further addresses need a multisig of at most %d keys", MaxKeys-1)
	}
	return newDeriver(m, keys, chainCode), nil
}

func newDeriver(m int, keys []PublicKey, chainCode [32]byte) *Deriver {
	before := append(appendScriptNumber(nil, m), byte(len(PublicKey{})))
	marked := multisig(m, slices.Concat([]PublicKey{{}}, keys))
	return &Deriver{multisig(m, keys), before, marked[len(before)+len(PublicKey{}):], chainCode}
}

// WithChainCode returns the wallet that also spends from all of its group's further addresses, if it can have any.
func (w *Wallet) WithChainCode(chainCode [32]byte) *Wallet {
	wider := *w
	if len(w.keys) < MaxKeys {
		wider.deriver = newDeriver(w.threshold, w.sortedKeys(), chainCode)
	}
	return &wider
}

// Deriver returns that of the wallet's further addresses, or nil if it has none.
func (w *Wallet) Deriver() *Deriver { return w.deriver }

// Of returns the wallet as one treasury has it: with its home as the address, and with sizes that allow for its largest
// input. Only treasury 0, while it has no deposit addresses, has none with a marker.
func (w *Wallet) Of(treasury uint32, addresses bool) *Wallet {
	own := *w
	if own.marked = treasury > 0 || addresses; treasury > 0 {
		own.script = w.deriver.Script(Place{Treasury: treasury})
		own.address = FormatAddress(w.network, own.script)
	}
	return &own
}

// inputScripts returns a function from the number of an input, counted through all the templates, to its witness script.
func (w *Wallet) inputScripts(templates ...*Template) func(input int) []byte {
	if !slices.ContainsFunc(templates, (*Template).marked) {
		return func(int) []byte { return w.witnessScript }
	}
	places := make([]Place, 0, len(templates))
	for _, t := range templates {
		for _, in := range t.Inputs {
			places = append(places, Place{t.Treasury, in.Address})
		}
	}
	scripts := w.deriver.WitnessScripts(places)
	return func(input int) []byte { return scripts[input] }
}

// marked reports whether any input lies at another address than the charter's.
func (t *Template) marked() bool {
	return t.Treasury > 0 || slices.ContainsFunc(t.Inputs, func(in Coin) bool { return in.Address > 0 })
}

func multisig(m int, keys []PublicKey) []byte {
	s := appendScriptNumber(nil, m)
	for i := range keys {
		s = appendPrefixed(s, keys[i][:])
	}
	return append(appendScriptNumber(s, len(keys)), opCheckMultisig)
}

// GroupScript returns the script of the charter's address that a witness script with a marker would
// belong to, or nil. A script without one belongs to its own [P2WSH].
func GroupScript(witnessScript []byte) []byte {
	m, keys, ok := ParseMultisig(witnessScript)
	if !ok || m == len(keys) {
		return nil
	}
	return P2WSH(multisig(m, keys[1:]))
}

// Script returns the output script that pays a place.
func (d *Deriver) Script(at Place) []byte { return P2WSH(d.WitnessScripts([]Place{at})[0]) }

// WitnessScripts returns the script that locks the coins of each place. Many at once cost far less each,
// and least if those of one treasury stand together. The caller must not change them.
func (d *Deriver) WitnessScripts(places []Place) [][]byte {
	marked := slices.DeleteFunc(slices.Clone(places), func(at Place) bool { return at == Place{} })
	scripts, markers := make([][]byte, len(places)), d.markers(marked)
	room := make([]byte, 0, len(marked)*(len(d.before)+len(PublicKey{})+len(d.after)))
	for i, at := range places {
		if scripts[i] = d.witness; at != (Place{}) {
			start := len(room)
			room = append(append(append(room, d.before...), markers[0][:]...), d.after...)
			scripts[i], markers = slices.Clip(room[start:]), markers[1:]
		}
	}
	return scripts
}

// markers takes both of BIP 32's steps for all places together. Each key is the root's plus a multiple of G, its tweak.
func (d *Deriver) markers(places []Place) []PublicKey {
	if len(places) == 0 {
		return nil
	}
	treasuries := slices.CompactFunc(slices.Clone(places), func(a, b Place) bool { return a.Treasury == b.Treasury })
	parents, chainCodes := make([]fr.Element, len(treasuries)), make([][32]byte, len(treasuries))
	mac := hmac.New(sha512.New, d.chainCode[:])
	for i, at := range treasuries {
		parents[i], chainCodes[i] = childOf(mac, &markerRoot, at.Treasury)
	}
	keys, tweaks, parent := tweakRoot(parents), make([]fr.Element, len(places)), -1
	for i, at := range places {
		if i == 0 || at.Treasury != places[i-1].Treasury {
			parent++
			mac = hmac.New(sha512.New, chainCodes[parent][:])
		}
		tweaks[i], _ = childOf(mac, &keys[parent], at.Child())
		tweaks[i].Add(&tweaks[i], &parents[parent])
	}
	return tweakRoot(tweaks)
}

// childOf is a step of BIP 32 that isn't hardened. It doesn't skip a tweak beyond the curve's order, whose chance is 2^-127.
func childOf(mac hash.Hash, parent *PublicKey, index uint32) (tweak fr.Element, chainCode [32]byte) {
	var room [sha512.Size]byte
	mac.Reset()
	mac.Write(binary.BigEndian.AppendUint32(append(room[:0], parent[:]...), index))
	sum := mac.Sum(room[:0])
	return *tweak.SetBytes(sum[:32]), [32]byte(sum[32:])
}

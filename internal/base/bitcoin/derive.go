package bitcoin

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"

	"quorate/internal/base/prefetch"
)

// Place is one of a group's addresses. Index 0 is a treasury's home, and the zero Place is the charter's own address.
// The index also says which wallet it is in: see [Place.In].
type Place struct{ Treasury, Index uint32 }

// ChildZero is the index of the first address of treasury 0's ranged descriptor, since index 0 is the charter's own address
// there. Other wallets hand it out first, so it is a deposit address, which is watched along with index 1.
const ChildZero = 1<<31 - 1

// Child returns the address's number in its descriptor, which is also the index that users see.
func (p Place) Child() uint32 {
	first := p.In(0)
	if first == (Place{Index: ChildZero}) {
		return 0
	}
	return first.Index
}

// Needs returns the least count of addresses in its treasury's policy under which the place is watched.
func (p Place) Needs() uint32 {
	first := p.In(0)
	if first == (Place{Index: ChildZero}) {
		return 1
	}
	return first.Index
}

// Deriver works out a group's addresses: wsh(multi(m,MARKER/TREASURY/INDEX,keys...)). Each wallet has its keys, and all have
// the same markers. Nobody has the secret of the marker, or so of any key that BIP 32 derives from it. It is safe for concurrent use.
type Deriver struct {
	wallets []scriptParts // by number
	*markerSource
}

// scriptParts are those of one wallet's witness scripts.
type scriptParts struct {
	witness       []byte // of treasury 0's home, which has no marker
	before, after []byte // the marker, in any other's
}

// markerSource derives the markers of a group. Its places are all in wallet 0.
type markerSource struct {
	chainCode [32]byte

	mu       sync.Mutex
	branches map[uint32]*branch // a cache, by treasury
}

// keptBranches bounds that cache, at about 20 MB.
const keptBranches = 1 << 17

// A branch is a treasury's extended key, and the marker of its index 0. It never changes.
type branch struct {
	tweak     fr.Element
	chainCode [32]byte
	key, home PublicKey
}

// MarkerChainCode returns the chain code of the marker of the charter with this fingerprint.
func MarkerChainCode(fingerprint [32]byte) [32]byte {
	return sha256.Sum256(append([]byte("quorate marker 1"), fingerprint[:]...))
}

// WitnessScript returns the script that locks the wallet's coins. The caller must not change it.
func (w *Wallet) WitnessScript() []byte { return w.witnessScript }

// NewDeriver returns the deriver for the witness script of a charter's address, and its [MarkerChainCode].
func NewDeriver(witnessScript []byte, chainCode [32]byte) (*Deriver, error) {
	return emptyDeriver(chainCode).With(witnessScript)
}

func emptyDeriver(chainCode [32]byte) *Deriver {
	return &Deriver{markerSource: &markerSource{chainCode: chainCode, branches: map[uint32]*branch{}}}
}

// With returns a deriver that also has the group's next wallet, whose witness script has no marker.
func (d *Deriver) With(witnessScript []byte) (*Deriver, error) {
	m, keys, ok := ParseMultisig(witnessScript)
	switch {
	case !ok || len(keys) == MaxKeys:
		return nil, fmt.Errorf("further addresses need a multisig of at most %d keys", MaxKeys-1)
	case len(d.wallets) == MaxWallets:
		return nil, fmt.Errorf("a group can have only %d wallets", MaxWallets)
	}
	return d.with(m, keys), nil
}

func (d *Deriver) with(m int, keys []PublicKey) *Deriver {
	before := append(appendScriptNumber(nil, m), byte(len(PublicKey{})))
	marked := multisig(m, slices.Concat([]PublicKey{{}}, keys))
	parts := scriptParts{witness: multisig(m, keys), before: before, after: marked[len(before)+len(PublicKey{}):]}
	return &Deriver{append(slices.Clip(d.wallets), parts), d.markerSource}
}

// Witnesses returns each wallet's witness script without a marker, by number. The caller must not change them.
func (d *Deriver) Witnesses() (scripts [][]byte) {
	for _, parts := range d.wallets {
		scripts = append(scripts, parts.witness)
	}
	return scripts
}

func (p *scriptParts) markedSize() int { return len(p.before) + len(PublicKey{}) + len(p.after) }

// WithChainCode returns the wallet that also spends from all of its group's further addresses, if it can have any.
func (w *Wallet) WithChainCode(chainCode [32]byte) *Wallet {
	wider := *w
	if len(w.keys) < MaxKeys {
		wider.deriver = emptyDeriver(chainCode).with(w.threshold, w.sortedKeys())
	}
	return &wider
}

// Deriver returns that of the further addresses of the wallet and those before it, or nil if it has none.
func (w *Wallet) Deriver() *Deriver { return w.deriver }

// Of returns the wallet as one treasury has it: with its home as the address, and with sizes that allow for its largest
// input. Only treasury 0, while it has no deposit addresses, has none with a marker.
func (w *Wallet) Of(treasury uint32, addresses bool) *Wallet {
	own := *w
	if own.marked = treasury > 0 || addresses; treasury > 0 {
		own.script = w.deriver.Script(Place{Treasury: treasury}.In(w.Number()))
		own.address = FormatAddress(w.network, own.script)
	}
	return &own
}

// inputScripts returns a function from the number of an input, counted through all the templates, to its witness
// script. That lasts until its next call.
func (w *Wallet) inputScripts(templates ...*Template) func(input int) []byte {
	if !slices.ContainsFunc(templates, (*Template).marked) {
		return func(int) []byte { return w.At(0).witnessScript }
	}
	places := make([]Place, 0, len(templates))
	for _, t := range templates {
		for _, in := range t.Inputs {
			places = append(places, Place{t.Treasury, in.Address})
		}
	}
	d := w.deriver
	markers, room := markersAt(places, d.recentMarkers), make([]byte, 0, d.wallets[0].markedSize())
	return func(input int) []byte { return d.appendScript(room, places[input], &markers[input]) }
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

// WitnessScripts returns the script that locks the coins of each place. Many at once cost far less each.
// The caller must not change them.
func (d *Deriver) WitnessScripts(places []Place) [][]byte {
	markers := markersAt(places, func(marked []Place) []PublicKey { return d.markers(marked, tweaksByLibrary, VectorMarkers.Load()) })
	scripts, room := make([][]byte, len(places)), make([]byte, 0, len(places)*d.wallets[0].markedSize())
	for i, at := range places {
		start := len(room)
		room = d.appendScript(room, at, &markers[i])
		scripts[i] = slices.Clip(room[start:])
	}
	return scripts
}

func (p Place) hasMarker() bool { return p.Treasury > 0 || !p.IsHome() }

// markersAt returns the marker of each place, in any wallet, or zero if it has none.
func markersAt(places []Place, derive func([]Place) []PublicKey) []PublicKey {
	marked := make([]Place, 0, len(places))
	for _, at := range places {
		if at.hasMarker() {
			marked = append(marked, at.In(0))
		}
	}
	derived := derive(marked)
	if len(derived) == len(places) {
		return derived
	}
	markers := make([]PublicKey, len(places))
	for i, at := range places {
		if at.hasMarker() {
			markers[i], derived = derived[0], derived[1:]
		}
	}
	return markers
}

func (d *Deriver) appendScript(dst []byte, at Place, marker *PublicKey) []byte {
	parts := &d.wallets[at.Wallet()]
	if !at.hasMarker() {
		return append(dst, parts.witness...)
	}
	return append(append(append(dst, parts.before...), marker[:]...), parts.after...)
}

// markers takes the second of BIP 32's steps for all places together. Each key is the root's plus a multiple of G, its tweak.
func (d *markerSource) markers(places []Place, hash func([]step) []fr.Element, inLanes bool) []PublicKey {
	if len(places) == 0 {
		return nil
	}
	branches, steps := d.branchesOf(places), make([]step, 0, len(places))
	for i, b := range branches {
		if child := places[i].Child(); child != 0 {
			steps = append(steps, step{b, child})
		}
	}
	markers, derived := make([]PublicKey, len(places)), tweakRoot(hash(steps), inLanes)
	for i, b := range branches {
		if markers[i] = b.home; places[i].Child() != 0 {
			markers[i], derived = derived[0], derived[1:]
		}
	}
	return markers
}

// branchesOf returns the branch of each place.
func (d *markerSource) branchesOf(places []Place) []*branch {
	found, fresh := make([]*branch, len(places)), map[uint32]*branch{}
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, at := range places {
		if found[i] = d.branches[at.Treasury]; found[i] != nil {
			prefetch.Value(found[i])
			continue
		}
		if fresh[at.Treasury] == nil {
			fresh[at.Treasury] = new(branch)
		}
		found[i] = fresh[at.Treasury]
	}
	if len(fresh) > 0 {
		d.fill(fresh)
		if len(d.branches)+len(fresh) > keptBranches {
			clear(d.branches)
		}
		maps.Copy(d.branches, fresh)
	}
	return found
}

// fill derives new branches, all together.
func (d *markerSource) fill(byTreasury map[uint32]*branch) {
	branches, tweaks := make([]*branch, 0, len(byTreasury)), make([]fr.Element, 0, len(byTreasury))
	for treasury, b := range byTreasury {
		b.tweak, b.chainCode = childOf(&d.chainCode, &markerRoot, treasury)
		branches, tweaks = append(branches, b), append(tweaks, b.tweak)
	}
	for i, key := range tweakRoot(tweaks, VectorMarkers.Load()) {
		b := branches[i]
		b.key = key
		tweaks[i] = step{b, 0}.tweak()
	}
	for i, home := range tweakRoot(tweaks, VectorMarkers.Load()) {
		branches[i].home = home
	}
}

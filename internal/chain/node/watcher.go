package node

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
)

// watcher derives the addresses of one group.
type watcher struct {
	script    []byte // of its charter's address
	chainCode [32]byte
	deriver   atomic.Pointer[bitcoin.Deriver] // of all its wallets
	open      atomic.Int32                    // the wallets below this one are closed
	since     uint32                          // the group's addresses with lower numbers are those of charters that it replaced under release 0.6.0
	homes     sync.Map                        // their scripts, by the place of the first of each [homesAtOnce]: nearly every spend has change

	// The address book's lock guards these.
	extents [bitcoin.MaxWallets]map[uint32]uint32 // by wallet and treasury: the first index that is not watched
	count   uint64
}

func decodeWatcher(stored []byte) (*watcher, error) {
	w := new(watcher)
	witness := stored[copy(w.chainCode[:], stored):]
	w.script = bitcoin.P2WSH(witness)
	deriver, err := bitcoin.NewDeriver(witness, w.chainCode)
	w.deriver.Store(deriver)
	return w, err
}

// wallets counts the group's, with the charter's. A nil watcher has only that.
func (w *watcher) wallets() int {
	if w == nil {
		return 1
	}
	return len(w.deriver.Load().Witnesses())
}

func (w *watcher) hasWalletsOf(spans []span) bool {
	wallets := w.wallets()
	return w != nil && !slices.ContainsFunc(spans, func(sp span) bool { return sp.place.Wallet() >= wallets })
}

// extend counts a span as watched.
func (w *watcher) extend(sp span) {
	extents := &w.extents[sp.place.Wallet()]
	if *extents == nil {
		*extents = map[uint32]uint32{}
	}
	(*extents)[sp.place.Treasury] = sp.place.Child() + sp.count
}

// era tells a watcher from those that it has replaced. A group's first has an empty one, as has nil.
func (w *watcher) era() []byte {
	if w == nil || w.since == 0 {
		return []byte{}
	}
	return binary.AppendUvarint(nil, uint64(w.since))
}

// homesAtOnce is how many homes are derived together, which takes a tenth of the time for each.
const homesAtOnce = 64

func (w *watcher) scriptAt(at protocol.Place) []byte {
	if !at.IsHome() {
		return w.deriver.Load().Script(at)
	}
	first := protocol.Place{Treasury: at.Treasury - at.Treasury%homesAtOnce, Index: at.Index}
	homes, known := w.homes.Load(first)
	if !known {
		places, scripts := make([]protocol.Place, homesAtOnce), new([homesAtOnce][protocol.ScriptSize]byte)
		for i := range places {
			places[i] = protocol.Place{Treasury: first.Treasury + uint32(i), Index: first.Index}
		}
		for i, witness := range w.deriver.Load().WitnessScripts(places) {
			copy(scripts[i][:], bitcoin.P2WSH(witness))
		}
		homes, _ = w.homes.LoadOrStore(first, scripts)
	}
	return homes.(*[homesAtOnce][protocol.ScriptSize]byte)[at.Treasury-first.Treasury][:]
}

func (w *watcher) tags(spans []span) (tags []protocol.Tag) {
	var places []protocol.Place
	for _, sp := range spans {
		for i := range sp.count {
			places = append(places, protocol.Place{Treasury: sp.place.Treasury, Index: sp.place.Index + i})
		}
	}
	const turn = 256 // about a millisecond, after which a block that is ready may have the core
	for some := range slices.Chunk(places, turn) {
		for _, witness := range w.deriver.Load().WitnessScripts(some) {
			tags = append(tags, protocol.TagOf(bitcoin.P2WSH(witness)))
		}
		runtime.Gosched()
	}
	return tags
}

package node

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
)

// watcher derives the addresses of one group.
type watcher struct {
	script    []byte // of its charter's address
	witness   []byte // likewise
	chainCode [32]byte
	deriver   *bitcoin.Deriver
	since     uint32   // the group's addresses with lower numbers are those of charters that it replaced under release 0.6.0
	homes     sync.Map // their scripts, by the first treasury of each [homesAtOnce]: nearly every spend has change

	// The address book's lock guards these.
	extents map[uint32]uint32 // by treasury: the first index that is not watched
	count   uint64
}

func decodeWatcher(stored []byte) (w *watcher, err error) {
	w = &watcher{extents: map[uint32]uint32{}}
	w.witness = slices.Clone(stored[copy(w.chainCode[:], stored):])
	w.script = bitcoin.P2WSH(w.witness)
	w.deriver, err = bitcoin.NewDeriver(w.witness, w.chainCode)
	return w, err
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
	if at.Index > 0 {
		return w.deriver.Script(at)
	}
	first := at.Treasury - at.Treasury%homesAtOnce
	homes, known := w.homes.Load(first)
	if !known {
		places, scripts := make([]protocol.Place, homesAtOnce), new([homesAtOnce][protocol.ScriptSize]byte)
		for i := range places {
			places[i].Treasury = first + uint32(i)
		}
		for i, witness := range w.deriver.WitnessScripts(places) {
			copy(scripts[i][:], bitcoin.P2WSH(witness))
		}
		homes, _ = w.homes.LoadOrStore(first, scripts)
	}
	return homes.(*[homesAtOnce][protocol.ScriptSize]byte)[at.Treasury-first][:]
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
		for _, witness := range w.deriver.WitnessScripts(some) {
			tags = append(tags, protocol.TagOf(bitcoin.P2WSH(witness)))
		}
		runtime.Gosched()
	}
	return tags
}

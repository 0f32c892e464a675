package node

import (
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
	homes     sync.Map // the scripts of those that were paid, by treasury: nearly every spend has change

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

func (w *watcher) scriptAt(at protocol.Place) []byte {
	if at.Index > 0 {
		return w.deriver.Script(at)
	}
	home, known := w.homes.Load(at.Treasury)
	if !known {
		home, _ = w.homes.LoadOrStore(at.Treasury, w.deriver.Script(at))
	}
	return home.([]byte)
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

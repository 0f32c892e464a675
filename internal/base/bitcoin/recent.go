package bitcoin

import (
	"sync"
	"sync/atomic"
)

// recentBits gives four slots to each input that a one-core signer may have between signing and assembling.
const recentBits = 16

// recent is a cache of the markers of inputs. It takes 3.5 MB, so all the groups of a process share it.
var recent struct {
	sync.Mutex
	slots *[1 << recentBits]recentMarker
}

var markerSources atomic.Uint64

type recentMarker struct {
	recentKey
	marker PublicKey
}

type recentKey struct {
	source uint64 // never 0
	at     Place
}

func (k recentKey) slot() *recentMarker {
	const mix = 0x9e3779b97f4a7c15
	return &recent.slots[(k.source*mix^uint64(k.at.Treasury)<<32^uint64(k.at.Index))*mix>>(64-recentBits)]
}

// recentMarkers is [markerSource.markers] for inputs. A signer that has signed one may have to assemble it too.
func (d *markerSource) recentMarkers(places []Place) []PublicKey {
	markers, unknown := make([]PublicKey, len(places)), make([]Place, 0, len(places))
	recent.Lock()
	if recent.slots == nil {
		recent.slots = new([1 << recentBits]recentMarker)
	}
	for i, at := range places {
		if key := (recentKey{d.serial, at}); key.slot().recentKey == key {
			markers[i] = key.slot().marker
		} else {
			unknown = append(unknown, at)
		}
	}
	recent.Unlock()
	derived := d.markers(unknown, tweaksInLanes, true)
	recent.Lock()
	defer recent.Unlock()
	for i, at := range places {
		if key := (recentKey{d.serial, at}); markers[i] == (PublicKey{}) {
			markers[i], derived = derived[0], derived[1:]
			*key.slot() = recentMarker{key, markers[i]}
		}
	}
	return markers
}

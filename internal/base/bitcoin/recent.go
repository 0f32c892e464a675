package bitcoin

import "sync"

// recentBits gives four slots to each input that a one-core signer may have between signing and assembling.
const recentBits = 16

// recent is a cache of the markers of inputs. It takes 4 MB, so all the groups of a process share it.
var recent struct {
	sync.Mutex
	slots *[1 << recentBits]recentMarker
}

type recentMarker struct {
	recentKey
	marker PublicKey
}

type recentKey struct {
	group [16]byte // of its chain code, which is a hash
	at    Place    // never zero, since that has no marker
}

func (k recentKey) slot() *recentMarker {
	const mix = 0x9e3779b97f4a7c15
	return &recent.slots[(le.Uint64(k.group[:])^uint64(k.at.Treasury)<<32^uint64(k.at.Index))*mix>>(64-recentBits)]
}

// recentMarkers is [markerSource.markers] for inputs. A signer that has signed one may have to assemble it too.
func (d *markerSource) recentMarkers(places []Place) []PublicKey {
	group := [16]byte(d.chainCode[:])
	markers, unknown := make([]PublicKey, len(places)), make([]Place, 0, len(places))
	recent.Lock()
	if recent.slots == nil {
		recent.slots = new([1 << recentBits]recentMarker)
	}
	for i, at := range places {
		if key := (recentKey{group, at}); key.slot().recentKey == key {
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
		if key := (recentKey{group, at}); markers[i] == (PublicKey{}) {
			markers[i], derived = derived[0], derived[1:]
			*key.slot() = recentMarker{key, markers[i]}
		}
	}
	return markers
}

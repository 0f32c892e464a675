package node

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

// addressBook leads from a script to the group and place that it is watched for. It numbers the addresses of all
// groups as they come, and keeps only a tag of each: 4 bytes on disk, and 11 to 22 in memory. Anyone can find another script
// with the same tag, so [addressBook.find] derives the address again.
type addressBook struct {
	mu       sync.RWMutex
	count    uint32
	slots    []uint64 // a hash table: a tag, above its address's number plus one
	spans    []span   // by rising number
	watchers map[string]*watcher
	seatings map[string]*protocol.Seating
}

// span is addresses of one treasury whose indexes and numbers are consecutive.
type span struct {
	watcher      *watcher
	place        protocol.Place // of the first
	first, count uint32
}

// shipment is some of one group's new addresses, which are stored under one key.
type shipment struct {
	group string
	spans []span // with only their places and counts
	tags  []protocol.Tag
}

func (s *shipment) append(dst []byte) []byte {
	dst = protocol.AppendTags(append(dst, s.group...), s.tags)
	for _, sp := range s.spans {
		dst = codec.AppendInt(protocol.AppendPlace(dst, sp.place), int(sp.count))
	}
	return dst
}

func readShipment(in *codec.Reader) (s shipment) {
	s.group, s.tags = string(in.Take(protocol.ScriptSize)), protocol.ReadTags(in)
	for left := len(s.tags); left > 0 && in.Err() == nil; {
		sp := span{place: protocol.ReadPlace(in), count: uint32(in.Int(left))}
		s.spans, left = append(s.spans, sp), left-int(sp.count)
	}
	return s
}

func (b *addressBook) load(kv store.Reader) error {
	b.watchers = map[string]*watcher{}
	err := scan(kv, []byte{watcherSpace}, []byte{watcherSpace + 1}, func(key, value []byte) (err error) {
		b.watchers[string(key[1:])], err = decodeWatcher(value)
		return err
	})
	if err == nil {
		err = scan(kv, []byte{eraSpace}, []byte{eraSpace + 1}, func(key, value []byte) error {
			w, in := b.watchers[string(key[1:])], codec.NewReader(value)
			if w != nil {
				w.since = uint32(in.Uvarint())
			}
			return in.Close()
		})
	}
	if err = cmp.Or(err, b.loadSeatings(kv), b.loadWallets(kv), b.loadClosures(kv)); err != nil {
		return err
	}
	return decodeAll(kv, []byte{tagSpace}, []byte{tagSpace + 1}, func(first uint64, in *codec.Reader) {
		if s := readShipment(in); first != uint64(b.count) || !b.watchers[s.group].hasWalletsOf(s.spans) {
			in.Fail("earlier addresses, or their group or wallet, are missing")
		} else if in.Err() == nil {
			b.add(&s)
		}
	})
}

func (b *addressBook) add(s *shipment) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w, first := b.watchers[s.group], b.count
	if first < w.since {
		b.count += uint32(len(s.tags))
		return
	}
	for _, sp := range s.spans {
		b.spans = append(b.spans, span{w, sp.place, first, sp.count})
		w.extend(sp)
		first += sp.count
	}
	w.count += uint64(len(s.tags))
	if int(first) > len(b.slots)/4*3 {
		old := b.slots
		b.slots = make([]uint64, max(2*len(old), 2*int(first)))
		for _, slot := range old {
			if slot != 0 {
				b.insert(slot)
			}
		}
	}
	for _, tag := range s.tags {
		b.count++
		b.insert(uint64(tag)<<32 | uint64(b.count))
	}
}

// enrol gives a group a new watcher, with no addresses, and notes that in a batch. An earlier one must have had none.
func (b *addressBook) enrol(witness []byte, chainCode [32]byte, batch *store.Batch) (*watcher, error) {
	stored := slices.Concat(chainCode[:], witness)
	w, err := decodeWatcher(stored)
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	old := b.watchers[string(w.script)]
	invariant.Assert(old == nil || old.count == 0 && old.since == 0, "a watcher that has had addresses is never replaced")
	b.watchers[string(w.script)] = w
	batch.Set(append([]byte{watcherSpace}, w.script...), stored)
	return w, nil
}

func (b *addressBook) firstSlot(tag protocol.Tag) int {
	return int(uint64(tag) * uint64(len(b.slots)) >> 32)
}

func (b *addressBook) insert(slot uint64) {
	i := b.firstSlot(protocol.Tag(slot >> 32))
	for b.slots[i] != 0 {
		i = (i + 1) % len(b.slots)
	}
	b.slots[i] = slot
}

// tagged returns the first address with a script's tag that wanted agrees to, or a nil watcher.
func (b *addressBook) tagged(script []byte, wanted func(*watcher, protocol.Place) bool) (*watcher, protocol.Place) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	tag := protocol.TagOf(script)
	for i := b.firstSlot(tag); len(b.slots) > 0 && b.slots[i] != 0; i = (i + 1) % len(b.slots) {
		if protocol.Tag(b.slots[i]>>32) != tag {
			continue
		}
		number := uint32(b.slots[i]) - 1
		at, _ := slices.BinarySearchFunc(b.spans, number, func(sp span, number uint32) int { return cmp.Compare(sp.first+sp.count-1, number) })
		sp := b.spans[at]
		if sp.place.Index += number - sp.first; wanted(sp.watcher, sp.place) {
			return sp.watcher, sp.place
		}
	}
	return nil, protocol.Place{}
}

// find returns who watches a P2WSH script, or nil, and for which place. It doesn't know a charter's own address.
func (b *addressBook) find(script []byte) (*watcher, protocol.Place) {
	return b.tagged(script, func(w *watcher, at protocol.Place) bool { return bytes.Equal(w.scriptAt(at), script) })
}

// resembles reports whether a script has the tag of the address at a place.
func (b *addressBook) resembles(script []byte, w *watcher, at protocol.Place) bool {
	found, _ := b.tagged(script, func(other *watcher, there protocol.Place) bool { return other == w && there == at })
	return found != nil
}

// watcherOf returns the watcher of a group, or nil, and how many addresses it has besides its charter's.
func (b *addressBook) watcherOf(group []byte) (w *watcher, addresses uint64) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if w = b.watchers[string(group)]; w != nil {
		addresses = w.count
	}
	return w, addresses
}

// extent returns the first index of a group's treasury that is not watched in a wallet.
func (b *addressBook) extent(group []byte, treasury uint32, wallet int) (index uint32) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if w := b.watchers[string(group)]; w != nil {
		index = w.extents[wallet][treasury]
	}
	if treasury == 0 && wallet == 0 {
		return max(index, 1)
	}
	return index
}

// treasuries returns those of a group for which addresses are watched.
func (b *addressBook) treasuries(group []byte) []uint32 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if w := b.watchers[string(group)]; w != nil {
		return slices.Collect(maps.Keys(w.extents[0]))
	}
	return nil
}

func (b *addressBook) size() uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return uint64(b.count)
}

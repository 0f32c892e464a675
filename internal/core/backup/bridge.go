package backup

import (
	"context"
	"slices"

	"quorate/internal/base/store"
)

// A run needn't wait for its first save. It may *bridge*: chain its entries to the last one in the store, and name that
// one's checkpoint until its own is saved. A restore then reads the earlier run's records, and after them this run's.
// Nothing in the format shows where they meet, so release 0.6.0 reads such a backup too.
//
// Why a bridged entry makes a disk that has all which the signer's has:
//
//  1. The earlier entries make a disk, whose history leads from their checkpoint to some epoch.
//  2. [Source.Bridge] supplies every epoch from there to the state on the signer's disk. Epochs are decided and the
//     machine is deterministic, so a restored disk passes through that very state.
//  3. The run begins with all that a start from that state reads, and taps every later record, as any run does.
//     A start skips the records that it meets twice.
//  4. The earlier entries hold no own block that the signer has forgotten, or [Source.Bridge] refuses. Whatever else they
//     have beyond the disk are peers' blocks and decided epochs, which a peer could as well have sent.
//
// A run may also bridge from the end of the era before. The earlier entries are then a [Leg], which a restore replays.
//
// Why no earlier writer comes between: the run's first entry takes the number after the last, and only one writer can
// create that. If a late write of an earlier run takes it, this run fails before anything rests on it, and the next one
// judges that entry. A late sweep deletes only what the last whole entry no longer needs.

// Epoch is a record of the disk's history.
type Epoch struct {
	Key    uint64
	Record []byte
}

// bearsBridge returns the checkpoint of the store's last whole entry, if that entry is its last of all, and the store has
// every object that it needs. Otherwise it returns nil. The segments are taken on their names.
func (p Place) bearsBridge(ctx context.Context, last *entry, numbers []uint64, next uint64) (*saved, error) {
	first, _ := slices.BinarySearch(numbers, last.first)
	if last.number+1 != next || uint64(len(numbers)-first) != next-last.first {
		return nil, nil
	}
	needs, err := (&reader{Place: p, last: last}).needs(ctx)
	if err == nil {
		err = p.checkState(ctx, needs)
	}
	if Lacks(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &saved{hash: last.checkpoint, needs: needs}, nil
}

// bridge has a run that is about to open go on from the store's last entry, if it may.
func (s *Stream) bridge(r *run, src Source) error {
	last := r.last
	if r.bearing == nil || s.lossy || !s.used || !decodeOrigin(last.facts[factOrigin]).Is(r.store) {
		return nil
	}
	epochs, ok, err := src.Bridge(last.facts)
	if !ok {
		return err
	}
	for _, e := range epochs {
		r.add(historyLog, e.Key, e.Record)
	}
	r.previous, r.first, r.checkpoint = last.hash, last.first, r.bearing
	r.bridged, r.swept, r.named = true, true, s.Ask()
	return nil
}

// factLossy is on the disk from when the store has lost an object until a run has saved a checkpoint of its own. A bridge
// could rest on the lost one, so there is none meanwhile.
const factLossy store.Fact = "backup/lossy"

func (s *Stream) noteLossy() error {
	switch stored := s.disk.Facts.Get(factLossy) != nil; {
	case stored == s.lossy:
		return nil
	case stored:
		return s.disk.Facts.Put(store.Changes{factLossy: nil})
	}
	return s.disk.Facts.Put(store.Changes{factLossy: {1}})
}

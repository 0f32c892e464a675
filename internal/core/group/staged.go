package group

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"quorate/internal/base/store"
)

// stagedFacts is the disk's [store.Facts], with changes that wait for a [Sync]. Get shows those at once.
//
// Invariant: changes reach the disk in the order in which they were made, because each Put takes the staged ones along.
// A late Sync could otherwise undo a newer fact. Lock writing before mu. No disk operation runs under mu.
type stagedFacts struct {
	disk    store.Facts
	writing sync.Mutex

	mu     sync.Mutex
	staged []store.Changes // oldest first
	later  store.Changes   // see [State.PutLater]
}

// Stage changes some of the owner's facts without waiting for the disk.
func (s *State) Stage(changes store.Changes) Ticket { return s.stage(changes) }

// StageBacked is like Stage, for facts that are among [Backup.Facts], and that a message rests on. The ticket waits for
// the backup too, as a block does.
func (s *State) StageBacked(changes store.Changes) Ticket { return s.stage(changes).backed(s.backing) }

// PutLater has the next write of other facts take one along, as a checkpoint's does. Until then nothing shows it.
func (s *State) PutLater(fact store.Fact, value []byte) {
	s.facts.mu.Lock()
	defer s.facts.mu.Unlock()
	if s.facts.later == nil {
		s.facts.later = store.Changes{}
	}
	s.facts.later[fact] = value
}

func (e *env) stage(changes store.Changes) Ticket {
	e.facts.mu.Lock()
	defer e.facts.mu.Unlock()
	e.facts.staged = append(e.facts.staged, changes)
	return e.lanes.facts.ticket()
}

func (f *stagedFacts) Get(fact store.Fact) []byte {
	for _, changes := range slices.Backward(f.waiting()) {
		if value, ok := changes[fact]; ok {
			return bytes.Clone(value)
		}
	}
	return f.disk.Get(fact)
}

func (f *stagedFacts) waiting() []store.Changes {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.staged
}

func (f *stagedFacts) Put(changes store.Changes) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.write(changes)
}

func (f *stagedFacts) sync() error { return f.Put(nil) }

// raiseFloor never lowers [factFloor], though two syncs race.
func (f *stagedFacts) raiseFloor(epoch uint64) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.write(store.Changes{factFloor: binary.AppendUvarint(nil, max(epoch, NeededHistory(f.disk)))})
}

func (f *stagedFacts) write(last store.Changes) error {
	staged, all := f.waiting(), store.Changes{}
	f.mu.Lock()
	maps.Copy(all, f.later)
	clear(f.later)
	f.mu.Unlock()
	for _, changes := range staged {
		maps.Copy(all, changes)
	}
	maps.Copy(all, last)
	if err := f.disk.Put(all); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.staged = f.staged[len(staged):]
	return nil
}

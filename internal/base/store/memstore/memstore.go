// Package memstore is a deterministic [store.Disk] in memory, for the simulation and for tests.
// It promises no more than the real disk does: see [Disk.Crash].
package memstore

import (
	"errors"
	"sync"

	"quorate/internal/base/store"
)

// Rand is the part of a seeded math/rand/v2 generator that a crash needs.
type Rand interface{ IntN(n int) int }

// Disk is a disk in memory. Hand its embedded [store.Disk] to the code under test.
type Disk struct {
	store.Disk

	// Hook, if set, runs before each operation, with a name such as "state.write" or "blocks.sync".
	// The parts are state, blocks, history, facts and disk; the verbs are get, scan, write, sync, append, read,
	// prune, put and switch. If it returns an error or panics, the operation has no effect.
	Hook func(op string) error
	// MaxRecord is the largest record that the logs take: the real disk's limit, unless it is scaled down.
	MaxRecord int

	mu              sync.Mutex // guards the parts; never held during a callback
	state           *kv
	blocks, history *log
	facts           *facts
	rotted          bool
}

// New returns an empty disk.
func New() *Disk { return assemble(newKV(), log{}, log{}, nil) }

func assemble(state kv, blocks, history log, known store.Changes) *Disk {
	d := &Disk{MaxRecord: store.MaxRecord, state: &state, blocks: &blocks, history: &history}
	state.part, blocks.part, history.part = part{d, "state"}, part{d, "blocks"}, part{d, "history"}
	d.facts = &facts{part{d, "facts"}, known}
	d.Disk = store.Disk{State: d.state, Blocks: d.blocks, History: d.history, Facts: d.facts}
	return d
}

// Crash cuts the power: each of the three parts independently loses a random suffix of what it
// has not synced. The disk stays usable, as it would be after a restart.
func (d *Disk) Crash(rng Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.state.crash(rng)
	d.blocks.crash(rng)
	d.history.crash(rng)
}

// Clone returns an independent copy without the hook, such as an image of the disk, which can't tell
// that it is one. It is cheap.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	clone := assemble(d.state.clone(), d.blocks.clone(), d.history.clone(), d.facts.known)
	clone.MaxRecord, clone.rotted = d.MaxRecord, d.rotted
	return clone
}

// Copy is like [Disk.Clone] for a copy of the files, which knows that it is one.
func (d *Disk) Copy() *Disk {
	c := d.Clone()
	c.facts.known = c.facts.known.With(store.Changes{store.Copied: {}})
	return c
}

// Convert is like [store.Convert]. The hook sees the draft's operations too, and then "disk.switch".
func (d *Disk) Convert(logs store.Logs, change func(draft store.Disk) error) error {
	draft := d.Clone()
	if draft.Hook = d.Hook; logs == store.EmptyLogs {
		*draft.blocks, *draft.history = log{part: draft.blocks.part}, log{part: draft.history.part}
	}
	if err := change(draft.Disk); err != nil {
		return err
	}
	if err := errors.Join(draft.State.Sync(), draft.Blocks.Sync(), draft.History.Sync()); err != nil {
		return err
	}
	return part{d, "disk"}.do("switch", func() {
		draft.state.part, draft.blocks.part, draft.history.part = d.state.part, d.blocks.part, d.history.part
		*d.state, *d.blocks, *d.history, d.facts.known = *draft.state, *draft.blocks, *draft.history, draft.facts.known
		d.blocks.reopen()
		d.history.reopen()
	})
}

// part ties one of the parts to its disk.
type part struct {
	disk *Disk
	name string
}

// do runs an operation under the lock, if the hook allows it.
func (p part) do(verb string, operation func()) error {
	if hook := p.disk.Hook; hook != nil {
		if err := hook(p.name + "." + verb); err != nil {
			return err
		}
	}
	p.disk.mu.Lock()
	defer p.disk.mu.Unlock()
	operation()
	return nil
}

// survivors draws how many of n unsynced writes outlive a crash. None and all are the cases that
// find most bugs, so each gets a third of the draws.
func survivors(rng Rand, n int) int {
	switch rng.IntN(3) {
	case 0:
		return 0
	case 1:
		return n
	}
	return rng.IntN(n + 1)
}

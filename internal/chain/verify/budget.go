package verify

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/crypto/lanes"
)

// A wallet earns tables once it has cost about as much without them as they take to build.
// For seven keys, narrow ones take 1 MB and wide ones 20 MB.
const (
	narrowWidth, narrowInputs = 7, 32
	wideWidth, wideInputs     = 12, 10_000

	// budgetBytes holds narrow tables for 200 wallets of seven keys, beside wide ones for sixteen.
	budgetBytes = 544 << 20
	// wideBudgetBytes stops a few wallets from taking the room of all the others.
	wideBudgetBytes = 320 << 20
	// idleTime is how long a wallet must go unused before it can lose its tables to another.
	idleTime = time.Minute
)

// keyTables is a table for each key of a wallet.
type keyTables struct {
	width int
	keys  []*lanes.Table
}

// usage is what decides a wallet's tables.
type usage struct {
	inputs   atomic.Int64 // since the last try at better tables
	lastUsed atomic.Int64 // Unix nanoseconds
}

// Tables is the memory that the tables of a node's wallets share. They are built in the
// background, one wallet at a time, and no verification waits for them.
type Tables struct {
	building sync.Mutex
	holders  map[*Wallet]bool
}

// NewTables returns an unused budget.
func NewTables() *Tables {
	go generator() // so that the first busy wallet need not wait for it
	return &Tables{holders: map[*Wallet]bool{}}
}

// record notes a wallet's use, and starts to build the tables that it has earned.
func (t *Tables) record(w *Wallet, inputs int) {
	w.lastUsed.Store(time.Now().UnixNano())
	width, needed := narrowWidth, int64(narrowInputs)
	if held := w.tables.Load(); held != nil && held.width == wideWidth {
		return
	} else if held != nil {
		width, needed = wideWidth, wideInputs
	}
	if w.inputs.Add(int64(inputs)) < needed || !t.building.TryLock() {
		return
	}
	go func() {
		defer t.building.Unlock()
		if t.makeRoom(w, width) {
			generator()
			w.tables.Store(w.buildTables(width))
			t.holders[w] = true
		}
		w.inputs.Store(0)
	}()
}

// makeRoom reports whether w can have tables of this width, if need be in place of idle wallets'.
func (t *Tables) makeRoom(w *Wallet, width int) bool {
	if t.fits(w, width) {
		return true
	}
	for holder := range t.holders {
		if time.Since(time.Unix(0, holder.lastUsed.Load())) > idleTime {
			holder.tables.Store(nil)
			delete(t.holders, holder)
		}
	}
	return t.fits(w, width)
}

func (t *Tables) fits(w *Wallet, width int) bool {
	var all, wide int
	count := func(w *Wallet, width int) {
		size := len(w.keys) * lanes.TableBytes(width)
		if all += size; width == wideWidth {
			wide += size
		}
	}
	count(w, width)
	for holder := range t.holders {
		if holder != w {
			count(holder, holder.tables.Load().width)
		}
	}
	return all <= budgetBytes && wide <= wideBudgetBytes
}

func (w *Wallet) buildTables(width int) *keyTables {
	tables := &keyTables{width: width}
	for _, key := range w.keys {
		tables.keys = append(tables.keys, newTable(keyPoint(key), width))
	}
	return tables
}

package ids

import (
	"sync"

	"quorate/internal/base/aio"
)

// maxExpected bounds the hashes whose rows a lookahead has yet to read. Any further one is read when it is needed.
const maxExpected = 1 << 16

// lookahead reads a large file's rows before they are needed, in batches and past the kernel's cache. It only saves
// time: a row that it fails to read is left for the look-up, which reports any damage.
//
// It has no goroutine. Each call hands over the rows that have arrived, and starts more.
type lookahead struct {
	offset  func(hash uint64) int64
	arrived func(hash uint64, row []byte) // the row is nil if the read failed

	mu      sync.Mutex          // close may come from the file's writer
	reader  *aio.Reader         // nil once closed
	queue   []uint64            // not yet started, oldest first
	pending map[uint64]struct{} // queued or started
}

// expect has the rows read for those of the hashes that are wanted.
func (a *lookahead) expect(hashes []uint64, wanted func(hash uint64) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, hash := range hashes {
		if _, pending := a.pending[hash]; !pending && a.reader != nil && len(a.queue) < maxExpected && wanted(hash) {
			a.pending[hash], a.queue = struct{}{}, append(a.queue, hash)
		}
	}
	a.advance(false)
}

// await returns once the hash's row is not on its way.
func (a *lookahead) await(hash uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, pending := a.pending[hash]; pending; _, pending = a.pending[hash] {
		a.advance(true)
	}
}

func (a *lookahead) advance(wait bool) {
	if a.reader == nil {
		return
	}
	err := a.reader.Collect(wait, func(hash uint64, row []byte) {
		delete(a.pending, hash)
		a.arrived(hash, row)
	})
	if err == nil {
		var started int
		started, err = a.reader.Start(a.queue, a.offset)
		a.queue = a.queue[started:]
	}
	if err != nil {
		a.forget()
	}
}

func (a *lookahead) forget() {
	a.queue = nil
	clear(a.pending)
}

func (a *lookahead) close() error {
	a.mu.Lock()
	reader := a.reader
	a.reader = nil
	a.forget()
	a.mu.Unlock()
	return reader.Close()
}

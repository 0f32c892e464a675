package store

import (
	"bufio"
	"cmp"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/background"
)

// tableFile buffers the output of a flush or a compaction, which is most of what Pebble writes.
// Pebble would make a system call for every few KiB.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (s shield) newTableFile(file vfs.File, category vfs.DiskWriteCategory) *tableFile {
	var out io.Writer = file
	switch category {
	case "pebble-compaction":
		out = &pacedWriter{file, background.Begin(background.Upkeep, s.breaker.stopping), s.flushes}
	case "pebble-memtable-flush":
		s.flushes.Add(1)
	}
	return &tableFile{file, bufio.NewWriterSize(out, 256<<10)}
}

// pacedWriter spreads a compaction out, which would otherwise fill a core for half a second. It hurries
// once half of the next one's work has gathered, since every read pays for that.
type pacedWriter struct {
	io.Writer
	pacer   *background.Pacer
	flushes *atomic.Int64
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	w.pacer.RestUnless(w.flushes.Load() > flushesInCompaction/2)
	return n, err
}

func (f *tableFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }

func (f *tableFile) Sync() error     { return cmp.Or(f.buffer.Flush(), f.File.Sync()) }
func (f *tableFile) SyncData() error { return cmp.Or(f.buffer.Flush(), f.File.SyncData()) }
func (f *tableFile) Close() error    { return cmp.Or(f.buffer.Flush(), f.File.Close()) }

// SyncTo only starts write-back, so it leaves the buffer alone, and never claims to have synced all.
func (f *tableFile) SyncTo(length int64) (full bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

package store

import (
	"bufio"
	"cmp"
	"io"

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
	switch {
	case s.cycle == nil:
	case category == "pebble-compaction":
		out = &pacedWriter{file, background.Begin(background.Compacting, s.breaker.stopping), s.cycle}
	case category == "pebble-memtable-flush":
		s.cycle.flushes.Add(1)
	}
	return &tableFile{file, bufio.NewWriterSize(out, 256<<10)}
}

// pacedWriter spreads a compaction out, which would otherwise fill a core for half a second.
type pacedWriter struct {
	io.Writer
	pacer *background.Pacer
	cycle *cycle
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	w.cycle.written.Add(int64(n))
	w.pacer.Keep(w.cycle.late())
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

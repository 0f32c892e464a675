package store

import (
	"bufio"
	"cmp"
	"io"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableFile buffers the output of a flush or a compaction, which is most of what Pebble writes.
// Pebble would make a system call for every few KiB.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newTableFile(file vfs.File, category vfs.DiskWriteCategory) *tableFile {
	var out io.Writer = file
	if category == "pebble-compaction" && runtime.NumCPU() == 1 {
		out = &pacedWriter{file, time.Now()}
	}
	return &tableFile{file, bufio.NewWriterSize(out, 256<<10)}
}

const (
	// compactionRest is how many times as long as it has worked a compaction rests, on one core.
	compactionRest = 2
	maxRest        = 10 * time.Millisecond // so that compactions keep up when the core is full
)

// pacedWriter spreads a compaction out, which would otherwise fill the core for half a second.
type pacedWriter struct {
	io.Writer
	woke time.Time
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	time.Sleep(min(compactionRest*time.Since(w.woke), maxRest))
	w.woke = time.Now()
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

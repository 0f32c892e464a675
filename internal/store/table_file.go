package store

import (
	"bufio"
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableFile buffers the output of a flush or a compaction, which is most of what Pebble writes.
// Pebble would make a system call for every few KiB.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newTableFile(file vfs.File) *tableFile {
	return &tableFile{file, bufio.NewWriterSize(file, 256<<10)}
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

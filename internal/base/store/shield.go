package store

import (
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/sched"
)

// shield is the file system that Pebble sees.
//
// Pebble answers a failed write by ending the process or by retrying for ever. So the shield hides
// the failure from it, trips the breaker, and lets no further change reach the disk. The files are
// then as a crash at that moment would have left them, and Pebble can be closed in good order.
// Nobody is misled, because every operation checks the breaker before it returns.
type shield struct {
	vfs.FS
	breaker *breaker
	// beforeTable makes durable whatever the next table may point to.
	beforeTable func() error
	cycle       *cycle // nil if compactions never rest
}

// change runs a step that changes the disk, unless the breaker has tripped. It always returns nil.
func (s shield) change(step func() error) error {
	if s.breaker.err() == nil {
		_ = s.breaker.trip(step())
	}
	return nil
}

func (s shield) open(name string, c vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	_ = s.change(func() (err error) {
		file, err = open()
		return err
	})
	if file == nil {
		file = vfs.NewMemFile(nil)
	}
	if file = (&shieldedFile{file, s}); isTable(name) {
		file = s.newTableFile(file, c)
	}
	return file, nil
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

func (s shield) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if isTable(name) {
		_ = s.change(s.beforeTable)
	}
	// Pebble points a marker to a new manifest before that file's name is durable.
	if strings.HasPrefix(s.PathBase(name), "marker.") {
		_ = s.syncDir(s.PathDir(name))
	}
	return s.open(name, c, func() (vfs.File, error) { return s.FS.Create(name, c) })
}

func (s shield) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return s.open(name, c, func() (vfs.File, error) { return s.FS.ReuseForWrite(old, name, c) })
}

func (s shield) OpenDir(name string) (vfs.File, error) {
	return shieldedDir{vfs.NewMemFile(nil), s, name}, nil
}

// shieldedDir is open only while it is synced. Pebble would hold its folder open five times over.
type shieldedDir struct {
	vfs.File
	shield shield
	name   string
}

func (d shieldedDir) Sync() error { return d.shield.syncDir(d.name) }

func (s shield) syncDir(name string) error {
	return s.change(func() error { return syncDir(s.FS, name) })
}

func (s shield) Rename(old, name string) error {
	return s.change(func() error { return s.FS.Rename(old, name) })
}

// Remove shows its errors to Pebble, which copes with them.
func (s shield) Remove(name string) error {
	if s.breaker.err() != nil {
		return nil
	}
	return s.FS.Remove(name)
}

// Lock does nothing: the whole folder is locked already.
func (shield) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

type shieldedFile struct {
	vfs.File
	shield shield
}

func (f *shieldedFile) Write(p []byte) (int, error) {
	return len(p), f.shield.change(func() error {
		_, err := f.File.Write(p)
		return err
	})
}

func (f *shieldedFile) Sync() error {
	return f.shield.change(func() error { return sched.Sync(f.File) })
}

func (f *shieldedFile) SyncData() error {
	return f.shield.change(func() error { return sched.SyncData(f.File) })
}

func (f *shieldedFile) SyncTo(length int64) (full bool, _ error) {
	_ = f.shield.change(func() (err error) {
		full, err = f.File.SyncTo(length)
		return err
	})
	return full, nil
}

// Preallocate does nothing: Pebble would reserve a whole memtable's size for every idle group.
func (*shieldedFile) Preallocate(int64, int64) error { return nil }

func (f *shieldedFile) Close() error {
	_ = f.shield.breaker.trip(f.File.Close())
	return nil
}

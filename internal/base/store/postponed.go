package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/sched"
)

// postponed is a file system for a draft that any crash discards. The order in which such a draft reaches the disk
// doesn't matter, so its syncs all wait for [postponed.syncAll], and then take as long as one.
type postponed struct {
	vfs.FS
	mu   sync.Mutex
	owed []vfs.File // their users have closed them. They stay open, so that no failure of a write goes unseen.
}

func (p *postponed) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return p.wrap(p.FS.Create(name, c))
}

func (p *postponed) OpenReadWrite(name string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.wrap(p.FS.OpenReadWrite(name, c, options...))
}

func (p *postponed) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return p.wrap(p.FS.ReuseForWrite(old, name, c))
}

func (p *postponed) OpenDir(name string) (vfs.File, error) {
	dir, err := p.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &postponedFile{File: dir}, nil
}

func (p *postponed) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &postponedFile{File: file, in: p}, nil
}

// syncAll makes the draft durable, but for its own name. All its files must have been closed.
func (p *postponed) syncAll(draft string) error {
	var syncs []func() error
	for _, file := range p.owed {
		syncs = append(syncs, func() error { return sched.Sync(file) })
	}
	_, err := anyFolder(p.FS, draft, func(dir string, _ []string) (bool, error) {
		syncs = append(syncs, func() error { return syncDir(p.FS, dir) })
		return false, nil
	})
	if err != nil {
		return err
	}
	return sched.Together(syncs...)
}

// Close closes the files that stayed open.
func (p *postponed) Close() (err error) {
	for _, file := range p.owed {
		err = errors.Join(err, file.Close())
	}
	p.owed = nil
	return err
}

type postponedFile struct {
	vfs.File
	in    *postponed // nil for a folder
	asked atomic.Bool
}

func (f *postponedFile) Sync() error {
	f.asked.Store(true)
	return nil
}

func (f *postponedFile) SyncData() error { return f.Sync() }

func (f *postponedFile) SyncTo(int64) (bool, error) { return true, f.Sync() }

// Fd keeps callers from syncing the file by themselves.
func (f *postponedFile) Fd() uintptr { return vfs.InvalidFd }

func (f *postponedFile) Close() error {
	if f.in == nil || !f.asked.Swap(false) {
		return f.File.Close()
	}
	f.in.mu.Lock()
	defer f.in.mu.Unlock()
	f.in.owed = append(f.in.owed, f.File)
	return nil
}

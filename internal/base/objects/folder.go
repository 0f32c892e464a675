package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"quorate/internal/base/birth"
	"quorate/internal/base/durable"
	"quorate/internal/base/mounts"
	"quorate/internal/base/sched"
)

// draftPrefix begins the name of a file that is not an object yet.
const draftPrefix = ".draft-"

// Folder is a [Store] with a file for each object. Its file system must have hard links.
type Folder struct {
	root, dir string
	mounts    mounts.Table
}

// NewFolder returns the store at a path within a folder. It touches neither. The table shows a disk that is not mounted.
func NewFolder(root, within string, table mounts.Table) *Folder {
	if absolute, err := filepath.Abs(root); err == nil {
		root = absolute
	}
	return &Folder{root: root, dir: filepath.Join(root, within), mounts: table}
}

func (f *Folder) String() string { return f.dir }

func (f *Folder) path(name string) string { return filepath.Join(f.dir, name) }

// Prepare never makes the store's own folder. If that is missing, so may its disk be. A new one would lie on the very
// disk that it is to stand in for, or on one that a later mount hides. One that is there proves nothing, since an older
// backup may lie beneath the mount.
func (f *Folder) Prepare(ctx context.Context, used bool, kinds ...string) error {
	return do(ctx, func() error {
		if err := f.checkMounted(used); err != nil {
			return err
		}
		for _, kind := range kinds {
			if err := prepare(f.path(kind)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (f *Folder) checkMounted(used bool) error {
	if err := f.mounts.Check(f.dir); err != nil {
		return err
	}
	switch _, err := os.Stat(f.dir); {
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case used:
		return fmt.Errorf("%w (mount it again; only if it is lost for good, run 'quorate backup init')", fs.ErrNotExist)
	}
	return fmt.Errorf("%w (mount its disk, and run 'quorate backup init' once)", fs.ErrNotExist)
}

// Identify goes by the kind's folder.
func (f *Folder) Identify(ctx context.Context, kind string) (Identity, error) {
	return get(ctx, func() (Identity, error) {
		numbersLast, err := birth.NumbersLast(f.path(kind))
		if err != nil {
			return Identity{}, err
		}
		return identify(f.path(kind), numbersLast)
	})
}

// identify knows a folder by its path, as a bucket is known, where the next mount would make it seem a copy of itself.
func identify(dir string, numbersLast bool) (Identity, error) {
	if !numbersLast {
		return Identity{Name: dir}, nil
	}
	mark, err := birth.Of(dir)
	if mark.Renumbered {
		return Identity{"overlay", mark.Born}, err
	}
	return Identity{fmt.Sprint("inode ", mark.Inode), mark.Born}, err
}

// prepare makes a folder, and removes the drafts that a crash has left in it.
func prepare(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), draftPrefix) {
			err = errors.Join(err, remove(filepath.Join(dir, file.Name())))
		}
	}
	return errors.Join(err, durable.SyncName(dir))
}

func (f *Folder) Put(ctx context.Context, name string, data []byte) error {
	return f.write(ctx, name, data, func(dir, draft *os.File) error {
		if err := syncAside(draft); err != nil {
			return err
		}
		if err := os.Rename(draft.Name(), f.path(name)); err != nil {
			return err
		}
		return syncAside(dir)
	})
}

func (f *Folder) Create(ctx context.Context, name string, data []byte) error {
	return f.CreateLinked(ctx, name, "", data)
}

// CreateLinked names the file before it syncs it, and syncs the name at the same time. The file system then commits its
// journal once and not twice, and every round of a group waits for that.
func (f *Folder) CreateLinked(ctx context.Context, name, alias string, data []byte) error {
	return f.write(ctx, name, data, func(dir, draft *os.File) error {
		if err := os.Link(draft.Name(), f.path(name)); errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s: %w", name, ErrExists)
		} else if err != nil {
			return err
		}
		if err := sched.Together(func() error { return syncAside(draft) }, func() error { return syncAside(dir) }); err != nil {
			return err
		} else if alias == "" {
			return os.Remove(draft.Name())
		}
		return os.Rename(draft.Name(), f.path(alias))
	})
}

// write puts data in a draft beside an object, for publish to name and sync.
func (f *Folder) write(ctx context.Context, name string, data []byte, publish func(dir, draft *os.File) error) error {
	return do(ctx, func() error {
		dir, err := os.Open(filepath.Dir(f.path(name)))
		if err != nil {
			return err
		}
		defer func() { _ = dir.Close() }()
		draft, err := os.CreateTemp(dir.Name(), draftPrefix)
		if err != nil {
			return err
		}
		if _, err = draft.Write(data); err == nil {
			err = publish(dir, draft)
		}
		if err != nil {
			return errors.Join(err, draft.Close(), remove(draft.Name()))
		}
		return draft.Close()
	})
}

func (f *Folder) Get(ctx context.Context, name string) ([]byte, error) {
	return get(ctx, func() ([]byte, error) {
		file, err := os.Open(f.path(name))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s: %w", name, ErrMissing)
		} else if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		return Read(name, file, info.Size())
	})
}

func (f *Folder) List(ctx context.Context, kind string) ([]string, error) {
	return get(ctx, func() (names []string, err error) {
		files, err := os.ReadDir(f.path(kind))
		if errors.Is(err, fs.ErrNotExist) {
			_, err = os.Stat(f.root)
		}
		for _, file := range files {
			if !strings.HasPrefix(file.Name(), draftPrefix) && !file.IsDir() {
				names = append(names, kind+"/"+file.Name())
			}
		}
		return names, err
	})
}

func (f *Folder) Delete(ctx context.Context, names ...string) error {
	return do(ctx, func() error {
		for _, name := range names {
			if err := errors.Join(remove(f.path(name)), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
}

// syncAside lets the signer's loop run meanwhile, even on one core.
func syncAside(f *os.File) error { return sched.SyncData(syncable{f}) }

type syncable struct{ *os.File }

func (f syncable) SyncData() error { return f.Sync() }

func remove(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// get leaves op behind when ctx ends. A call to a network's file system can hang for good, and a signer must still stop.
func get[T any](ctx context.Context, op func() (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = op()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func do(ctx context.Context, op func() error) error {
	_, err := get(ctx, func() (struct{}, error) { return struct{}{}, op() })
	return err
}

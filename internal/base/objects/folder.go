package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"quorate/internal/base/durable"
	"quorate/internal/base/sched"
)

// draftPrefix begins the name of a file that is not an object yet.
const draftPrefix = ".draft-"

// markName is the file by which a folder shows that it is the one that its operator meant.
const markName = "QUORATE_BACKUP"

// ErrUnmarked means that a folder's disk is not mounted, or that [MarkFolder] never saw it.
var ErrUnmarked = errors.New("the backup's folder lacks the file " + markName + " (mount it; if it is new, or lost for good, run 'quorate backup init')")

// Folder is a [Store] with a file for each object. Its file system must have hard links.
type Folder struct{ root, dir string }

// NewFolder returns the store at a path within a folder. It touches neither.
func NewFolder(root, within string) *Folder {
	if absolute, err := filepath.Abs(root); err == nil {
		root = absolute
	}
	return &Folder{root: root, dir: filepath.Join(root, within)}
}

func (f *Folder) String() string { return f.dir }

func (f *Folder) path(name string) string { return filepath.Join(f.dir, name) }

// MarkFolder makes a folder fit for stores. Only an operator may ask for that, since nothing else tells an empty disk
// from the empty folder on which it is to be mounted.
func MarkFolder(root string) error {
	mark := filepath.Join(root, markName)
	if err := os.MkdirAll(root, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(mark, nil, 0o600); err != nil {
		return err
	}
	return durable.SyncName(mark)
}

// Prepare fails with [ErrUnmarked] unless the folder has the mark of [MarkFolder]. A store beneath a missing mount
// would lie on the very host that it is to outlast, while the real one fell behind unseen.
func (f *Folder) Prepare(ctx context.Context, kinds ...string) error {
	return do(ctx, func() error {
		if _, err := os.Stat(filepath.Join(f.root, markName)); errors.Is(err, fs.ErrNotExist) {
			return ErrUnmarked
		} else if err != nil {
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

// prepare makes a folder, and removes the drafts that a crash has left in it.
func prepare(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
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

// Create names the file before it syncs it. The file system then commits its journal once and not twice, and
// every round of a group waits for that.
func (f *Folder) Create(ctx context.Context, name, alias string, data []byte) error {
	return f.write(ctx, name, data, func(dir, draft *os.File) error {
		if err := os.Link(draft.Name(), f.path(name)); errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s: %w", name, ErrExists)
		} else if err != nil {
			return err
		}
		if err := errors.Join(syncAside(draft), syncAside(dir)); err != nil {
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
func syncAside(f *os.File) error { return new(sched.Syncer).SyncData(syncable{f}) }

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

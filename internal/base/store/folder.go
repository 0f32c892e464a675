package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A data folder holds a lock file and some disks, each a folder. A disk is built as "new",
// used as "current" and set aside as "damaged". Each step is one rename, so a crash never leaves
// half a disk, and a part that is missing from "current" is damage.
const (
	lockFile   = "LOCK"
	newDir     = "new"
	currentDir = "current"
	damagedDir = "damaged"

	stateDir, blocksDir, historyDir = "state", "blocks", "history"
)

// Options are the optional settings of [Open].
type Options struct {
	Cache *Cache       // nil: a small one for this folder alone
	Log   *slog.Logger // nil: silent
	FS    vfs.FS       // nil: the operating system's

	// Tight frees a volume when a quarter of it is unused, rather than half. More is copied for it.
	Tight bool

	// Exact is for an owner that can neither check its state nor fetch it. [Salvage] then rebuilds the state only if
	// nothing at all is lost, and sets no [KeySuspect].
	Exact bool
	// Checked, if set, lets a start go on past a damaged batch, and set [KeySuspect]. If the batch's changes can
	// still be told apart, it applies those to single keys that the owner can check.
	Checked func(key []byte) bool
	// Vital lists the keys of which the owner can't afford to forget a change. Sync stores that in two files, which
	// takes milliseconds. In return, lost batches set [KeyGaps] and not [KeyForgot].
	Vital []string
	// Repeated lists more keys that must outlast a lost table, as the vital ones do. Their values must be small.
	Repeated []string
	// Genuine reports whether a record is one that the log of blocks could hold. [Salvage] asks that of those that
	// it finds by searching past damage. If Genuine is nil, it drops them.
	Genuine func(key uint64, record []byte) bool
	// Own reports whether the note of the log of blocks must be at least a record's key. [Salvage] asks that of
	// those whose keys are above the note in the log's mark. If Own is nil, it holds for all.
	Own func(record []byte) bool
	// Accept, if set, lets the owner refuse the state, or convert it. If it fails, so does [Open], and a folder
	// of format 2 still opens in the release that wrote it.
	Accept func(state KV) error

	earlier bool // an earlier release may have written last: see [checkFormat]
}

// fillIn sets the defaults, and returns what frees them.
func (o *Options) fillIn() (free func()) {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.FS = sectorAware{o.FS}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	if o.Cache != nil {
		return func() {}
	}
	o.Cache = NewCache(32<<20, 1)
	return o.Cache.Close
}

// Folder is a [Disk] in a locked folder.
type Folder struct {
	Disk
	parts []io.Closer // in the order opened

	files    vfs.FS
	replaced string
}

// Open locks dir and opens the disk in it, or creates an empty one if there is none.
func Open(dir string, o Options) (*Folder, error) {
	defer o.fillIn()()
	f := &Folder{files: o.FS, replaced: filepath.Join(dir, currentDir, replacedDir)}
	if err := f.open(dir, o); err != nil {
		_ = f.Close()
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	return f, nil
}

func (f *Folder) open(dir string, o Options) error {
	held, err := lock(o.FS, dir)
	if err != nil {
		return err
	}
	f.parts = append(f.parts, held)

	disk := filepath.Join(dir, currentDir)
	if _, err = o.FS.Stat(disk); errors.Is(err, fs.ErrNotExist) {
		err = create(dir, o)
	}
	if err != nil {
		return err
	}
	if o.earlier, err = checkFormat(o.FS, disk); err != nil {
		return err
	}
	// The run that made, salvaged or set aside the disk may have died before it synced the rename.
	if err := cmp.Or(syncDir(o.FS, dir), syncDir(o.FS, disk), settleSwaps(o.FS, disk)); err != nil {
		return err
	}
	state, err := openKV(filepath.Join(disk, stateDir), o)
	if err != nil {
		return err
	}
	f.State, f.parts = state, append(f.parts, state)
	blocks, err := f.openLog(filepath.Join(disk, blocksDir), o)
	if err != nil {
		return err
	}
	history, err := f.openLog(filepath.Join(disk, historyDir), o)
	if err != nil {
		return err
	}
	history.Note(0) // so that its mark bounds its keys
	f.Blocks, f.History = blocks, history
	if o.Accept != nil {
		if err := o.Accept(state); err != nil {
			return err
		}
	}
	if o.earlier {
		if err := writeFormat(o.FS, disk, formatVersion); err != nil {
			return err
		}
	}
	return boundSetback(state, blocks, history, o)
}

func (f *Folder) openLog(dir string, o Options) (*segmentLog, error) {
	l, err := openLog(o.FS, dir, segmentSize)
	if err != nil {
		return nil, err
	}
	f.parts = append(f.parts, l)
	return l, nil
}

// Close syncs everything and unlocks the folder. Operations that start later return an error.
func (f *Folder) Close() (err error) {
	for ; len(f.parts) > 0; f.parts = f.parts[:len(f.parts)-1] {
		err = errors.Join(err, f.parts[len(f.parts)-1].Close())
	}
	return err
}

// SetAside moves the disk of a closed folder to dir/damaged, or to damaged.2 and so on if that is taken.
// Only an operator deletes those. The next [Open] finds an empty disk.
func SetAside(dir string) error { return setAside(vfs.Default, dir) }

func setAside(files vfs.FS, dir string) error {
	held, err := lock(files, dir)
	if err != nil {
		return err
	}
	defer release(held)
	disk := filepath.Join(dir, currentDir)
	if _, err := files.Stat(disk); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return putAway(files, disk, filepath.Join(dir, damagedDir))
}

func lock(files vfs.FS, dir string) (io.Closer, error) {
	if err := makeDir(files, dir); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, lockFile)
	if isSystem(files) {
		// Within one process the lock goes by name, so every spelling must give the same one.
		resolved, err := filepath.EvalSymlinks(dir)
		if err != nil {
			return nil, err
		}
		if path, err = filepath.Abs(filepath.Join(resolved, lockFile)); err != nil {
			return nil, err
		}
	}
	held, err := files.Lock(path)
	if _, unopened := errors.AsType[*fs.PathError](err); err != nil && !unopened {
		return nil, fmt.Errorf("%w (%v)", ErrLocked, err)
	}
	return held, err
}

func create(dir string, o Options) error {
	disk := filepath.Join(dir, newDir)
	if err := removeUnfinished(o.FS, disk); err != nil {
		return err
	}
	if err := createKV(filepath.Join(disk, stateDir), o); err != nil {
		return err
	}
	for _, name := range []string{blocksDir, historyDir} {
		if err := createLog(o.FS, filepath.Join(disk, name)); err != nil {
			return err
		}
	}
	if err := writeFormat(o.FS, disk, formatVersion); err != nil {
		return err
	}
	return o.FS.Rename(disk, filepath.Join(dir, currentDir))
}

// removeUnfinished removes what a crash in create left. The name is a common one, so anything else
// there is somebody's own.
func removeUnfinished(files vfs.FS, disk string) error {
	names, err := files.List(disk)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if !slices.Contains([]string{stateDir, blocksDir, historyDir, formatFile, formatFile + ".tmp"}, name) {
			return fmt.Errorf("%s holds %s, which is not this program's; use a folder of its own", disk, name)
		}
	}
	return files.RemoveAll(disk)
}

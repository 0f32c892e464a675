package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A data folder holds a lock file and some disks, each a folder: the one in use, perhaps a draft of its successor, and
// those that were set aside. A disk arrives whole, by a swap, so a part that is missing from it is damage.
const (
	lockFile   = "LOCK"
	currentDir = "current"
	draftDir   = "current.draft"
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
	// nothing at all is lost, and sets no [Suspect].
	Exact bool
	// Checked, if set, lets a start go on past a damaged batch, and set [Suspect]. If the batch's changes can
	// still be told apart, it applies those to single keys that the owner can check.
	Checked func(key []byte) bool
	// Genuine reports whether a record is one that the log of blocks could hold. [Salvage] asks that of those that
	// it finds by searching past damage. If Genuine is nil, it drops them.
	Genuine func(key uint64, record []byte) bool
	// Own reports whether the note of the log of blocks must be at least a record's key. [Salvage] asks that of
	// those whose keys are above the note in the log's mark. If Own is nil, it holds for all.
	Own func(record []byte) bool
	// Owner is who opens the folder. The zero value takes any folder.
	Owner Owner
	// Accept, if set, lets the owner refuse the disk, or convert it. If it fails, so does [Open], and an earlier
	// release's folder is as it was.
	Accept func(Disk) error
	// Tentative has [Open] stay on its draft of an earlier release's disk, until [Folder.Switch].
	Tentative bool

	// These two are the disk's, once it is found.
	format int
	facts  Facts
}

// earlier reports whether the disk is from before [formatTwinMarks].
func (o *Options) earlier() bool { return 0 < o.format && o.format < formatTwinMarks }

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

// DiskDir returns where the disk of a data folder lies. Its owner may keep files there, which it must replace
// rather than change, since a draft shares them. They are set aside with the disk.
func DiskDir(dir string) string { return filepath.Join(dir, currentDir) }

// HasDisk reports whether a data folder has a disk, of any kind and in any condition.
func HasDisk(dir string) (bool, error) {
	disk, err := latestDisk(vfs.Default, dir)
	if err != nil {
		return false, err
	}
	return hasFiles(vfs.Default, disk)
}

// latestDisk returns where the disk lies that the next start will use. A crash may have cut its swap short.
func latestDisk(files vfs.FS, dir string) (string, error) {
	_, folders, err := children(files, dir)
	if err != nil {
		return "", err
	}
	swapped, err := committed(files, DiskDir(dir), folders)
	if swapped {
		return DiskDir(dir) + readySuffix, err
	}
	return DiskDir(dir), err
}

// Folder is a [Disk] in a locked folder.
type Folder struct {
	Disk
	files vfs.FS
	dir   string
	disk  string // the folder's own, or its draft; empty if it has none
	lock  io.Closer
	seal  *seal
	parts []io.Closer // in the order opened
}

// Open locks dir and opens the disk in it, or creates an empty one if there is none. It converts an earlier
// release's disk in a draft, and switches to that last.
func Open(dir string, o Options) (*Folder, error) {
	defer o.fillIn()()
	f, err := claim(dir, &o)
	if err == nil {
		if err = f.openOwn(o); err == nil {
			return f, nil
		}
		_ = f.Close()
	}
	return nil, fmt.Errorf("open %s: %w", dir, err)
}

// claim proves a folder to be the caller's, locks it, and finds the disk to work on. It completes o.Owner.
func claim(dir string, o *Options) (_ *Folder, err error) {
	f := &Folder{files: o.FS, dir: dir}
	if o.Owner, err = proveOwner(dir, *o); err != nil {
		return nil, err
	}
	if f.lock, err = lock(o.FS, dir); err != nil {
		return nil, err
	}
	if err := f.findDisk(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *Folder) findDisk() error {
	if err := checkLinks(f.files, DiskDir(f.dir)); err != nil {
		return err
	}
	if err := settleSwap(f.files, DiskDir(f.dir)); err != nil {
		return err
	}
	if used, err := hasFiles(f.files, DiskDir(f.dir)); !used {
		return err
	}
	f.disk = DiskDir(f.dir)
	switch format, err := formatOf(f.files, f.disk); {
	case err != nil && !errors.Is(err, ErrCorrupt):
		return err
	case format < formatVersion:
		return f.draftEarlier()
	}
	return f.discardDraft()
}

// openOwn opens the disk that findDisk chose, and leaves a draft unless the owner wants to stay on it.
func (f *Folder) openOwn(o Options) error {
	if f.disk == "" {
		f.disk = DiskDir(f.dir)
		if err := cmp.Or(f.discardDraft(), createDisk(f.disk+freshSuffix, o)); err != nil {
			return err
		}
		if err := swapIn(o.FS, f.disk+freshSuffix, f.disk); err != nil {
			return err
		}
	}
	switch err := f.openDisk(o); {
	case err != nil && f.Draft():
		_ = f.closeDisk() // it would only repeat the failure
		return errors.Join(err, f.discardDraft())
	case err != nil || !f.Draft() || o.Tentative:
		return err
	}
	if err := f.switchDisk(); err != nil {
		return err
	}
	o.Accept = nil
	return f.openDisk(o)
}

func (f *Folder) openDisk(o Options) (err error) {
	if o.format, err = formatOf(o.FS, f.disk); err != nil {
		return err
	}
	if err := f.openFacts(); err != nil {
		return err
	}
	if err := o.Owner.mayUse(ownerIn(f.Facts)); err != nil { // another may have claimed it just before the lock was taken
		return err
	}
	o.facts = f.Facts
	if err = f.openParts(o); err == nil && o.format < formatVersion {
		err = liftFacts(f.State, f.Facts)
	}
	if err == nil && o.Accept != nil {
		err = o.Accept(f.Disk)
	}
	if err == nil {
		err = f.Facts.Put(Changes{factOwner: ownerIn(f.Facts).or(o.Owner).encode()})
	}
	if err == nil && o.format < formatVersion { // only now does the draft keep this format's promises
		err = writeFormat(o.FS, f.disk, formatVersion)
	}
	return err
}

func (f *Folder) openFacts() error {
	facts, err := openSuperblock(f.files, f.disk)
	if err != nil {
		return err
	}
	f.Facts, f.parts, f.seal = facts, append(f.parts, facts), nil
	if f.Draft() || !isSystem(f.files) {
		return nil
	}
	if f.seal, err = openSeal(f.disk, facts); err == nil {
		f.parts = append(f.parts, f.seal)
	}
	return err
}

func (f *Folder) openParts(o Options) error {
	if err := settleSwaps(o.FS, f.disk); err != nil {
		return err
	}
	state, err := openKV(filepath.Join(f.disk, stateDir), o)
	if err != nil {
		return err
	}
	f.parts = append(f.parts, state)
	blocks, err := f.openLog(blocksDir)
	if err != nil {
		return err
	}
	history, err := f.openLog(historyDir)
	if err != nil {
		return err
	}
	history.Note(0) // so that its mark bounds its keys
	blocks.seal = f.seal
	f.State, f.Blocks, f.History = state, blocks, history
	return nil
}

func (f *Folder) openLog(name string) (*segmentLog, error) {
	l, err := openLog(f.files, filepath.Join(f.disk, name), segmentSize)
	if err != nil {
		return nil, err
	}
	f.parts = append(f.parts, l)
	return l, nil
}

// Err returns a failure that the disk's background work has met. An owner that writes nothing would never hear of it.
func (f *Folder) Err() (err error) {
	for _, part := range f.parts {
		switch part := part.(type) {
		case *segmentLog:
			err = cmp.Or(err, part.fail(nil))
		case interface{ err() error }:
			err = cmp.Or(err, part.err())
		}
	}
	return err
}

// Dir is like [DiskDir] for the disk that is open, which may be a draft.
func (f *Folder) Dir() string { return f.disk }

// Close syncs everything and unlocks the folder. Operations that start later return an error.
func (f *Folder) Close() error {
	err := f.closeDisk()
	if f.lock != nil {
		err, f.lock = errors.Join(err, f.lock.Close()), nil
	}
	return err
}

func (f *Folder) closeDisk() (err error) {
	for ; len(f.parts) > 0; f.parts = f.parts[:len(f.parts)-1] {
		err = errors.Join(err, f.parts[len(f.parts)-1].Close())
	}
	return err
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

func createDisk(disk string, o Options) error {
	if err := createKV(filepath.Join(disk, stateDir), o); err != nil {
		return err
	}
	for _, name := range []string{blocksDir, historyDir} {
		if err := createLog(o.FS, filepath.Join(disk, name)); err != nil {
			return err
		}
	}
	if err := createSuperblock(o.FS, disk, Changes{factOwner: o.Owner.encode()}); err != nil {
		return err
	}
	return writeFormat(o.FS, disk, formatVersion)
}

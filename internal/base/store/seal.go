package store

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/birth"
	"quorate/internal/base/sched"
)

// A disk knows that it is a copy by two birthmarks: see [birth.Mark].
//
//   - The superblock has the birthmark of the disk's folder. That shows a copy in a new folder, even one of hard links.
//   - The seal is a file that holds its own birthmark, and is replaced whenever the disk moves on. That shows files
//     that were put back over the present ones: the old text is then in a later file. The log of blocks has a seal
//     too, since the parts may lie on disks of their own, and be put back without the rest.
//
// A [tripwire] covers the time between two seals.
//
// An image of a whole file system has both as they were, and so has an original that is put back after its copy has run.
const factFolder Fact = "store/folder"

const (
	sealFile = "SEAL"
	// resealEvery bounds the cost, which is two new files and three fsyncs.
	resealEvery = time.Second
	// sealAges is how far back a file's time of modification may be set: see [redate].
	sealAges = 365 * 24 * time.Hour
)

// seal keeps an open disk's seal fresh.
type seal struct {
	paths   [2]string
	renewer chore
	syncer  sched.Syncer // of the log's tripwire
	closing chan struct{}
	failure atomic.Pointer[error] // of a sync
}

// openSeal sets [Copied] if a disk is a copy. From then on the disk is an original, whose own copies show in turn.
func openSeal(disk string, facts Facts) (*seal, error) {
	s := &seal{paths: [...]string{filepath.Join(disk, sealFile), filepath.Join(disk, blocksDir, sealFile)}, closing: make(chan struct{})}
	folder, err := birth.Of(disk)
	broken, sealErr := s.broken()
	if err := errors.Join(err, sealErr); err != nil {
		return nil, err
	}
	changes := Changes{factFolder: stampOf(folder)}
	if was := facts.Get(factFolder); was == nil { // a seal comes first, or a crash would leave the fact with none
		if err := errors.Join(s.arm(), s.renew(), syncDir(vfs.Default, disk)); err != nil {
			return nil, err
		}
		return s, facts.Put(changes)
	} else if broken || isAnothers(was, folder) {
		changes[Copied] = []byte{}
	}
	if err := facts.Put(changes); err != nil {
		return nil, err
	}
	return s, errors.Join(s.arm(), s.renew())
}

// broken reports whether a tripwire was put back, a seal is another file's, or both seals are gone, as when a copy that
// left them out is put back. One that is missing or damaged says nothing, since otherwise a bad bit on each of four disks would stop the group.
func (s *seal) broken() (bool, error) {
	gone := 0
	for _, path := range s.paths {
		if tripped, err := isTripped(path + tripwireSuffix); tripped || err != nil {
			return tripped, err
		}
		if broken, err := isBrokenSeal(path); errors.Is(err, fs.ErrNotExist) {
			gone++
		} else if broken || err != nil {
			return broken, err
		}
	}
	return gone == len(s.paths), nil
}

func (s *seal) arm() error { return s.writeBoth(tripwireSuffix, armTripwire) }

func (s *seal) renew() error {
	return s.writeBoth("", func(file *os.File) ([]byte, error) { return birthmark(file.Name()) })
}

func (s *seal) writeBoth(suffix string, textOf func(*os.File) ([]byte, error)) error {
	for _, path := range s.paths {
		if err := s.write(path+suffix, textOf); err != nil && !errors.Is(err, fs.ErrNotExist) { // opening a missing part shows the damage
			return err
		}
	}
	return nil
}

// isBrokenSeal takes a bad sector for damage. Any other failure to read the seal is an error, since it may be another file's.
func isBrokenSeal(path string) (bool, error) {
	own, err := birth.Of(path)
	if err != nil {
		return false, err
	}
	text, err := readFile(vfs.Default, path)
	return isAnothers(text, own), err
}

// redate gives a file a time of modification that no copy has, or rsync would skip it. After a failure the file only says less.
func redate(path string) { _ = os.Chtimes(path, time.Time{}, time.Now().Add(-rand.N(sealAges))) }

// synced keeps a sync's failure, and returns it.
func (s *seal) synced(err error) error {
	if err != nil {
		s.failure.CompareAndSwap(nil, &err)
	}
	return err
}

func (s *seal) err() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// write doesn't sync the folder. If a power loss undoes the rename, the last seal is back, and it is as true of itself.
func (s *seal) write(path string, textOf func(*os.File) ([]byte, error)) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	text, err := textOf(file)
	if err == nil {
		_, err = file.Write(text)
	}
	redate(file.Name())
	if err := errors.Join(err, s.synced(sched.Sync(file)), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// moveOn comes once new blocks are durable. Nobody may hear of those until it has returned.
func (s *seal) moveOn(last segment) {
	s.stir(last, nil)
	s.renewSoon()
}

// stirBeside runs beside the sync of new blocks, and movedOn after it. The tripwire can't name those blocks yet, so it gets
// them as a spare, and a size that is true and that no copy has.
func (s *seal) stirBeside(durable segment, next spare) {
	durable.size--
	s.stir(durable, next)
}

// movedOn leaves the sync to the next block, or the next renewal.
func (s *seal) movedOn(last segment) {
	_ = stirTripwire(s.paths[1]+tripwireSuffix, last, nil, nil)
	s.renewSoon()
}

func (s *seal) stir(durable segment, next spare) {
	_ = stirTripwire(s.paths[0]+tripwireSuffix, durable, nil, nil)
	_ = s.synced(stirTripwire(s.paths[1]+tripwireSuffix, durable, next, &s.syncer))
}

func (s *seal) renewSoon() {
	s.renewer.soon(func() {
		_ = s.synced(syncTripwire(s.paths[1] + tripwireSuffix))
		_ = s.renew() // the last seal stays, and [Folder.Err] has a failed sync
		select {
		case <-time.After(resealEvery):
		case <-s.closing:
		}
	})
}

// Close must follow the disk's last write.
func (s *seal) Close() error {
	close(s.closing)
	s.renewer.Wait()
	if err := s.renew(); err != nil {
		return err
	}
	for _, path := range s.paths {
		_ = os.Remove(path + tripwireSuffix) // one that stays is true of itself
	}
	return nil
}

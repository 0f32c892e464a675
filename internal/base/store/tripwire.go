package store

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/birth"
	"quorate/internal/base/sched"
)

// A copy from just before a crash has the present seals. So while a disk is open, a tripwire lies beside each: a file that
// can't be put back unnoticed, however new its copy is. A program that replaces it gives it another birthmark. One that
// writes into it frees the room that is reserved beyond its end. Its text has both, and is synced with them, so a power
// loss can't part them.
//
// A program may also skip it, as rsync does if a power loss has undone its new time. So its text ends with how far the log
// of blocks is durable. The one beside that log is synced with the log's mark, and then outlasts what is put back. If the
// records are synced at that time too, it can't name them yet, so it holds them: see [spare].
const (
	tripwireSuffix = "-OPEN" // after the seal's name
	tripwireRoom   = 32 << 10
)

// tripwire is the text of one.
type tripwire struct {
	own    birth.Mark
	folder uint64 // when its folder was born. Release 0.5.0 leaves the file alone, even in a copy that becomes an original.
	space  uint64 // the file takes no fewer bytes while it has its room; zero if it got none
}

// The text is a stamp of so many numbers, and then one of the log's last segment: its number and size.
const tripwireNumbers = 5

// findTripwire returns what is true of a file now.
func findTripwire(path string) (tripwire, error) {
	info, err := os.Stat(path)
	if err != nil {
		return tripwire{}, err
	}
	own, ownErr := birth.Of(path)
	folder, err := birth.Of(filepath.Dir(path))
	return tripwire{own, folder.Born + folder.Generation, uint64(info.Sys().(*syscall.Stat_t).Blocks) * 512}, errors.Join(ownErr, err)
}

var tripwireSize = stampSize(tripwireNumbers) + stampSize(2)

// textAt returns where a tripwire's text begins. It comes last, so that a file which is cut short says nothing.
func textAt(path string) int {
	if keepsCopies(filepath.Dir(path)) {
		return spareSize
	}
	return 0
}

// armTripwire reserves a new file's room, and returns its content. The room lies beyond the least that any such file takes,
// which can be a megabyte.
func armTripwire(file *os.File) ([]byte, error) {
	content := make([]byte, textAt(file.Name()))
	reserve(file, int64(len(content))+1)
	bare, bareErr := findTripwire(file.Name())
	reserve(file, int64(bare.space)+tripwireRoom)
	w, err := findTripwire(file.Name())
	var space uint64
	if w.space >= bare.space+tripwireRoom { // some file systems only pretend
		space = bare.space + tripwireRoom/2 // a block of attributes may come or go
	}
	text := stamp(w.own.Inode, w.own.Born, w.own.Generation, w.folder, space)
	return slices.Concat(content, text, stamp(0, 0)), errors.Join(bareErr, err)
}

// isTripped reports whether a tripwire was put back, or the log beside it. One that is missing or damaged says nothing.
// A log that lacks only the tripwire's [spare] gets that back.
func isTripped(path string) (bool, error) {
	now, err := findTripwire(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	content, readErr := readFile(vfs.Default, path)
	text := content[max(len(content)-tripwireSize, 0):] // release 0.6.0 wrote nothing before it
	var w tripwire
	var last segment
	lastAt := min(len(text), stampSize(tripwireNumbers))
	sound := parseStamp(text[lastAt:], path, &last.number, &last.size) == nil &&
		parseStamp(text[:lastAt], path, &w.own.Inode, &w.own.Born, &w.own.Generation, &w.folder, &w.space) == nil
	if err = errors.Join(err, readErr); !sound || w.folder != now.folder {
		return false, err
	}
	if !now.own.Is(w.own) || now.space < w.space || wentBack(filepath.Dir(path), last) {
		return true, err
	}
	lost, spareErr := spare(content).restore(filepath.Dir(path))
	return lost, errors.Join(err, spareErr)
}

// wentBack reports whether a folder has a log that ends before a segment did. Both its mark and its records must: a crash
// can leave the mark behind, and damage can take records.
func wentBack(dir string, was segment) bool {
	var marked extent
	err := readStamp(vfs.Default, filepath.Join(dir, markFile), &marked.first, &marked.last, &marked.size)
	if err != nil || cmp.Or(cmp.Compare(marked.last, was.number), cmp.Compare(marked.size, was.size)) >= 0 {
		return false
	}
	content, err := readFile(vfs.Default, segmentPath(dir, was.number))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	records := content[min(segmentHeaderSize, uint64(len(content))):]
	sound, _ := scanRecords(bytes.NewReader(records), uint64(len(records)), func(uint64, []byte) bool { return true })
	return segmentHeaderSize+sound < was.size
}

// stirTripwire notes the log's last segment in the file, with any spare, and syncs that if it is given a syncer. Only a
// failed sync is an error: after any other failure the file just says less.
func stirTripwire(path string, last segment, next spare, syncer *sched.Syncer) (err error) {
	if file, openErr := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified); openErr == nil {
		defer release(file)
		_, _ = file.WriteAt(next, 0)
		_, _ = file.WriteAt(stamp(last.number, last.size), int64(textAt(path)+stampSize(tripwireNumbers)))
		if redate(path); syncer != nil {
			err = syncer.SyncData(file)
		}
	}
	return err
}

// syncTripwire fails as [stirTripwire] does.
func syncTripwire(path string) (err error) {
	if file, openErr := vfs.Default.Open(path); openErr == nil {
		defer release(file)
		err = sched.SyncData(file)
	}
	return err
}

package store

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/birth"
)

// A copy from just before a crash has the present seals. So while a disk is open, a tripwire lies beside each: a file that
// can't be put back unnoticed, however new its copy is. A program that replaces it gives it another birthmark. One that
// writes into it frees the room that is reserved beyond its end. Its text has both, and is synced with them, so a power
// loss can't part them.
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

// The text is a stamp of so many numbers, and then one of noise.
const tripwireNumbers = 5

func newNoise() []byte { return stamp(rand.Uint64()) }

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

// armTripwire reserves a new file's room, and returns its text. The room lies beyond the least that any file takes, which
// can be a megabyte.
func armTripwire(file *os.File) ([]byte, error) {
	reserve(file, 1)
	bare, bareErr := findTripwire(file.Name())
	reserve(file, int64(bare.space)+tripwireRoom)
	w, err := findTripwire(file.Name())
	var space uint64
	if w.space >= bare.space+tripwireRoom { // some file systems only pretend
		space = bare.space + tripwireRoom/2 // a block of attributes may come or go
	}
	text := stamp(w.own.Inode, w.own.Born, w.own.Generation, w.folder, space)
	return append(text, newNoise()...), errors.Join(bareErr, err)
}

// isTripped reports whether a tripwire was put back. One that is missing or damaged says nothing.
func isTripped(path string) (bool, error) {
	now, err := findTripwire(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	text, readErr := readFile(vfs.Default, path)
	var w tripwire
	noiseAt := min(len(text), stampSize(tripwireNumbers))
	sound := parseStamp(text[noiseAt:], path, new(uint64)) == nil &&
		parseStamp(text[:noiseAt], path, &w.own.Inode, &w.own.Born, &w.own.Generation, &w.folder, &w.space) == nil
	return sound && w.folder == now.folder && (!now.own.Is(w.own) || now.space < w.space), errors.Join(err, readErr)
}

// stirTripwire gives the file an end and a time that no copy has, or rsync would skip it. Nothing reads those, so after a
// failure it only says less.
func stirTripwire(path string) {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		_, _ = file.WriteAt(newNoise(), int64(stampSize(tripwireNumbers)))
		release(file)
	}
	redate(path)
}

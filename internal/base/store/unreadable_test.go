package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// badSector fails each read of one sector of one file, under any of its names.
type badSector struct {
	vfs.FS
	file   os.FileInfo
	offset int64
}

func (s badSector) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return s.wrap(path)(s.FS.Open(path))
}

func (s badSector) OpenReadWrite(path string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return s.wrap(path)(s.FS.OpenReadWrite(path, c))
}

func (s badSector) wrap(path string) func(vfs.File, error) (vfs.File, error) {
	return func(file vfs.File, err error) (vfs.File, error) {
		if info, _ := os.Stat(path); err != nil || !os.SameFile(info, s.file) {
			return file, err
		}
		return &badSectorFile{File: file, sector: s.offset}, nil
	}
}

type badSectorFile struct {
	vfs.File
	sector   int64
	position int64
}

func (f *badSectorFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	if f.position += int64(n); n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *badSectorFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if n > 0 && offset < f.sector+pageSize && offset+int64(n) > f.sector {
		return 0, syscall.EIO
	}
	return n, err
}

// WriteAt fails for a part of the sector, which the kernel would have to read.
func (f *badSectorFile) WriteAt(p []byte, offset int64) (int, error) {
	end := offset + int64(len(p))
	if offset < f.sector+pageSize && end > f.sector && (offset > f.sector || end < f.sector+pageSize) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(p, offset)
}

func TestAnUnreadableSectorIsSalvagedLikeOtherDamage(t *testing.T) {
	t.Parallel()
	const keys = 40
	sound := t.TempDir()
	f, err := Open(sound, small(t, nil))
	check(t, err)
	f.Blocks.Note(1)
	for key := range uint64(keys) {
		record := noise(key, 300)
		check(t, errors.Join(raise(f.State, string([]byte{0x10, byte(key)}), record...), f.Blocks.Append(key, record), f.Blocks.Sync()))
		if key == keys/4 {
			check(t, f.State.(*diskKV).flushIndex())
		}
	}
	check(t, f.Close())
	paths, err := filepath.Glob(filepath.Join(sound, currentDir, "*", "*"))
	check(t, err)
	for _, path := range append(paths, filepath.Join(sound, currentDir, formatFile)) {
		name := path[len(sound):]
		for offset := int64(0); offset < int64(len(contentOf(t, vfs.Default, path))); offset += pageSize {
			dir := t.TempDir()
			check(t, os.CopyFS(dir, os.DirFS(sound)))
			held, err := os.Open(dir + name) // so that no new file takes its identity
			check(t, err)
			info, err := held.Stat()
			check(t, err)
			o := checking(t, badSector{vfs.Default, info, offset})
			o.Genuine = anyRecord
			if _, err := Salvage(dir, o, func(Facts) uint64 { return 0 }); err != nil {
				t.Fatalf("%s at %d: %v", name, offset, err)
			}
			f, err := Open(dir, o)
			if err != nil {
				t.Fatalf("%s at %d: %v", name, offset, err)
			}
			records, err := keysIn(f.Blocks)
			check(t, err)
			values := len(slices.DeleteFunc(upTo(keys), func(key uint64) bool {
				value, err := f.State.Get([]byte{0x10, byte(key)})
				if !IsBadValue(err) {
					check(t, err)
				}
				return value == nil
			}))
			told := f.Facts.Get(Gaps) != nil || (f.Facts.Get(Forgot) != nil)
			if min(values, len(records)) < keys-15 || len(records) < keys && !told {
				t.Errorf("%s at %d: %d values and %d records are left; told: %v", name, offset, values, len(records), told)
			}
			for key := range uint64(keys) { // over all the second copies
				check(t, errors.Join(f.Blocks.Append(keys+key, noise(key, 300)), f.Blocks.Sync()))
			}
			check(t, errors.Join(f.Close(), held.Close()))
		}
	}
}

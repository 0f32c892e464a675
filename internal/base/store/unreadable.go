package store

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorAware is a file system on which a read that fails with EIO is damage, since that is how a disk reports a bad
// sector. The error still wraps EIO. A failed write or sync stays what it is.
type sectorAware struct{ vfs.FS }

func (s sectorAware) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return awareFile(s.FS.Open(name, options...))
}

func (s sectorAware) OpenReadWrite(name string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return awareFile(s.FS.OpenReadWrite(name, c, options...))
}

// isSystem reports whether files is the operating system's.
func isSystem(files vfs.FS) bool { return files == vfs.Default || files == sectorAware{vfs.Default} }

type sectorAwareFile struct{ vfs.File }

func awareFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &sectorAwareFile{file}, nil
}

func (f *sectorAwareFile) Read(p []byte) (int, error) { return unreadableIsDamage(f.File.Read(p)) }

func (f *sectorAwareFile) ReadAt(p []byte, offset int64) (int, error) {
	return unreadableIsDamage(f.File.ReadAt(p, offset))
}

func unreadableIsDamage(n int, err error) (int, error) {
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return n, err
}

// readFile returns what is left of a file. A sector that can't be read comes as ones: zeros would look unwritten.
func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer release(file)
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	if _, err := io.ReadFull(file, content); !errors.Is(err, syscall.EIO) {
		return content, err
	}
	for at := 0; at < len(content); at += pageSize {
		sector := content[at:min(at+pageSize, len(content))]
		if _, err := file.ReadAt(sector, int64(at)); errors.Is(err, syscall.EIO) {
			for i := range sector {
				sector[i] = 0xff
			}
		} else if err != nil {
			return nil, err
		}
	}
	return content, nil
}

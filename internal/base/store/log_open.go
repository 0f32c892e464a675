package store

import (
	"bytes"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const segmentSuffix = ".segment"

func segmentPath(dir string, number uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%010d%s", number, segmentSuffix))
}

// createSegment creates the segment that follows before.
func createSegment(files vfs.FS, dir string, before segment) error {
	return writeFile(files, segmentPath(dir, before.number+1), stamp(before.number+1, before.size, before.maxKey))
}

func createLog(files vfs.FS, dir string) error {
	if err := makeDir(files, dir); err != nil {
		return err
	}
	if err := createSegment(files, dir, segment{}); err != nil {
		return err
	}
	return createMark(files, dir, 1, 1, segmentHeaderSize)
}

func openLog(files vfs.FS, dir string, segmentSize uint64) (*segmentLog, error) {
	l := &segmentLog{files: files, dir: dir, segmentSize: segmentSize, copies: copies{wanted: keepsCopies(dir)}}
	err := settleOverlap(files, dir)
	if err != nil {
		return nil, err
	}
	if l.mark, err = openMark(files, dir, &l.first, &l.synced.number, &l.synced.size); err != nil {
		return nil, err
	}
	if err = l.findSegments(); err == nil {
		err = l.recoverLast()
	}
	if err != nil {
		l.release()
		return nil, err
	}
	return l, nil
}

// listSegments returns the numbers of the segments in a folder.
func listSegments(files vfs.FS, dir string) (numbers []uint64, err error) {
	names, err := files.List(dir)
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// findSegments checks that every segment is there, and learns the extent of all but the last.
func (l *segmentLog) findSegments() error {
	numbers, err := listSegments(l.files, l.dir)
	if err != nil {
		return err
	}
	last := l.synced.number
	for _, number := range numbers {
		if last = max(last, number); number < l.first { // dropped just before a crash
			if err := l.files.Remove(segmentPath(l.dir, number)); err != nil {
				return err
			}
		}
	}
	for number := l.first; number <= last; number++ {
		var named uint64
		before := segment{number: number - 1}
		if err := readStamp(l.files, segmentPath(l.dir, number), &named, &before.size, &before.maxKey); err != nil {
			return err
		}
		if named != number {
			return damage("%s holds segment %d", segmentPath(l.dir, number), named)
		}
		if number > l.first {
			if _, err := l.fileSize(before); err != nil {
				return err
			}
			l.sealed, l.bounds.Key = append(l.sealed, before), max(l.bounds.Key, before.maxKey)
		}
	}
	if last != l.synced.number {
		l.synced = segment{number: last, size: segmentHeaderSize}
	}
	return nil
}

// fileSize returns the size of a segment's file, which must be at least that of the segment.
func (l *segmentLog) fileSize(s segment) (uint64, error) {
	info, err := l.files.Stat(segmentPath(l.dir, s.number))
	if err != nil {
		return 0, err
	}
	if uint64(info.Size()) < s.size {
		return 0, damage("%s has %d of its %d bytes", segmentPath(l.dir, s.number), info.Size(), s.size)
	}
	return uint64(info.Size()), nil
}

// recoverLast finds the end of the last segment, and makes the disk agree with what it found.
func (l *segmentLog) recoverLast() (err error) {
	path := segmentPath(l.dir, l.synced.number)
	if l.allocated, err = l.fileSize(l.synced); err != nil {
		return err
	}
	if l.file, err = l.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	content := make([]byte, l.allocated)
	if _, err := io.ReadFull(l.file, content); err != nil {
		return err
	}
	l.last = segment{number: l.synced.number}
	records := content[segmentHeaderSize:]
	sound, err := scanRecords(bytes.NewReader(records), uint64(len(records)), func(key uint64, _ []byte) bool {
		l.last.maxKey, l.bounds.Key = max(l.last.maxKey, key), max(l.bounds.Key, key)
		return true
	})
	if err != nil {
		return err
	}
	if l.last.size = segmentHeaderSize + sound; l.last.size < l.synced.size {
		return damage("%s has a bad record at byte %d", path, l.last.size)
	}
	// Sound records beyond the mark are written again, because after a failed fsync they may exist
	// only in the kernel's cache. A torn write is erased, or a part of it could later come back to life.
	_, _, l.ended = parseEnd(content, l.last.number, l.last.size)
	if unsure := content[l.synced.size:]; l.last.size > l.synced.size || !l.ended && !isZeros(unsure) {
		if !l.ended {
			clear(content[l.last.size:])
		}
		if _, err := l.file.WriteAt(unsure, int64(l.synced.size)); err != nil {
			return err
		}
		if err := l.file.SyncData(); err != nil {
			return err
		}
	}
	if err := syncDir(l.files, l.dir); err != nil { // the last segment's name may be as unsure
		return err
	}
	if err := l.copies.renew(&l.mark, content[segmentHeaderSize:l.last.size]); err != nil {
		return err
	}
	return l.markSynced()
}

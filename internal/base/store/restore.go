package store

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// restore brings the index up to the last whole batch in the volumes, and makes the disk agree with that.
func (s *diskKV) restore(format int) error {
	vs := s.volumes
	synced := vs.synced
	start, err := s.indexEnd(synced)
	guard, guardErr := s.entry([]byte(keyGuarded))
	if err := cmp.Or(err, guardErr, s.readSurveyed()); err != nil {
		return err
	}
	vs.pins.indexed.Store(start.batch)
	vs.advance(nil, start)
	harm := replayHarm{guarded: guard != nil && format == formatTwinMarks}
	if err := s.replay(start, synced, &harm); err != nil {
		return err
	}
	if found := vs.last.batch; found < synced {
		return damage("the state has %d of its %d batches", found, synced)
	}
	sizes, err := vs.checkSizes(&s.view, vs.last)
	if err != nil {
		return err
	}
	if err := vs.eraseTail(); err != nil {
		return err
	}
	if err := vs.removeOthers(sizes); err != nil {
		return err
	}
	if err := vs.syncAnew(); err != nil || harm.batches == 0 {
		return err
	}
	return s.flushIndex() // so that the next start doesn't meet the same damage
}

// syncAnew syncs even if nothing is new: the last run may have died with its mark only in the kernel's cache.
func (vs *volumes) syncAnew() error {
	vs.syncing.Lock()
	defer vs.syncing.Unlock()
	if vs.failure == nil {
		vs.failure = vs.syncFiles()
	}
	return vs.failure
}

// end returns the position that the index has reached, and whether that is stored. A new folder has none, nor has
// one of format 1. That keeps its values in the index, until they change.
func (v *view) end(synced uint64) (end position, stored bool, err error) {
	entry, err := v.entry([]byte(keyEnd))
	if entry != nil {
		err = parseStamp(entry, "the index", &end.batch, &end.volume, &end.offset)
	} else if err == nil {
		end.batch, err = countBatches(v, synced)
	}
	return end, entry != nil, err
}

// indexEnd returns the position that the index has reached, and stores it if need be.
func (s *diskKV) indexEnd(synced uint64) (position, error) {
	end, stored, err := s.end(synced)
	if err != nil || stored {
		return end, err
	}
	s.forget()
	if err := s.db.Set([]byte(keyEnd), end.stamp(), pebble.NoSync); err != nil {
		return end, err
	}
	return end, s.flushIndex()
}

// replay indexes the batches after a position. It goes on to the next volume if that starts with the next batch.
func (s *diskKV) replay(at position, synced uint64, harm *replayHarm) error {
	vs := s.volumes
	for at.volume = max(at.volume, 1); ; at = (position{vs.last.batch, at.volume + 1, 0}) {
		file, size, err := vs.reopen(at.volume)
		if errors.Is(err, fs.ErrNotExist) && at.offset == 0 {
			return nil
		} else if err != nil {
			return err
		}
		if at.offset > 0 {
			vs.advance(file, at)
		}
		err = s.replayVolume(file, size, at, synced, harm)
		if file != vs.head {
			release(file)
			return err
		} else if err != nil {
			return err
		}
	}
}

func (s *diskKV) replayVolume(file vfs.File, size uint64, at position, synced uint64, harm *replayHarm) error {
	var b Batch
	for {
		wasSynced := at.batch < synced // so it is no torn write
		found, sound, err := nextBatch(file, size, at, wasSynced, &b)
		if err != nil || !found || !sound && (!wasSynced || s.checked == nil) {
			return err
		}
		from, to := s.volumes.last, at.after(b.data)
		// A batch beyond the mark is written again: after a failed fsync it may exist only in the kernel's cache.
		if !wasSynced {
			if err := writeBatch(file, at, b.data, nil); err != nil {
				return err
			}
		}
		s.volumes.advance(file, to)
		var only func(key []byte) bool
		if !sound {
			only = s.checked
			harm.take(&b)
			if err := harm.report(s.facts); err != nil {
				return err
			}
		}
		if err := s.index(&b, from, to, only, nil); err != nil {
			return err
		}
		at = to
	}
}

// nextBatch reads the batch that follows a position, and reports whether it is there, and whether it is sound.
func nextBatch(file io.ReaderAt, size uint64, at position, wasSynced bool, b *Batch) (found, sound bool, err error) {
	if found, sound, err = readBatch(file, size, at, b); err != nil || found || !wasSynced {
		return found, sound, err
	}
	return reframe(file, size, at, b)
}

// readBatch is like nextBatch for a sound header.
func readBatch(file io.ReaderAt, size uint64, at position, b *Batch) (found, sound bool, err error) {
	start := at.offset + batchHeaderSize
	if start > size {
		return false, false, nil
	}
	header := make([]byte, batchHeaderSize)
	if _, err := file.ReadAt(header, int64(at.offset)); err != nil {
		return false, false, err
	}
	number, length, sum, sound := parseBatchHeader(header)
	if !sound || number != at.batch+1 || length > size-start {
		return false, false, nil
	}
	b.data = slices.Grow(b.data[:0], int(length))[:length]
	if _, err := file.ReadAt(b.data, int64(start)); err != nil && length > 0 {
		return false, false, err
	}
	return true, uint64(crc32.Checksum(b.data, castagnoli)) == sum, nil
}

// reopen opens a volume that exists for writing, and returns its size.
func (vs *volumes) reopen(number uint64) (vfs.File, uint64, error) {
	info, err := vs.files.Stat(vs.path(number))
	if err != nil {
		return nil, 0, err
	}
	file, err := vs.files.OpenReadWrite(vs.path(number), vfs.WriteCategoryUnspecified)
	return file, uint64(info.Size()), err
}

// checkSizes checks that the volumes reach as far as an index that ends at a position says, and returns those sizes.
func (vs *volumes) checkSizes(index *view, end position) (map[uint64]uint64, error) {
	sizes, err := index.fullVolumes()
	if err != nil {
		return nil, err
	}
	if end.volume > 0 {
		sizes[end.volume] = end.offset
	}
	for number, size := range sizes {
		info, err := vs.files.Stat(vs.path(number))
		if err != nil {
			return nil, err
		}
		if uint64(info.Size()) < size {
			return nil, damage("%s has %d of its %d bytes", vs.path(number), info.Size(), size)
		}
	}
	return sizes, nil
}

// eraseTail clears what follows a torn write, or a part of that could later come back to life.
func (vs *volumes) eraseTail() error {
	if vs.head == nil {
		return nil
	}
	// The kernel has to read the last sector in order to append to it.
	if _, err := vs.head.ReadAt(make([]byte, 1), int64(vs.last.offset)-1); err != nil {
		return err
	}
	info, err := vs.head.Stat()
	if err != nil || uint64(info.Size()) == vs.last.offset {
		return err
	}
	if _, err := vs.head.WriteAt(make([]byte, uint64(info.Size())-vs.last.offset), int64(vs.last.offset)); err != nil {
		return err
	}
	return vs.head.SyncData()
}

// removeOthers durably deletes the volumes that were reclaimed just before a crash, or follow a torn write.
func (vs *volumes) removeOthers(kept map[uint64]uint64) error {
	numbers, err := vs.list()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		if kept[number] > 0 {
			continue
		}
		if err := vs.remove(number); err != nil {
			return err
		}
	}
	return syncDir(vs.files, vs.dir)
}

// list returns the numbers of the volumes in the folder.
func (vs *volumes) list() (numbers []uint64, err error) {
	names, err := vs.files.List(vs.dir)
	for _, name := range names {
		digits, isVolume := strings.CutSuffix(name, volumeSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isVolume && err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// remains is a damaged log. Any of its files may be damaged or gone.
type remains struct {
	files           vfs.FS
	dir             string
	synced, bounded extent // by the mark's two stamps; zero if lost
	bounds          Bounds // of the records in bounded
}

func readRemains(o Options, dir string) remains {
	r := remains{files: o.FS, dir: dir}
	r.synced, r.bounded, r.bounds = readMark(o, dir)
	if r.synced == (extent{}) {
		r.takeEnd()
	}
	return r
}

// visitor takes a record. One that was searched for lies beyond a gap, and may be only a part of a damaged
// record's data, which anybody could have made up.
type visitor func(key uint64, data []byte, searched bool) error

// walk visits the records that can be read, in order. It calls gap wherever synced ones may be lost, and says
// whether the bounds hold for those. Only what lies beyond the mark can pass for a torn write.
func (r remains) walk(each visitor, gap func(inBounds bool)) error {
	numbers, err := listSegments(r.files, r.dir)
	if err != nil {
		return err
	}
	known := cmp.Or(r.synced, r.bounded)
	if r.synced == (extent{}) { // it may have been further on than the second stamp
		if gap(false); len(numbers) == 0 {
			return nil
		}
		known.first = cmp.Or(known.first, slices.Min(numbers))
	}
	last := slices.Max(append(numbers, known.last))
	for number := known.first; number <= last; number++ {
		content, err := readFile(r.files, segmentPath(r.dir, number))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		var named, size, maxKey uint64
		if readStamp(r.files, segmentPath(r.dir, number), &named, &size, &maxKey) == nil && named != number {
			content = nil // another segment's
		}
		synced, sure := uint64(0), true
		switch {
		case number < last:
			if sure = readStamp(r.files, segmentPath(r.dir, number+1), &named, &synced, &maxKey) == nil && named == number+1; !sure {
				synced = uint64(len(content))
			}
		case number == known.last:
			synced = known.size
		}
		if err := r.walkSegment(number, content, max(synced, segmentHeaderSize), each, gap); err != nil {
			return err
		}
		if !sure {
			gap(number < r.bounded.last)
		}
	}
	return nil
}

func (r remains) walkSegment(number uint64, content []byte, synced uint64, each visitor, gap func(inBounds bool)) error {
	bounded := segmentHeaderSize
	if number < r.bounded.last {
		bounded = synced
	} else if number == r.bounded.last {
		bounded = min(r.bounded.size, synced)
	}
	content = append(content, make([]byte, synced-min(synced, uint64(len(content))))...) // zeros are no record
	if err := scanAround(content[segmentHeaderSize:bounded], each, func() { gap(true) }); err != nil {
		return err
	}
	if err := scanAround(content[bounded:synced], each, func() { gap(false) }); err != nil {
		return err
	}
	_, err := scanSound(content[synced:], each, false)
	return err
}

// scanAround visits the sound ones among some records, and calls gap for each stretch between them.
func scanAround(records []byte, each visitor, gap func()) error {
	for searched := false; ; searched = true {
		sound, err := scanSound(records, each, searched)
		if records = records[sound:]; err != nil || len(records) == 0 {
			return err
		}
		gap()
		for records = records[1:]; len(records) > 0 && !startsWithRecord(records); {
			records = records[1:]
		}
	}
}

// scanSound visits records up to the first that is not sound, and returns the bytes that they take.
func scanSound(records []byte, each visitor, searched bool) (sound uint64, err error) {
	sound, readErr := scanRecords(bytes.NewReader(records), uint64(len(records)), func(key uint64, data []byte) bool {
		err = each(key, data, searched)
		return err == nil
	})
	return sound, cmp.Or(err, readErr)
}

func startsWithRecord(b []byte) bool {
	if len(b) < recordHeaderSize {
		return false
	}
	size := recordSize(b)
	return size <= uint64(len(b)) && crc32.Checksum(b[4:size], castagnoli) == binary.LittleEndian.Uint32(b)
}

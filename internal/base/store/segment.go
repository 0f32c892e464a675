package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
)

// A segment is a file: a header, records, and perhaps zeros that were written ahead of them.
//
// The header is a stamp of the segment's number and of the size and highest key of the segment
// before it, which is synced by then. So opening a log reads only the headers and the last segment.
//
// A record is a CRC-32C of the rest, a 32-bit length, a 64-bit key, and the data. If the length has
// packedBit set, the record is a pack: its data is other records, compressed with S2.
type segment struct {
	number, size, maxKey uint64
}

const (
	recordHeaderSize = 16
	packedBit        = 1 << 31
	// maxPack is the most bytes of records in a pack. A round's blocks name the same parents and
	// report the same news, so they shrink by half. Larger writes are mostly requests, which don't.
	maxPack = 64 << 10
)

var segmentHeaderSize = uint64(stampSize(3))

func appendRecord(dst []byte, key uint64, data []byte) []byte {
	start := len(dst)
	dst = append(append(dst, make([]byte, recordHeaderSize)...), data...)
	setHeader(dst[start:], 0, key)
	return dst
}

func setHeader(record []byte, flags uint32, key uint64) {
	binary.LittleEndian.PutUint32(record[4:], uint32(len(record)-recordHeaderSize)|flags)
	binary.LittleEndian.PutUint64(record[8:], key)
	binary.LittleEndian.PutUint32(record, crc32.Checksum(record[4:], castagnoli))
}

// recordSize returns the bytes that a record takes, by its header.
func recordSize(header []byte) uint64 {
	return recordHeaderSize + uint64(binary.LittleEndian.Uint32(header[4:])&^packedBit)
}

// packer compresses records, for one goroutine at a time.
type packer struct {
	room []byte
	off  bool
}

// pack returns the records as they are, or as a pack if that is shorter. It is valid until the next call.
func (p *packer) pack(records []byte) []byte {
	if p.off || len(records) > maxPack {
		return records
	}
	p.room = slices.Grow(p.room[:0], recordHeaderSize+s2.MaxEncodedLen(len(records)))
	size := recordHeaderSize + len(s2.Encode(p.room[recordHeaderSize:cap(p.room)], records))
	if size >= len(records) {
		return records
	}
	setHeader(p.room[:size], packedBit, 0)
	return p.room[:size]
}

// scanPack visits the records in a pack's data. It reports whether they were sound, and each wanted more.
func scanPack(data []byte, each func(key uint64, data []byte) bool) (sound, more bool) {
	if size, err := s2.DecodedLen(data); err != nil || size > maxPack {
		return false, false
	}
	records, err := s2.Decode(nil, data)
	if err != nil {
		return false, false
	}
	more = true
	size, err := scanRecords(bytes.NewReader(records), uint64(len(records)), func(key uint64, data []byte) bool {
		more = each(key, data)
		return more
	})
	return err == nil && (size == uint64(len(records)) || !more), more
}

// sizeBelow returns how many bytes of sound records come before the first whose key is at least below.
func sizeBelow(records []byte, below uint64) (size int) {
	for size < len(records) && binary.LittleEndian.Uint64(records[size+8:]) < below {
		size += recordHeaderSize + int(binary.LittleEndian.Uint32(records[size+4:]))
	}
	return size
}

// scanRecords visits the records in the next size bytes of r, until each returns false or one is
// not sound. It returns the bytes that the visited ones took. The data is valid during the call.
func scanRecords(r io.Reader, size uint64, each func(key uint64, data []byte) bool) (sound uint64, err error) {
	in := bufio.NewReaderSize(r, int(min(size, 64<<10)))
	record := make([]byte, recordHeaderSize)
	for size-sound >= recordHeaderSize {
		if _, err := io.ReadFull(in, record[:recordHeaderSize]); err != nil {
			return sound, err
		}
		field := binary.LittleEndian.Uint32(record[4:])
		length := uint64(field &^ packedBit)
		if length > min(MaxRecord, size-sound-recordHeaderSize) {
			break
		}
		record = slices.Grow(record[:recordHeaderSize], int(length))[:recordHeaderSize+length]
		if _, err := io.ReadFull(in, record[recordHeaderSize:]); err != nil {
			return sound, err
		}
		if crc32.Checksum(record[4:], castagnoli) != binary.LittleEndian.Uint32(record) {
			break
		}
		var whole, more bool
		if field&packedBit != 0 {
			whole, more = scanPack(record[recordHeaderSize:], each)
		} else {
			whole, more = true, each(binary.LittleEndian.Uint64(record[8:]), record[recordHeaderSize:])
		}
		if whole {
			sound += uint64(len(record))
		}
		if !whole || !more {
			break
		}
	}
	return sound, nil
}

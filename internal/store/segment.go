package store

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
)

// A segment is a file: a header, records, and perhaps zeros that were written ahead of them.
//
// The header is a stamp of the segment's number and of the size and highest key of the segment
// before it, which is synced by then. So opening a log reads only the headers and the last segment.
//
// A record is a CRC-32C of the rest, a 32-bit length, a 64-bit key, and the data.
type segment struct {
	number, size, maxKey uint64
}

const recordHeaderSize = 16

var segmentHeaderSize = uint64(stampSize(3))

func appendRecord(dst []byte, key uint64, data []byte) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(dst, 0)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(data)))
	dst = append(binary.LittleEndian.AppendUint64(dst, key), data...)
	binary.LittleEndian.PutUint32(dst[start:], crc32.Checksum(dst[start+4:], castagnoli))
	return dst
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
		length := uint64(binary.LittleEndian.Uint32(record[4:]))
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
		sound += uint64(len(record))
		if !each(binary.LittleEndian.Uint64(record[8:]), record[recordHeaderSize:]) {
			break
		}
	}
	return sound, nil
}

package store

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"slices"
)

const (
	copiesFrom = 2 * pageSize // in the mark's file, past the sectors of its stamps
	// Writing goes back there after so many syncs, or so many bytes. The latest overwrite the oldest.
	copiedSyncs, copiedBytes = 16, 4 << 20
	// It never does before this, since a few sectors can hold many small syncs.
	leastCopied = 256 << 10
)

// copies keeps the records of a log's last few syncs a second time, in the file of its mark, whose sync they share.
// The newest blocks may be on no other disk that runs, and a signer can't make a lost one again.
//
// A copy can outlast a record that a power loss has dropped: see [overlap]. Each start renews the copies, or damage could
// later bring back a block whose round the signer has signed again.
type copies struct {
	wanted bool
	fresh  []byte // as stored, since the last sync
	tail   []byte // what the sector at offset holds before that
	offset int    // from copiesFrom
	syncs  int    // since it was zero
}

func keepsCopies(dir string) bool { return filepath.Base(dir) == blocksDir }

func (c *copies) add(stored []byte) {
	if !c.wanted {
		return
	}
	if len(c.fresh)+len(stored) > copiedBytes { // the newest matter most
		c.fresh = c.fresh[:0]
	}
	c.fresh = append(c.fresh, stored...)
}

// place returns where in the mark's file the next write puts the fresh records. Each begins a sector.
func (c *copies) place() int {
	if c.syncs >= copiedSyncs && c.offset >= leastCopied || c.offset >= copiedBytes {
		return copiesFrom
	}
	return copiesFrom + c.offset
}

// write leaves the sync to the caller. It pads with noise, so that no sector looks as it did, or as damage would leave it.
func (c *copies) write(to *mark) error {
	if len(c.fresh) == 0 {
		return nil
	}
	if c.place() == copiesFrom {
		c.offset, c.syncs, c.tail = 0, 0, nil
	}
	n := len(c.fresh) + -len(c.fresh)&(sectorSize-1)
	start, end := c.offset-len(c.tail), len(c.tail)+n
	c.fresh = appendNoise(slices.Insert(c.fresh, 0, c.tail...), -(len(c.tail)+len(c.fresh))&(pageSize-1))
	_, err := to.syncer.WriteAt(to, c.fresh, int64(copiesFrom+start))
	c.tail = append(c.tail[:0], c.fresh[end-end%pageSize:end]...)
	c.offset, c.syncs, c.fresh = c.offset+n, c.syncs+1, c.fresh[:0]
	if cap(c.fresh) > max(keptBuffer, 8*n) {
		c.fresh = nil
	}
	return err
}

// renew replaces the copies that a start finds by the end of the log's last segment. It leaves the sync to the caller.
func (c *copies) renew(to *mark, records []byte) error {
	info, err := to.Stat()
	if err != nil || !c.wanted || info.Size() <= copiesFrom {
		return err
	}
	room := int(info.Size()) - copiesFrom
	if _, err := to.WriteAt(appendNoise(nil, room), copiesFrom); err != nil {
		return err
	}
	c.add(records[max(len(records)-room, 0):])
	err = c.write(to)
	c.syncs = copiedSyncs
	return err
}

// appendNoise appends random bytes, of which no four pass for the length of a record.
func appendNoise(dst []byte, n int) []byte {
	size := len(dst) + n
	for dst = slices.Grow(dst, n+8); len(dst) < size; {
		dst = binary.LittleEndian.AppendUint64(dst, rand.Uint64()|0x4040404040404040)
	}
	return dst[:size]
}

// walkWithCopies is like walk, and then visits by key the copies of records that it didn't find. They count as searched for.
func (r remains) walkWithCopies(each visitor, gap func(inBounds bool)) error {
	content, _ := readFile(r.files, filepath.Join(r.dir, markFile)) // like its stamps, they may be lost
	var copied []string
	lost := map[string]uint64{}
	if err := scanAround(content[min(copiesFrom, len(content)):], func(key uint64, data []byte, _ bool) error {
		if _, again := lost[string(data)]; !again {
			copied = append(copied, string(data))
			lost[copied[len(copied)-1]] = key
		}
		return nil
	}, func() {}); err != nil {
		return err
	}
	err := r.walk(func(key uint64, data []byte, searched bool) error {
		delete(lost, string(data))
		return each(key, data, searched)
	}, gap)
	slices.SortStableFunc(copied, func(a, b string) int { return cmp.Compare(lost[a], lost[b]) })
	for _, data := range copied {
		if key, ok := lost[data]; ok && err == nil {
			err = each(key, []byte(data), true)
		}
	}
	return err
}

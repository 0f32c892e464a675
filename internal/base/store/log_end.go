package store

import "slices"

// Each sync puts the mark's second stamp after the last record too, and the next record overwrites that. So where
// such an end stamp follows the records, none was synced after them. That tells a whole log from one with a zeroed
// tail, if the mark's file is lost. A full segment gets none, since records in another file would leave it standing.
var endSize = uint64(stampSize(5))

// writeEnd leaves the sync to the caller.
func (l *segmentLog) writeEnd() error {
	l.mu.Lock()
	noted, b := l.noted, l.bounds
	l.mu.Unlock()
	if l.ended || !noted || l.last.size >= l.segmentSize {
		return nil
	}
	_, err := l.syncer.WriteAt(l.file, stamp(l.first, l.last.number, l.last.size, b.Key, b.Note), int64(l.last.size))
	l.ended = err == nil
	return err
}

// syncEnd gives a log with nothing new a stamp, if it lacks one.
func (l *segmentLog) syncEnd() error {
	had := l.ended
	if err := l.writeEnd(); err != nil || had || !l.ended {
		return err
	}
	return l.syncer.SyncData(l.file)
}

// parseEnd reads the end stamp at the place where a segment's records stop, if nothing else follows them.
func parseEnd(content []byte, number, at uint64) (e extent, b Bounds, ok bool) {
	ok = at+endSize <= uint64(len(content)) && isZeros(content[at+endSize:]) &&
		parseStamp(content[at:at+endSize], "", &e.first, &e.last, &e.size, &b.Key, &b.Note) == nil && e.last == number && e.size == at
	return e, b, ok
}

// takeEnd lets the end stamp stand in for the mark, if the last segment has one. It goes by the records' lengths, even
// of damaged ones. A search could find a stamp within a record, which anybody could have made up.
func (r *remains) takeEnd() {
	numbers, _ := listSegments(r.files, r.dir) // the walk meets any error again
	last := slices.Max(append(numbers, 0))
	content, _ := readFile(r.files, segmentPath(r.dir, last))
	for at := segmentHeaderSize; at+endSize <= uint64(len(content)) && !isZeros(content[at:at+recordHeaderSize]); at += recordSize(content[at:]) {
		if e, b, ok := parseEnd(content, last, at); ok {
			r.synced, r.bounded, r.bounds = e, e, b.Max(r.bounds)
			return
		}
	}
}

func isZeros(b []byte) bool { return !slices.ContainsFunc(b, func(c byte) bool { return c != 0 }) }

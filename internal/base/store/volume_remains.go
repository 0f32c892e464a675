package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
)

// volumeWalk reads the batches that follow a position, past any damage, and changes nothing.
type volumeWalk struct {
	*volumes
	found  []survivor
	at     position
	marked bool // synced is known; otherwise nothing passes for a torn write
	harm   replayHarm
	taken  uint64 // the lowest number with which a later volume begins
}

// run visits each batch that can be found, with the position after it, and whether it can be trusted.
func (w *volumeWalk) run(each func(b *Batch, to position, sound bool) error) error {
	rest := false
	for i, v := range w.found {
		if v.number < w.at.volume {
			continue
		}
		content, err := readFile(w.files, w.path(v.number))
		if err != nil {
			return err
		}
		if v.number > w.at.volume {
			w.at.volume, w.at.offset = v.number, 0
		}
		w.taken = math.MaxUint64
		for _, later := range w.found[i+1:] {
			if later.first > 0 {
				w.taken = min(w.taken, later.first)
			}
		}
		if err := w.walkVolume(content, each); err != nil {
			return err
		}
		rest = w.at.offset != uint64(len(content))
	}
	switch {
	case w.marked:
		w.skipTo(w.synced)
	case rest:
		w.skipTo(w.at.batch + 2) // or more
	}
	return nil
}

// wasSynced is about the volume being walked. An earlier rebuild may have left a torn write there, and given its
// number to the first batch of a new volume.
func (w *volumeWalk) wasSynced(batch uint64) bool {
	return batch < w.taken && (!w.marked || batch <= w.synced)
}

func (w *volumeWalk) walkVolume(content []byte, each func(b *Batch, to position, sound bool) error) error {
	var b Batch
	for searched := false; ; {
		wasSynced := w.wasSynced(w.at.batch + 1)
		found, sound, err := nextBatch(bytes.NewReader(content), uint64(len(content)), w.at, wasSynced, &b)
		switch {
		case err != nil || !sound && !wasSynced:
			return err
		case !found:
			if !w.search(content) {
				return nil
			}
			searched = searched || w.at.offset > 0
			continue
		}
		// What was searched for may be a part of some value, which anybody could have made up.
		if w.at, sound = w.at.after(b.data), sound && !searched; !sound {
			w.harm.take(&b)
		}
		if err := each(&b, w.at, sound); err != nil {
			return err
		}
	}
}

// search moves on to the next header in a volume that belongs to a later batch.
func (w *volumeWalk) search(content []byte) bool {
	for at := w.at.offset; at+batchHeaderSize <= uint64(len(content)); at++ {
		if content[at] != stampVersion {
			continue
		}
		if number, _, _, ok := parseBatchHeader(content[at:]); ok && number > w.at.batch+1 && number < 1<<62 && w.wasSynced(number-1) {
			w.skipTo(number - 1)
			w.at.offset = at
			return true
		}
	}
	return false
}

// skipTo counts the batches up to one as lost.
func (w *volumeWalk) skipTo(batch uint64) {
	if batch > w.at.batch {
		w.harm.batches, w.harm.lost, w.at.batch = w.harm.batches+batch-w.at.batch, true, batch
	}
}

// survivor is a volume in a damaged folder.
type survivor struct {
	number, size uint64
	first        uint64 // the number of its first batch; zero if that header is damaged
}

// survivors returns the volumes in the folder, in order.
func (vs *volumes) survivors() (found []survivor, err error) {
	numbers, err := vs.list()
	if err != nil {
		return nil, missingIsDamage(err)
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		info, err := vs.files.Stat(vs.path(number))
		if err != nil {
			return nil, err
		}
		var first, length, sum uint64
		if err := readStamp(vs.files, vs.path(number), &first, &length, &sum); err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
		found = append(found, survivor{number, uint64(info.Size()), first})
	}
	return found, nil
}

// latestRun returns where the latest unbroken run of volumes starts, or zero if no header says.
func latestRun(found []survivor) (start position) {
	for i, v := range slices.Backward(found) {
		if v.first > 0 && (start.volume == 0 || v.first <= start.batch) { // otherwise it was never synced
			start = position{v.first - 1, v.number, 0}
		}
		if start.volume > 0 && i > 0 && found[i-1].number != v.number-1 {
			break
		}
	}
	return start
}

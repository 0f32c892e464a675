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
	at     position
	marked bool // synced is known; otherwise nothing passes for a torn write
	harm   replayHarm
	taken  uint64 // the lowest number with which a later volume begins
}

// run visits each batch that can be found, with the position after it, and whether it can be trusted.
func (w *volumeWalk) run(each func(b *Batch, to position, sound bool) error) error {
	numbers, err := w.list()
	if err != nil {
		return err
	}
	firsts := map[uint64]uint64{}
	for _, number := range numbers {
		var batch, length, sum uint64
		if readStamp(w.files, w.path(number), &batch, &length, &sum) == nil { // otherwise the walk meets the error
			firsts[number] = batch
		}
	}
	rest := false
	for _, number := range slices.Sorted(slices.Values(numbers)) {
		if number < w.at.volume {
			continue
		}
		content, err := readFile(w.files, w.path(number))
		if err != nil {
			return err
		}
		if number > w.at.volume {
			w.at.volume, w.at.offset = number, 0
		}
		w.taken = math.MaxUint64
		for later, batch := range firsts {
			if later > number {
				w.taken = min(w.taken, batch)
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

// survivors returns the sizes of the volumes in the folder, and where the latest unbroken run of them starts.
func (vs *volumes) survivors() (sizes map[uint64]uint64, start position, err error) {
	numbers, err := vs.list()
	if err != nil {
		return nil, start, missingIsDamage(err)
	}
	sizes, unbroken := map[uint64]uint64{}, true
	slices.Sort(numbers)
	for i, number := range slices.Backward(numbers) {
		info, err := vs.files.Stat(vs.path(number))
		if err != nil {
			return nil, start, err
		}
		sizes[number] = uint64(info.Size())
		var batch, length, sum uint64
		if err := readStamp(vs.files, vs.path(number), &batch, &length, &sum); err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, start, err
		} else if err == nil && unbroken && (start.volume == 0 || batch <= start.batch) { // otherwise it was never synced
			start = position{batch - 1, number, 0}
		}
		unbroken = unbroken && (start.volume == 0 || i > 0 && numbers[i-1] == number-1)
	}
	return sizes, start, nil
}

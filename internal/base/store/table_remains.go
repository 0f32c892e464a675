package store

import (
	"bytes"
	"context"
	"errors"
	"math/big"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// table is one file of a damaged index, read without Pebble's manifest.
type table struct {
	path   string
	bounds keyRange // by the manifest, or all keys

	// What a survey has found.
	first     []byte
	end       position
	deletions []rangeDeletion
	lost      []keyRange // where it may have had more
}

// version is one write of a key. Of two, the one with the higher number is the later.
type version struct {
	key, entry []byte
	number     uint64
	deletes    bool
}

// rangeDeletion hides the versions of the keys in [from, to) that have a lower number.
type rangeDeletion struct {
	from, to []byte
	number   uint64
}

func useTable(o Options, path string, use func(*sstable.Reader, *probedFile) error) error {
	file, err := o.FS.Open(path)
	if err != nil {
		return classify(err)
	}
	probed := &probedFile{File: file}
	readable, err := sstable.NewSimpleReadable(probed)
	if err != nil {
		release(file)
		return classify(err)
	}
	options := pebbleOptions(o, newBreaker(), nil)
	options.EnsureDefaults()
	r, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		release(readable)
		return classify(err)
	}
	defer release(r)
	return classify(use(r, probed))
}

// survey reads all of the table that can be read.
func (t *table) survey(o Options) error {
	err := useTable(o, t.path, func(r *sstable.Reader, f *probedFile) error {
		if err := readAround(r, f, t.lose, func(v version) bool {
			if t.first == nil {
				t.first = append([]byte{}, v.key...)
			}
			if string(v.key) == keyEnd && t.end == (position{}) {
				_ = parseStamp(v.entry, "", &t.end.batch, &t.end.volume, &t.end.offset) // otherwise it has no end
			}
			return true
		}); err != nil {
			return err
		}
		return t.readDeletions(r)
	})
	if errors.Is(err, ErrCorrupt) {
		t.lose(t.bounds)
	}
	return unlessDamage(err)
}

func (t *table) lose(r keyRange) {
	if bytes.Compare(r.from, t.bounds.from) < 0 {
		r.from = t.bounds.from
	}
	if r.to == nil {
		r.to = t.bounds.to
	}
	t.lost = append(t.lost, r)
}

func (t *table) readDeletions(r *sstable.Reader) error {
	spans, err := r.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || spans == nil {
		return err
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		t.deletions = append(t.deletions, rangeDeletion{bytes.Clone(span.Start), bytes.Clone(span.End), uint64(span.LargestSeqNum())})
	}
	return err
}

// scanTable visits a table's versions from a key on, the latest of each key first.
func scanTable(r *sstable.Reader, from []byte, each func(version) bool) error {
	points, err := r.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer release(points)
	for p := points.SeekGE(from, 0); p != nil; p = points.Next() {
		entry, _, err := p.Value(nil)
		sets := p.Kind() == pebble.InternalKeyKindSet || p.Kind() == pebble.InternalKeyKindSetWithDelete
		if err != nil || !each(version{p.K.UserKey, entry, uint64(p.SeqNum()), !sets}) {
			return err
		}
	}
	return points.Error()
}

// readAround is like scanTable for all that can be read. It finds the end of each damaged stretch by bisecting the keys.
func readAround(r *sstable.Reader, f *probedFile, lose func(keyRange), each func(version) bool) error {
	const precision = 96 // bytes of a key
	for from := []byte(nil); ; {
		reached := slices.Clone(from)
		err := scanTable(r, from, func(v version) bool {
			reached = append(reached[:0], v.key...)
			return each(v)
		})
		if !errors.Is(classify(err), ErrCorrupt) {
			return err
		}
		key, end := make([]byte, precision), bytes.Repeat([]byte{0xff}, precision)
		copy(key, reached)
		bad, good, middle := new(big.Int).SetBytes(key), new(big.Int).SetBytes(end), new(big.Int)
		f.beginSearch()
		for middle.Rsh(middle.Add(bad, good), 1).Cmp(bad) > 0 {
			if f.probe(func() error { return scanTable(r, middle.FillBytes(key), func(version) bool { return false }) }) {
				good.Set(middle)
			} else {
				bad.Set(middle)
			}
		}
		if from = good.FillBytes(key); bytes.Equal(from, end) {
			lose(keyRange{reached, nil})
			return nil
		}
		lose(keyRange{reached, from})
	}
}

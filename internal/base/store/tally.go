package store

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/codec"
)

// tally finds lost batches in a folder of format 1, which has Pebble's write-ahead logs in place of
// volumes. Pebble opens without complaint when one is missing or cut short, even one that has a
// successor, and would then serve a state that never existed.
//
// There batches are numbered from 1, and each merged {1, its number} into keyTally. If present is
// less than last there is a hole, and if last is behind the mark the end is missing.
type tally struct{ present, last uint64 }

var tallyMerger = &pebble.Merger{
	Name: "quorate.tally",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		t := new(tally)
		return t, t.MergeNewer(value)
	},
}

func (t tally) encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, t.present), t.last)
}

func (t *tally) MergeNewer(value []byte) error {
	r := codec.NewReader(value)
	t.present, t.last = t.present+r.Uvarint(), max(t.last, r.Uvarint())
	return r.Close()
}

func (t *tally) MergeOlder(value []byte) error          { return t.MergeNewer(value) }
func (t *tally) Finish(bool) ([]byte, io.Closer, error) { return t.encode(), nil, nil }

// countBatches returns how many batches the store holds, if none is lost.
func countBatches(index *view, synced uint64) (uint64, error) {
	var t tally
	value, err := index.entry([]byte(keyTally))
	if value != nil {
		err = classify(t.MergeNewer(value))
	}
	if want := max(t.last, synced); err == nil && t.present != want {
		err = damage("the state has %d of its %d batches", t.present, want)
	}
	return t.last, err
}

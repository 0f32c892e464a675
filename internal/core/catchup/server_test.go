package catchup

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// counter counts the keys and the records that are read through it.
type counter struct {
	store.Reader
	store.Log
	reads int
}

func (c *counter) Close() error { return nil }

func (c *counter) Scan(from, to []byte, each func(key, value []byte) bool) error {
	return c.Reader.Scan(from, to, func(key, value []byte) bool {
		c.reads++
		return each(key, value)
	})
}

func (c *counter) Read(from uint64, each func(key uint64, record []byte) bool) error {
	return c.Log.Read(from, func(key uint64, record []byte) bool {
		c.reads++
		return each(key, record)
	})
}

// A short id names a range that all the longer keys sort into, though none of them is in its segment.
func TestAMadeUpSegmentCostsNoScanOfTheState(t *testing.T) {
	disk, batch := memstore.New(), new(store.Batch)
	for page := range uint64(2000) {
		batch.Set(binary.BigEndian.AppendUint64([]byte{0x18, 0, 0}, page), []byte("a page of records"))
	}
	check(disk.State.Write(batch))
	check(checkpoint.Index(disk.State))
	state := &counter{Reader: disk.State}
	data, err := (&pin{state: state}).chunk(Query{Subject: Segments, Segments: slices.Repeat([]string{"\x18\x00"}, maxSegments)}, 2<<20, func() {})
	if err != nil || len(data) > 0 || state.reads > 0 {
		t.Errorf("one query read %d pages, for %d bytes (%v)", state.reads, len(data), err)
	}
}

func TestServingAManifestReadsItAboutOnce(t *testing.T) {
	const segments, size = 200_000, 2 << 20
	disk, batch := memstore.New(), new(store.Batch)
	for segment := range uint64(segments) {
		batch.Set(binary.BigEndian.AppendUint64([]byte{0x18, 0, 0}, 64*segment), []byte("a page of records"))
	}
	check(disk.State.Write(batch))
	check(checkpoint.Index(disk.State))
	state, chunks := &counter{Reader: disk.State}, 0
	frozen := &pin{state: state}
	outline, err := frozen.chunk(Query{Subject: Outline}, size, nil)
	check(err)
	served := 0
	for rows := codec.NewReader(codec.NewReader(outline).Bytes(size)); rows.Len() > 0; chunks++ {
		data, err := frozen.chunk(Query{Subject: Branches, Segments: []string{string(rows.Bytes(checkpoint.MaxKey))}}, size, nil)
		check(err)
		served += len(data)
		rows.Uvarint()
		rows.Take(32)
	}
	if served < 32*segments || state.reads > 2*segments {
		t.Errorf("%d chunks of a manifest of %d entries read %d", chunks, segments, state.reads)
	}
}

func TestHistoryInFormat1IsNotSearched(t *testing.T) {
	log := &counter{Log: memstore.New().History}
	for epoch := range uint64(2000) {
		check(log.Append(1+epoch, binary.AppendUvarint(nil, 1+epoch)))
	}
	chunk, err := historyChunk(log, chunker{size: 2 << 20, latest: Certified{Epoch: 3000}, last: new(Certified), next: 1})
	if err != nil || chunk != nil || log.reads > 1 {
		t.Errorf("one query read %d records, for %d bytes (%v)", log.reads, len(chunk), err)
	}
}

// Certificates are stored once for each checkpoint, which among many treasuries is many chunks.
func TestServingHistoryReadsItAboutTwice(t *testing.T) {
	const epochs, apart = 1000, 500
	log := &counter{Log: memstore.New().History}
	for epoch := uint64(1); epoch <= epochs; epoch++ {
		r := &Record{Epoch: order.Epoch{Round: epoch}, Step: Step{Order: [32]byte{byte(epoch), byte(epoch >> 8)}}}
		check(log.Append(epoch, r.Append(nil)))
		if epoch%apart == 0 {
			check((&Certified{Epoch: epoch, Certificate: receipt.Certificate{Statements: make([]receipt.Statement, epoch/apart)}}).Store(log))
		}
	}
	last := new(Certified)
	serve := func(from store.Log, next uint64, last *Certified) []byte {
		chunk, err := historyChunk(from, chunker{size: 10 * minRecord, latest: Certified{Epoch: epochs + 1}, last: last, next: next})
		check(err)
		return chunk
	}
	expectAsAfresh := func(next uint64) {
		if chunk := serve(log, next, last); chunk == nil || !bytes.Equal(chunk, serve(log.Log, next, new(Certified))) {
			t.Fatalf("the chunk from epoch %d differs after another", next)
		}
	}
	for last.Epoch < epochs-20 {
		expectAsAfresh(last.Epoch + 1)
	}
	if log.reads > 3*epochs {
		t.Errorf("%d epochs took %d reads", epochs, log.reads)
	}
	for _, next := range []uint64{700, 300, 300, 295, 1, 490, 495, 500} {
		expectAsAfresh(next)
	}
}

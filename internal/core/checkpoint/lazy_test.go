package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
)

func wholeManifest(state store.Reader) (entries []byte) {
	check(state.Scan([]byte(prefixManifest), endOf(prefixManifest), func(_, entry []byte) bool {
		entries = append(entries, entry...)
		return true
	}))
	return entries
}

// scanCounter counts the keys that scans visit.
type scanCounter struct {
	store.KV
	keys int
}

func (c *scanCounter) Scan(from, to []byte, each func(key, value []byte) bool) error {
	return c.KV.Scan(from, to, func(key, value []byte) bool {
		c.keys++
		return each(key, value)
	})
}

func segmentKey(n int) []byte {
	return binary.BigEndian.AppendUint64([]byte{0x18, 0, 0}, segmentKeys*uint64(n))
}

// oldDisk has a page in each of many segments, and a table of branches.
func oldDisk(segments int) *scanCounter {
	batch := new(store.Batch)
	for n := range segments {
		batch.Set(segmentKey(n), []byte("page"))
	}
	disk := &scanCounter{KV: indexed(batch).State}
	check(must(Open(disk)).Commit(0, []byte("a certificate"), new(store.Batch)))
	disk.keys = 0
	return disk
}

func (s *Store) inMemory() (segments int) {
	for _, b := range s.manifest.branches {
		segments += len(b.segments)
	}
	return segments
}

func (s *Store) step(certificate string, change func(*store.Batch)) {
	var b store.Batch
	change(&b)
	check(s.Write(&b))
	s.Seal()
	check(s.Commit(1, []byte(certificate), new(store.Batch)))
}

func TestAnOldManifestStaysOnTheDisk(t *testing.T) {
	const segments = 20 << 10
	disk := oldDisk(segments)
	s := must(Open(disk))
	if disk.keys > 100 {
		t.Errorf("a start read %d keys", disk.keys)
	}
	s.step("1", func(b *store.Batch) { b.DeleteRange(segmentKey(1500), segmentKey(segments-1500)) })
	if disk.keys > 3<<10 {
		t.Errorf("dropping most segments read %d keys", disk.keys)
	}
	for n := range restAfter + 1 {
		s.step(fmt.Sprint(n), func(b *store.Batch) { b.Set(segmentKey(segments+n), nil) })
	}
	if got := s.inMemory(); got != restAfter+1 {
		t.Errorf("%d entries are in memory", got)
	}
	if stored := must(loadEntries(disk, prefixManifest)).Summary(); stored != s.Summary() {
		t.Errorf("the disk's entries have the summary %v", stored)
	}
}

// Branches of four lengths interleave, rest and wake, with checkpoints waiting to be committed. In between the
// disk is restarted, and changed by a program that ignores the table.
func TestALazyManifestAgreesWithAWholeOne(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	key := func() []byte {
		key := []byte{byte(1 + rng.IntN(6))}
		for range rng.IntN(4) {
			key = append(key, []byte{0, 1, 64, 255}[rng.IntN(4)])
		}
		return key
	}
	disk, plain := indexed().State, memstore.New().State
	s := must(Open(disk))
	for step := range 3000 {
		var b store.Batch
		switch n := rng.IntN(40); {
		case n == 0:
			b.DeleteRange(key(), key())
		case n < 8:
			b.Delete(key())
		case step/300%2 == 0 || n < 12:
			b.Set(key(), key())
		}
		check(errors.Join(s.Write(&b), plain.Write(&b)))
		if rng.IntN(4) == 0 {
			continue
		}
		s.Seal()
		whole := new(store.Batch)
		for key, value := range contents(plain) {
			whole.Set([]byte(key), []byte(value))
		}
		want := indexed(whole).State
		if s.Summary() != must(loadEntries(want, prefixManifest)).Summary() {
			t.Fatalf("step %d: the summary differs", step)
		}
		check(s.Commit(rng.IntN(len(s.layers)), fmt.Append(nil, step), new(store.Batch)))
		if len(s.layers) > 1 {
			continue
		}
		if !bytes.Equal(wholeManifest(disk), wholeManifest(want)) {
			t.Fatalf("step %d: the disk's manifest differs", step)
		}
		if !must((&lazyManifest{disk: disk}).readTable()) {
			t.Fatalf("step %d: the table doesn't count", step)
		}
		if rng.IntN(150) == 0 {
			b.Reset()
			b.Set(key(), []byte("by another program"))
			check(errors.Join(disk.Write(&b), plain.Write(&b), Index(disk)))
			b.Reset()
			setStatus(&b, Whole, []byte("its certificate"))
			check(disk.Write(&b))
		} else if rng.IntN(100) > 0 {
			continue
		}
		s = must(Open(disk))
	}
}

func TestAWrongTableIsMadeAgainAndAWrongEntryIsDamage(t *testing.T) {
	disk, b := oldDisk(3<<10), new(store.Batch)
	want := must(Open(disk)).Summary()
	b.Delete([]byte(prefixBranch + prefixOf(string(segmentKey(0)))))
	check(disk.Write(b))
	s := must(Open(disk))
	if s.Summary() != want {
		t.Error("a lost row changed the summary")
	}
	b.Reset()
	storeEntry(b, prefixManifest, Segment{ID: string(segmentKey(7))})
	check(disk.Write(b))
	b.Reset()
	b.Set(segmentKey(8), nil)
	if err := s.Write(b); !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("a change beside a lost entry gives %v", err)
	}
}

func TestAManifestIsTheSameInAnyParts(t *testing.T) {
	disk, rng := oldDisk(10_000), rand.New(rand.NewPCG(7, 8))
	whole, reader := wholeManifest(disk), new(ManifestReader)
	check(reader.open(disk))
	for range 100 {
		from, size := rng.IntN(len(whole)+1000), 1+rng.IntN(100_000)
		offset, prefixes := uint64(from), []string(nil)
		for _, b := range reader.branches.branches {
			if prefixes == nil && offset >= b.size {
				offset -= b.size
			} else {
				prefixes = append(prefixes, b.prefix)
			}
		}
		if got := must(reader.ReadBranches(disk, prefixes, offset, size)); !bytes.Equal(got, whole[min(from, len(whole)):min(from+size, len(whole))]) {
			t.Fatalf("%d bytes from %d differ", size, from)
		}
	}
}

func TestACopyOfAnOldStateReadsOnlyWhatDiffers(t *testing.T) {
	const segments = 50 << 10
	source, disk := oldDisk(segments), oldDisk(segments)
	s := must(Open(source))
	s.step("later", func(b *store.Batch) {
		b.DeleteRange(segmentKey(2<<10), segmentKey(3<<10))
		b.Set(segmentKey(segments), []byte("new"))
	})
	var reader ManifestReader
	c := must(NewCopy(disk, must(DecodeOutline(must(reader.ReadOutline(source, 0, 1<<20)), s.Summary()))))
	if missing := must(c.Missing()); len(missing) > 0 || len(c.Unlisted()) != 1 {
		t.Fatalf("%d segments and %d branches are wanted", len(missing), len(c.Unlisted()))
	}
	check(c.List(must(reader.ReadBranches(source, []string{c.Unlisted()[0].Prefix}, 0, 1<<20))))
	for _, s := range must(c.Missing()) {
		check(c.Put(s, must(AppendSegment(nil, source, s.ID))))
	}
	check(c.Install([]byte("later")))
	if must(Open(disk)).Summary() != s.Summary() || source.keys > 3<<10 || disk.keys > 6<<10 {
		t.Errorf("the source read %d keys, and the copier %d", source.keys, disk.keys)
	}
	if !bytes.Equal(wholeManifest(disk), wholeManifest(source)) {
		t.Error("the manifests differ")
	}
}

// An empty disk keeps only a part of an old manifest in memory, and finds its place again after a restart.
func TestACopyToAnEmptyDiskListsAPartAtATime(t *testing.T) {
	source, disk := oldDisk(45<<10+2), memstore.New().State
	check(copyFrom(source, disk, 2500))
	var reader ManifestReader
	c := must(NewCopy(disk, must(DecodeOutline(must(reader.ReadOutline(source, 0, 1<<20)), must(Open(source)).Summary()))))
	must(c.Missing())
	if wanted := c.Unlisted(); len(wanted) > 41 || wanted[0].Prefix != prefixOf(string(segmentKey(2500))) {
		t.Errorf("%d branches are wanted, from %x on", len(wanted), wanted[0].Prefix)
	}
}

// scatteredKey is alone in its branch.
func scatteredKey(n int) []byte {
	return binary.BigEndian.AppendUint64([]byte{0x18, 0, 0}, uint64(n)*0x9e3779b97f4a7c15)
}

func TestScatteredKeysLeaveFewBranchesAwakeAndGoInOneRange(t *testing.T) {
	const steps, each = 40, 500
	disk := oldDisk(0)
	s := must(Open(disk))
	empty := s.Summary()
	for step := range steps {
		s.step(fmt.Sprint(step), func(b *store.Batch) {
			for n := range each {
				b.Set(scatteredKey(step*each+n), []byte("page"))
			}
		})
		if got := s.inMemory(); got > maxAwake {
			t.Fatalf("%d entries are in memory", got)
		}
	}
	disk.keys = 0
	if must(Open(disk)).Summary() != s.Summary() || disk.keys > steps*each+maxAwake {
		t.Errorf("a start read %d keys", disk.keys)
	}

	var drop store.Batch
	drop.DeleteRange([]byte{0x18}, []byte{0x19})
	check(s.Write(&drop))
	if size := s.layers[len(s.layers)-1].index.Len(); size > 1000 {
		t.Errorf("dropping them takes a write of %d bytes", size)
	}
	s.step("last", func(*store.Batch) {})
	if s.Summary() != empty || len(wholeManifest(disk)) > 0 || !must((&lazyManifest{disk: disk}).readTable()) {
		t.Error("something is left of them")
	}
}

package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
)

func logKey(n int) []byte { return []byte{'l', 'o', 'g', byte(n >> 8), byte(n)} }

// settledDisk has four segments with a page in every second slot, of which so many are settled.
func settledDisk(settled int) *memstore.Disk {
	var b store.Batch
	for n := 0; n < 4*segmentKeys; n += 2 {
		b.Set(logKey(n), logKey(n))
	}
	Settled{{From: string(logKey(0)), To: string(logKey(settled*segmentKeys + 5))}}.Declare(&b)
	return indexed(&b)
}

func absentIDs(state store.Reader) (ids []string) {
	check(Absences(state, func() {}, func(s Segment) { ids = append(ids, s.ID) }))
	return ids
}

func evictAll(disk store.KV) {
	for n := range 4 {
		check(Evict(disk, []Segment{must(Listed(disk, string(logKey(n*segmentKeys))))}))
	}
}

func TestAnAbsentPageIsAnErrorUntilItIsRecalled(t *testing.T) {
	disk := settledDisk(2).State
	first := must(Listed(disk, string(logKey(0))))
	data, s := must(AppendSegment(nil, disk, first.ID)), must(Open(disk))
	require.Nil(t, must(s.Get(logKey(3))))
	evictAll(disk)
	require.Equal(t, []string{string(logKey(0)), string(logKey(64))}, absentIDs(disk))
	require.Equal(t, logKey(128), must(s.Get(logKey(128))), "a segment with a key that is not settled stays")
	for _, n := range []int{2, 3} {
		_, err := s.Get(logKey(n))
		require.Equal(t, &Absent{Segment: first, Slot: byte(n)}, err)
	}
	s.Recalled.Add(first, data)
	require.Equal(t, logKey(2), must(s.Get(logKey(2))))
	require.Nil(t, must(s.Get(logKey(3))))
}

// eagerReader counts all pages in the range of a scan, since the real store reads ahead.
type eagerReader struct {
	store.Reader
	pages int
}

func (r *eagerReader) Scan(from, to []byte, each func(key, value []byte) bool) error {
	check(r.Reader.Scan(from, to, func(key, _ []byte) bool {
		if key[0] == logKey(0)[0] {
			r.pages++
		}
		return true
	}))
	return r.Reader.Scan(from, to, each)
}

// It runs beside payments, after each start and every hour.
func TestLookingForAbsencesReadsAPageOfEachSegmentAndRests(t *testing.T) {
	const segments = 4 * probesInStep
	var b store.Batch
	for n := range segments * segmentKeys {
		if n != (segments-1)*segmentKeys {
			b.Set(logKey(n), logKey(n))
		}
	}
	Settled{{From: string(logKey(0)), To: string(logKey(segments * segmentKeys))}}.Declare(&b)
	disk := indexed(&b).State
	evicted := []Segment{must(Listed(disk, string(logKey((segments-3)*segmentKeys))))}
	check(Evict(disk, evicted))
	var absent []Segment
	reader, rests := &eagerReader{Reader: disk}, 0
	check(Absences(reader, func() { rests++ }, func(s Segment) { absent = append(absent, s) }))
	require.Equal(t, evicted, absent)
	require.GreaterOrEqual(t, rests, 3)
	require.Less(t, reader.pages-segments*segmentKeys, 2*segments, "pages read after the first scan")
}

func TestOnlyASettledSegmentMayLackItsPages(t *testing.T) {
	disk := settledDisk(2).State
	summary := must(Open(disk)).Summary()
	evictAll(disk)
	var b store.Batch
	dropPages(&b, string(logKey(128)))
	check(disk.Write(&b))
	require.Equal(t, []string{string(logKey(128))}, must(Scrub(disk, "", 1<<30)).Damaged)
	check(Audit(disk, summary))
	require.Equal(t, map[string]Harm{string(logKey(128)): Wrong}, must(Damaged(disk)))
}

func TestNothingIsEvictedOnTheWordOfADamagedPage(t *testing.T) {
	disk := settledDisk(1).State
	var b store.Batch
	b.Set([]byte(keySettled), everything().encode())
	check(disk.Write(&b))
	require.True(t, store.IsBadValue(Evict(disk, []Segment{must(Listed(disk, string(logKey(128))))})))
}

func TestACopyOmitsJustWhatItsTargetHasSettled(t *testing.T) {
	evicted := func() *memstore.Disk {
		disk := settledDisk(3)
		evictAll(disk.State)
		return disk
	}
	for name, begin := range map[string]func() *memstore.Disk{
		"empty":        memstore.New,
		"another":      func() *memstore.Disk { return indexed(pageAt(0, "other")) },
		"more settled": evicted,
		"disowned": func() *memstore.Disk {
			disk, b := evicted(), new(store.Batch)
			Disown(b)
			check(disk.State.Write(b))
			return disk
		},
	} {
		for _, interrupted := range []bool{false, true} {
			disk, source := begin().State, settledDisk(1).State
			if evictAll(source); interrupted {
				check(copyFrom(settledDisk(3).State, disk, 1))
			}
			check(copyFrom(source, disk, 100))
			require.Equal(t, contents(source), contents(disk), name)
			require.Equal(t, []string{string(logKey(0))}, absentIDs(disk), name)
			require.Equal(t, must(Open(source)).Summary(), must(ListedSummary(disk)), name)
		}
	}
}

func TestASuppliedPageOutlastsTheSegmentsThatArriveAfterIt(t *testing.T) {
	disk := settledDisk(2).State
	data, s := must(AppendSegment(nil, disk, string(logKey(0)))), must(Open(disk))
	evictAll(disk)
	var lacked *Absent
	_, err := s.Get(logKey(2))
	require.ErrorAs(t, err, &lacked)
	s.Recalled.Supply(lacked, data)
	for i := range byte(3) {
		s.Recalled.Add(Segment{Hash: [32]byte{i}}, make([]byte, recalledBytes))
	}
	require.Equal(t, logKey(2), must(s.Get(logKey(2))))
}

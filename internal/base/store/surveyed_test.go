package store

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStartGoesOnFromTheLastSurvey(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	f, c := openChurn(t, disk)
	s := f.State.(*diskKV)
	for s.reclaimer.surveyed == 0 {
		c.run(t, s, 100)
		s.reclaimer.Wait()
	}
	check(t, s.flushIndex())
	check(t, f.Close())
	again, _ := openChurn(t, disk)
	if got := again.State.(*diskKV).reclaimer.surveyed; got != s.reclaimer.surveyed {
		t.Errorf("the last survey was at volume %d, and a start takes %d", s.reclaimer.surveyed, got)
	}
	check(t, again.Close())
}

func TestFillingAStoreStartsNoSurveyAndKeepsItsTablesApart(t *testing.T) {
	t.Parallel()
	f, err := Open("/data", small(t, vfs.NewMem()))
	check(t, err)
	s, page := f.State.(*diskKV), make([]byte, 4*MaxInline)
	var b Batch
	write := func(n uint32, fills bool) {
		b.Reset()
		if fills {
			b.Fills()
		}
		b.Set(binary.BigEndian.AppendUint32([]byte{1}, n), page)
		check(t, s.Write(&b))
	}
	n := uint32(0)
	for ; s.volumes.end().volume < 5; n++ {
		write(n, true)
	}
	check(t, s.flushIndex())
	s.reclaimer.Wait()
	if s.reclaimer.surveyed != 0 {
		t.Errorf("it was surveyed at volume %d", s.reclaimer.surveyed)
	}
	levels, err := s.db.SSTables()
	check(t, err)
	for _, table := range slices.Concat(levels...) {
		if table.Smallest.UserKey[0] != table.Largest.UserKey[0] {
			t.Errorf("a table goes from %q to %q", table.Smallest.UserKey, table.Largest.UserKey)
		}
	}
	for ; s.volumes.end().volume < 6; n++ {
		write(n, false)
	}
	s.reclaimer.Wait()
	if s.reclaimer.surveyed == 0 {
		t.Error("no survey follows")
	}
	check(t, f.Close())
}

package store

import (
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

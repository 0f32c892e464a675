package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// After each sync the power goes, and the mark's file is lost. So is the last sync's record, in each way, or it is not.
func TestALogWithoutItsMarkIsBoundedOnlyIfItsEndIsWhole(t *testing.T) {
	t.Parallel()
	live := vfs.NewCrashableMem()
	l := newLog(t, live)
	bounded := 0
	for key := range uint64(43) {
		check(t, l.write(l.spill))
		before := l.last
		l.Note(10 * key)
		fill(t, l, key)
		l.background.Wait()
		path := segmentPath("/log", before.number)
		for name, harm := range map[string]func(*vfs.MemFS){
			"none":    func(*vfs.MemFS) {},
			"restart": func(disk *vfs.MemFS) { check(t, reopenLog(t, disk).Close()) },
			"zeros":   func(disk *vfs.MemFS) { zero(t, disk, path, int(before.size), segmentSize) },
			"cut":     func(disk *vfs.MemFS) { check(t, writeFile(disk, path, contentOf(t, disk, path)[:before.size])) },
			"gone":    func(disk *vfs.MemFS) { check(t, disk.Remove(path)) },
		} {
			disk := live.CrashClone(vfs.CrashCloneCfg{})
			harm(disk)
			check(t, disk.Remove("/log/"+markFile))
			s, whole := salvage(t, disk, anyRecord), name == "none" || name == "restart"
			if !s.forgot && (!whole || s.gaps != Bounds{key, 10 * key}) || whole && s.forgot && l.last.number == before.number {
				t.Errorf("%s after record %d: %+v", name, key, s)
			}
			if !s.forgot {
				bounded++
			}
		}
	}
	if check(t, l.Close()); bounded < 60 || l.last.number < 3 {
		t.Errorf("%d were bounded, in %d segments", bounded, l.last.number)
	}
}

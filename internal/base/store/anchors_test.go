package store

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// linkAway moves a part of home/data to home/disk, and leaves a link to it.
func linkAway(t *testing.T, home, part string) {
	link := filepath.Join(home, "data", part)
	check(t, errors.Join(os.Rename(link, home+"/disk"), os.Symlink(home+"/disk", link)))
}

// dieAtEachName runs work on copies of home/sound that have a part linked away. The process dies at each
// rename or removal in turn, from its first swap on, and judge gets what is left.
func dieAtEachName(t *testing.T, home, part string, work func(dir string, o Options) error, judge func(dir, when string)) {
	for names, done := 0, false; !done; names++ {
		shell(t, home, "rm -rf data disk; cp -r sound data")
		linkAway(t, home, part)
		err := work(home+"/data", small(t, dieAfterNames(names)))
		if done = err == nil; !done && !errors.Is(err, syscall.EIO) {
			t.Fatalf("after %d names: %v", names, err)
		}
		judge(home+"/data", fmt.Sprintf("after %d names", names))
	}
}

func dieAfterNames(names int) vfs.FS {
	var mu sync.Mutex
	swapping := false
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		swapping = swapping || op.Kind == errorfs.OpRename && (strings.HasSuffix(op.Path, draftDir) || strings.HasSuffix(op.Path, freshSuffix))
		if swapping && (op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpRemoveAll || op.Kind == errorfs.OpMkdirAll) {
			names--
		}
		if names < 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EIO
		}
		return nil
	}))
}

func blocksIn(t *testing.T, dir string) string {
	f, err := Open(dir, small(t, vfs.Default))
	check(t, err)
	keys, err := keysIn(f.Blocks)
	check(t, errors.Join(err, f.Close()))
	return fmt.Sprint(keys)
}

// The operator goes back to the earlier release after the crash, whenever that would not refuse the folder.
func TestACrashInTheSwitchOfALinkedDiskLosesNothingThatCameAfter(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"current", "current/blocks"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			home := t.TempDir()
			runOn(t, home+"/sound")
			makeEarlier(t, vfs.Default, home+"/sound", 3)
			dieAtEachName(t, home, part, func(dir string, o Options) error {
				f, err := Open(dir, o)
				if err != nil {
					return err
				}
				return f.Close()
			}, func(dir, when string) {
				want := "[1]"
				if format, err := readFormat(vfs.Default, DiskDir(dir)+"/FORMAT"); err != nil {
					t.Fatalf("%s nothing keeps the earlier release off half a disk: %v", when, err)
				} else if format < formatVersion {
					l, err := openLog(vfs.Default, DiskDir(dir)+"/blocks", segmentSize)
					check(t, err)
					check(t, errors.Join(l.Append(7, recordFor(7)), l.Close()))
					want = "[1 7]"
				}
				if got := blocksIn(t, dir); got != want {
					t.Fatalf("%s the blocks are %s, not %s", when, got, want)
				}
			})
		})
	}
}

func TestACrashInTheRepairOfALinkedPartLosesNothing(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"current/state", "current/blocks"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			home := t.TempDir()
			f, err := Open(home+"/sound", small(t, vfs.Default))
			check(t, err)
			check(t, errors.Join(raise(f.State, "kept"), f.Blocks.Append(1, recordFor(1)), f.Close()))
			check(t, os.Remove(filepath.Join(home, "sound", part, markFile)))
			repair := func(dir string, o Options) error {
				_, err := Salvage(dir, o, func(Facts) uint64 { return 0 })
				return err
			}
			dieAtEachName(t, home, part, repair, func(dir, when string) {
				check(t, repair(dir, small(t, vfs.Default)))
				f, err := Open(dir, small(t, vfs.Default))
				check(t, err)
				defer release(f)
				if keys, _ := keysIn(f.Blocks); len(keys) != 1 || !has(t, f.State, "kept") {
					t.Fatalf("%s the block or the key is gone", when)
				}
			})
		})
	}
}

// It may have room for only one, and by then the earlier release no longer opens it.
func TestASwitchPutsNoSecondDiskOnALinkedOne(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	earlierFolder(t, vfs.Default, home+"/data")
	linkAway(t, home, currentDir)
	f, err := Open(home+"/data", small(t, vfs.Default))
	check(t, err)
	defer release(f)
	disks := func(dir string) (n int) {
		for path := range filesUnder(t, vfs.Default, dir) {
			n += strings.Count(path, formatFile)
		}
		return n
	}
	if all, linked := disks(home+"/data"), disks(home+"/disk"); all != 2 || linked != 1 {
		t.Errorf("there are %d disks, and %d behind the link", all, linked)
	}
	if check(t, f.DropReplaced()); disks(home+"/data") != 1 {
		t.Error("the replaced disk stays")
	}
}

func TestALinkThatLeadsNowhereIsNoDamage(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"current", "current/state", "current/blocks", "current/history"} {
		home := t.TempDir()
		runOn(t, home+"/data")
		linkAway(t, home, part)
		check(t, os.Rename(home+"/disk", home+"/unplugged"))
		before := filesUnder(t, vfs.Default, home+"/data")
		_, err := Open(home+"/data", small(t, vfs.Default))
		if errors.Is(err, ErrCorrupt) || !strings.Contains(fmt.Sprint(err), part+" is a link") || !maps.Equal(before, filesUnder(t, vfs.Default, home+"/data")) {
			t.Errorf("without %s, the folder has changed or the error is %v", part, err)
		}
	}
}

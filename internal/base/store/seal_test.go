package store

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/birth"
)

func shell(t *testing.T, dir, script string) {
	t.Helper()
	if _, err := exec.LookPath("rsync"); err != nil && strings.Contains(script, "rsync") {
		t.Skip("rsync is not installed")
	}
	command := exec.Command("sh", "-ec", script)
	command.Dir = dir
	if said, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, said)
	}
}

// runOn adds a block to a folder, and reports whether that knew itself for a copy.
func runOn(t *testing.T, dir string) bool {
	f, err := Open(dir, small(t, vfs.Default))
	check(t, err)
	check(t, errors.Join(f.Blocks.Append(1, recordFor(1)), f.Close()))
	return f.Facts.Get(Copied) != nil
}

func TestARestoredFolderKnowsThatItIsACopy(t *testing.T) {
	t.Parallel()
	for _, way := range []struct{ save, restore string }{
		{"cp -r data backup", "rm -r data; cp -r backup data"},
		{"cp -a data backup", "rm -r data; mv backup data"},
		{"cp -a data backup", "cp -a backup/. data"},
		{"cp -al data backup", "rm -r data/current; cp -al backup/current data"},
		{"cp -a data backup", "cd data/current; rm -r state blocks history; cp -a ../../backup/current/[a-z]* ."},
		{"cp -a data backup", "cp -a backup/current/[a-z]* data/current"},
		{"tar cf backup --exclude SEAL data", "find data -type f -delete; tar xf backup"},
		{"tar cf backup data", "tar xf backup"},
		{"tar cf backup data", "tar xf backup --overwrite"},
		{"rsync -a data/ backup; sleep 1", "rsync -a --delete backup/ data"},
		{"rsync -a data/ backup; sleep 1", "rsync -a --inplace backup/ data"},
	} {
		t.Run(way.restore, func(t *testing.T) {
			t.Parallel()
			home := t.TempDir()
			runOn(t, home+"/data")
			if shell(t, home, way.save); runOn(t, home+"/data") {
				t.Fatal("the original passes for a copy")
			}
			shell(t, home, way.restore)
			_, err := Salvage(home+"/data", Options{}, func(Facts) uint64 { return 0 }) // it may be a mixture of old and new
			if check(t, err); !runOn(t, home+"/data") {
				t.Fatal("the copy passes for the original")
			}
			if !runOn(t, home+"/data") {
				t.Error("it does after a restart")
			}
		})
	}
}

func TestAnOriginalStaysOne(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	runOn(t, home+"/first")
	for _, script := range []string{
		"mv first data", "chmod -R g+r data; chown -R $(id -u) data", "find data -exec touch {} +",
		"echo damaged > data/current/SEAL", "rm data/current/SEAL",
	} {
		if shell(t, home, script); runOn(t, home+"/data") {
			t.Fatalf("it passes for a copy after %s", script)
		}
	}
}

// No start or stop comes between the backup and the crash.
func TestTheSealOfARunningFolderMovesOnWithItsBlocks(t *testing.T) {
	t.Parallel()
	f, err := Open(t.TempDir(), small(t, vfs.Default))
	check(t, err)
	defer release(f)
	saved := contentOf(t, vfs.Default, f.seal.paths[0])
	check(t, errors.Join(f.Blocks.Append(1, recordFor(1)), f.Blocks.Sync()))
	for deadline := time.Now().Add(time.Minute); bytes.HasPrefix(contentOf(t, vfs.Default, f.seal.paths[0]), saved); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the seal stays")
		}
	}
	check(t, os.WriteFile(f.seal.paths[0], saved, 0o600))
	if broken, err := f.seal.broken(); !broken {
		t.Errorf("the old seal fits: %v", err)
	}
}

func TestASealThatCannotBeReadIsNotTakenForSound(t *testing.T) {
	t.Parallel()
	folder := t.TempDir() // in the seal's place, since root can read any file
	check(t, os.WriteFile(folder+"/file", nil, 0o600))
	if _, err := isBrokenSeal(folder); err == nil {
		t.Error("the error is dropped")
	}
}

func TestAGenerationTellsACopyWhereThereIsNoTimeOfBirth(t *testing.T) {
	t.Parallel()
	own := birth.Mark{Inode: 12, Generation: 2}
	for stored, want := range map[birth.Mark]bool{own: false, {Inode: 12}: false, {Inode: 13}: true, {Inode: 12, Generation: 1}: true} {
		if got := isAnothers(stampOf(stored), own); got != want {
			t.Errorf("%+v is another's: %v", stored, got)
		}
	}
}

func TestACopyFromJustBeforeACrashKnowsThatItIsOne(t *testing.T) {
	t.Parallel()
	needRoom(t)
	f, err := Open(t.TempDir(), small(t, vfs.Default))
	check(t, err)
	defer release(f)
	f.seal.renewer.soon(func() { <-f.seal.closing }) // the rest after a renewal
	path := f.seal.paths[0] + tripwireSuffix
	saved := contentOf(t, vfs.Default, path)
	check(t, errors.Join(f.Blocks.Append(1, recordFor(1)), f.Blocks.Sync(), os.WriteFile(path, saved, 0o600)))
	if broken, err := f.seal.broken(); !broken {
		t.Errorf("a later block is synced, and the copy's seal still fits: %v", err)
	}
}

// passesAfterACrash takes a copy between two blocks with no renewal, and reports whether the seals fit once it is put back.
func passesAfterACrash(t *testing.T, save, restore string, prepare ...func(*Folder)) bool {
	home := t.TempDir()
	f, err := Open(home+"/data", small(t, vfs.Default))
	check(t, err)
	defer release(f)
	f.seal.renewer.soon(func() { <-f.seal.closing })
	for _, step := range prepare {
		step(f)
	}
	for key, script := range []string{save, restore} {
		check(t, errors.Join(f.Blocks.Append(uint64(key), recordFor(1)), f.Blocks.Sync()))
		shell(t, home, script)
	}
	broken, err := f.seal.broken()
	check(t, err)
	return !broken
}

func needRoom(t *testing.T) {
	file, err := os.Create(t.TempDir() + "/file")
	check(t, err)
	defer release(file)
	reserve(file, tripwireRoom)
	if w, _ := findTripwire(file.Name()); w.space == 0 {
		t.Skip("the file system reserves no room")
	}
}

// Damage that shortens a tripwire frees its room too.
func TestATripwireThatIsCutShortMakesNoCopy(t *testing.T) {
	t.Parallel()
	needRoom(t)
	path := t.TempDir() + "/" + sealFile
	check(t, new(seal).write(path, armTripwire))
	for size := len(contentOf(t, vfs.Default, path)) - 1; size >= 0; size-- {
		check(t, os.Truncate(path, int64(size)))
		if broken, err := isTripped(path); broken || err != nil {
			t.Errorf("with %d bytes it is broken: %v (%v)", size, broken, err)
		}
	}
}

func TestARenumberedFolderIsKnownByItsBirth(t *testing.T) {
	t.Parallel()
	own := birth.Mark{Inode: 12, Born: 5, Renumbered: true}
	if isAnothers(stampOf(birth.Mark{Inode: 13, Born: 5}), own) || !isAnothers(stampOf(birth.Mark{Inode: 12, Born: 4}), own) {
		t.Error("it is known by its number")
	}
}

func TestEachBlockMovesTheSealOn(t *testing.T) {
	t.Parallel()
	needRoom(t)
	if !passesAfterACrash(t, "cp -a data backup", "chmod -R g+r data; chown -R $(id -u) data") {
		t.Error("the original passes for a copy")
	}
	for restore, save := range map[string]string{
		"cp -a backup/. data": "cp -a data backup", "tar xf backup --overwrite": "tar cf backup data",
		"rsync -aX --delete backup/ data": "rsync -aX data/ backup", "rsync -a --inplace backup/ data": "rsync -a data/ backup",
		"rsync -ac --delete backup/ data": "rsync -a data/ backup",
	} {
		t.Run(restore, func(t *testing.T) {
			if passesAfterACrash(t, save, restore) {
				t.Error("the copy passes for the original")
			}
		})
	}
}

// A power loss can undo all that a seal has not synced, so here it never moves on.
func TestACopyFromJustBeforeAPowerLossKnowsThatItIsOne(t *testing.T) {
	t.Parallel()
	needRoom(t)
	home := t.TempDir()
	f, err := Open(home+"/data", small(t, vfs.Default))
	check(t, err)
	defer release(f)
	shell(t, home, "mkdir copy; cp -a data/current/SEAL* copy; cp -a copy/* data/current")
	if broken, err := f.seal.broken(); !broken {
		t.Errorf("the copy passes for the original: %v", err)
	}
}

// The power loss undoes the tripwires' new dates, and so rsync skips them.
func TestACopyThatRsyncPutsBackAfterAPowerLossKnowsThatItIsOne(t *testing.T) {
	t.Parallel()
	shell(t, t.TempDir(), "rsync --version")
	const undo = "for seal in current/SEAL-OPEN current/blocks/SEAL-OPEN; do touch -r backup/$seal data/$seal; done; "
	for _, flags := range []string{"--inplace", "--delete"} { // the older date keeps it from skipping the log too
		if passesAfterACrash(t, "touch -d 2001-01-01 data/current/blocks/*; rsync -a data/ backup", undo+"rsync -a "+flags+" backup/ data") {
			t.Errorf("with %s the copy passes for the original", flags)
		}
	}
}

// The tripwire's sync may end before the mark's. Lost records beneath a sound mark are damage, which peers can mend.
func TestAnOlderMarkOrLostRecordsAloneMakeNoCopy(t *testing.T) {
	t.Parallel()
	for _, files := range []string{markFile, "*" + segmentSuffix} {
		if !passesAfterACrash(t, "cp -a data backup", "cp backup/current/blocks/"+files+" data/current/blocks") {
			t.Errorf("with an older %s the original passes for a copy", files)
		}
	}
}

func TestACopyThatIsPutBackWithItsAttributesKnowsThatItIsOne(t *testing.T) {
	t.Parallel()
	shell(t, t.TempDir(), "rsync --version")
	needRoom(t)
	if passesAfterACrash(t, "rsync -aX data/ backup", "rsync -aX --inplace backup/ data") {
		t.Error("the copy passes for the original")
	}
}

// A device takes writes, but no sync.
func TestAFailedSyncOfASealIsKept(t *testing.T) {
	t.Parallel()
	f, err := Open(t.TempDir(), small(t, vfs.Default))
	check(t, err)
	defer release(f)
	check(t, errors.Join(f.Err(), os.Symlink(os.DevNull, f.seal.paths[0]+".tmp"), f.Blocks.Append(1, recordFor(1)), f.Blocks.Sync()))
	if f.seal.renewer.Wait(); f.Err() == nil {
		t.Error("the failure is dropped")
	}
}

// A signer may go back to that release, which takes any other text for damage.
func TestARunningFoldersSealsAreAsRelease050ReadsThem(t *testing.T) {
	t.Parallel()
	f, err := Open(t.TempDir(), small(t, vfs.Default))
	check(t, err)
	defer release(f)
	f.seal.renewer.soon(func() { <-f.seal.closing })
	check(t, errors.Join(f.Blocks.Append(1, recordFor(1)), f.Blocks.Sync()))
	for _, path := range f.seal.paths {
		if own, err := birthmark(path); !bytes.Equal(contentOf(t, vfs.Default, path), own) {
			t.Errorf("%s holds more than its birthmark (%v)", path, err)
		}
	}
}

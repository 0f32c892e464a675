package mounts

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// mountedPoint has a file system of its own on every host. The tests only ask for its device.
const mountedPoint = "/dev"

func TestOnlyAPathUnderAListedPointThatIsNotMountedIsRefused(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	if err := errors.Join(os.Mkdir("mnt", 0o700), os.Mkdir("other", 0o700), os.Symlink("mnt", "link")); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		table, path string
		refused     bool
	}{
		{"UUID=1 @/mnt ext4 defaults 0 2", "mnt", true},
		{"# disks\n\nUUID=0 / ext4\n\thost:/b\t@/mnt/ nfs noauto,nofail\n", "mnt/a/b", true},
		{"UUID=1 @/absent ext4", "absent/a", true},
		{`UUID=1 @/my\040disk ext4`, "my disk/a", true},
		{"UUID=1 @/mnt ext4", "link/a", true},
		{"UUID=1 @/link ext4", "mnt/a", true},
		{"@/other @/mnt none ro,bind", "mnt/a", true},
		{"@ @ none bind\nUUID=1 @/mnt ext4", "mnt/a", true},
		{"@/absent/a @/mnt none bind,nofail", "mnt/a", true},
		{"@/absent " + mountedPoint + " none bind", mountedPoint + "/a", false},
		{"@/link @/mnt none rbind", "mnt/a", false},
		{"UUID=1 @/mnt ext4", "mnt2/a", false},
		{"UUID=1 @/mnt/below ext4", "mnt", false},
		{" #UUID=1 @/mnt ext4", "mnt/a", false},
		{"UUID=0 / ext4\n/swapfile none swap\nnonsense", "none/a", false},
		{"udev " + mountedPoint + " devtmpfs", mountedPoint + "/absent/a", false},
	} {
		if err := os.WriteFile("fstab", []byte(strings.ReplaceAll(c.table, "@", dir)), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := Table("fstab").Check(c.path); (err != nil) != c.refused {
			t.Errorf("with %q, %s gives %v", c.table, c.path, err)
		}
	}
	if err := Table("absent").Check("mnt"); err != nil {
		t.Errorf("without a table: %v", err)
	}
}

func TestAFolderSharesTheFileSystemOnWhichItWouldBeMade(t *testing.T) {
	dir := t.TempDir()
	if err := os.Symlink(mountedPoint, filepath.Join(dir, "link")); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]bool{".": true, "absent/a": true, "link": false, "link/absent": false} {
		if got := Shared(dir, filepath.Join(dir, path)); got != want {
			t.Errorf("%s: got %v", path, got)
		}
	}
}

func TestATableThatCannotBeReadIsNotEmpty(t *testing.T) {
	if Table(t.TempDir()).Check(".") == nil {
		t.Error("it lists nothing")
	}
}

func TestAMountUnitCountsAsALine(t *testing.T) {
	dir := t.TempDir()
	units := filepath.Join(dir, "systemd", "system")
	if err := errors.Join(
		os.MkdirAll(units, 0o700),
		os.WriteFile(filepath.Join(units, `absent-my\x2ddisk.mount`), []byte("[Mount]\nWhat=nas:/\nWhere=/absent/my-disk\n"), 0o600),
		os.WriteFile(filepath.Join(units, "dev.mount"), []byte("[Mount]\nWhat=udev\nWhere=/dev\n"), 0o600),
		os.Symlink(os.DevNull, filepath.Join(units, "absent-masked.mount")),
	); err != nil {
		t.Fatal(err)
	}
	for path, refused := range map[string]bool{"/absent/my-disk/a": true, "/absent/my": false, "/absent/masked": false, mountedPoint: false} {
		if err := Table(filepath.Join(dir, "fstab")).Check(path); (err != nil) != refused {
			t.Errorf("%s gives %v", path, err)
		}
	}
}

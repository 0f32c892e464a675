package outfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAReplacedFileKeepsItsOwner(t *testing.T) {
	const other = 1234
	path := filepath.Join(t.TempDir(), "out")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(path, other, other); err != nil {
		t.Skip("only root can give a file away:", err)
	}
	if err := StartingWith("a note", "note").WriteBytes(path, []byte("note")); err != nil {
		t.Fatal(err)
	}
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	if got := info.Sys().(*syscall.Stat_t); got.Uid != other || got.Gid != other {
		t.Errorf("it now belongs to %d:%d", got.Uid, got.Gid)
	}
}

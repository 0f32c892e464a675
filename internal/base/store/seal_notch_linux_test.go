package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quorate/internal/lab/knownbug"
)

// After a power loss, ext4 with fast_commit has left a true seal with an attribute of a far greater length.
func TestAnEarlierSealsAttributeMakesNoCopy(t *testing.T) {
	t.Parallel()
	needNotches(t)
	knownbug.Expect(t, "the original counts as a copy")
	f, err := Open(t.TempDir(), small(t, vfs.Default))
	check(t, err)
	check(t, f.Close())
	check(t, unix.Setxattr(f.seal.paths[0], notchPrefix+"82", nil, 0))
	broken, err := isBrokenSeal(f.seal.paths[0])
	if check(t, err); broken {
		t.Error("the original counts as a copy")
	}
}

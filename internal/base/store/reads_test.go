package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// One read fails, in a start or in the work after it. A sound folder must not be set aside for that.
func TestAFailedReadIsNotDamageAndLosesNothing(t *testing.T) {
	t.Parallel()
	failEachRead(t, syscall.ENOMEM)
}

// That may be a bad sector, so it counts as damage. The owner can still tell it apart, and sets nothing aside for it.
func TestAReadThatFailsOnceWithEIOLosesNothing(t *testing.T) {
	t.Parallel()
	failEachRead(t, syscall.EIO)
}

func failEachRead(t *testing.T, errno syscall.Errno) {
	const batches = 60
	fresh := vfs.NewCrashableMem()
	f, c := openChurn(t, fresh)
	c.run(t, f.State, batches)
	check(t, f.Close())
	for format, sound := range []*vfs.MemFS{churnOfFormat1(t, batches), fresh} {
		for failAt, failed := int64(1), true; failed; failAt++ {
			disk := sound.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			var reads atomic.Int64
			var what atomic.Value
			written, err := churnOn(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsRead && reads.Add(1) == failAt {
					what.Store(fmt.Sprint(op))
					return errno
				}
				return nil
			})))
			if failed = reads.Load() >= failAt; errors.Is(err, ErrCorrupt) && errno != syscall.EIO || err != nil && !errors.Is(err, errno) {
				t.Errorf("format %d, read %d, %v: %v", format+1, failAt, what.Load(), err)
			}
			f, err := Open("/data", small(t, disk))
			if err != nil {
				t.Errorf("format %d, after read %d, %v: %v", format+1, failAt, what.Load(), err)
				continue
			}
			found, err := churnIn(f.State)
			if check(t, errors.Join(err, f.Close())); found.batches < max(written, batches) {
				t.Errorf("format %d, read %d, %v: %d batches are left", format+1, failAt, what.Load(), found.batches)
			}
		}
	}
}

// churnOn opens a folder and adds to it. It returns how many batches it has then written.
func churnOn(t *testing.T, files vfs.FS) (written uint64, err error) {
	f, err := Open("/data", small(t, files))
	if err != nil {
		return 0, err
	}
	c, err := churnIn(f.State)
	for i := 0; i < 30 && err == nil; i++ {
		if err = f.State.Write(c.next()); err == nil {
			written = c.batches
		}
		f.State.(*diskKV).reclaimer.Wait()
	}
	return written, errors.Join(err, f.Close())
}

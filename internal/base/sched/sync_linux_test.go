package sched

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
)

type osFile struct{ *os.File }

func (f osFile) SyncData() error { return syscall.Fdatasync(int(f.Fd())) }

func TestASyncReportsItsErrorEitherWay(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	r, pipe, err := os.Pipe() // which can't be synced
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _, _ = file.Close(), r.Close(), pipe.Close() }()
	for _, quick := range []bool{false, true} {
		if err := (&Syncer{quick: quick}).SyncData(osFile{file}); err != nil {
			t.Errorf("quick %v: %v", quick, err)
		}
		if err := (&Syncer{quick: quick}).SyncData(osFile{pipe}); !errors.Is(err, syscall.EINVAL) {
			t.Errorf("quick %v: got %v for a pipe", quick, err)
		}
	}
}

// The call can end only after another goroutine has run, and collected garbage too.
func TestOthersRunDuringABlockingCall(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	path := filepath.Join(t.TempDir(), "lock")
	for range 20 {
		holder, err := os.Create(path)
		waiter, err2 := os.Open(path)
		if err := errors.Join(err, err2); err != nil {
			t.Fatal(err)
		}
		if err := syscall.Flock(int(holder.Fd()), syscall.LOCK_EX); err != nil {
			t.Fatal(err)
		}
		go func() {
			runtime.GC()
			_ = holder.Close()
		}()
		if _, errno := blocking(syscall.SYS_FLOCK, waiter.Fd(), syscall.LOCK_EX); errno != 0 {
			t.Fatal(errno)
		}
		_ = waiter.Close()
	}
}

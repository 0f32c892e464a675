package logsink

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const panicking = "QUORATE_TEST_PANICS"

func TestAPanicEndsTheProcessWhetherOrNotItsTraceIsRead(t *testing.T) {
	if os.Getenv(panicking) != "" {
		OnStderr()
		panic("the end")
	}
	for name, connect := range map[string]func() ([2]int, error){
		"pipe":   func() (fds [2]int, err error) { err = unix.Pipe(fds[:]); return fds, err },
		"socket": func() ([2]int, error) { return unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0) },
	} {
		for _, full := range []bool{true, false} {
			fds, err := connect()
			if err != nil {
				t.Fatal(err)
			}
			if full {
				_ = unix.SetNonblock(fds[1], true)
				for err == nil {
					_, err = unix.Write(fds[1], []byte{0})
				}
				_ = unix.SetNonblock(fds[1], false)
			}
			r, w := os.NewFile(uintptr(fds[0]), "r"), os.NewFile(uintptr(fds[1]), "w")
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			cmd := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
			cmd.Env, cmd.Stderr = append(os.Environ(), panicking+"=1"), w
			err = cmd.Run()
			cancel()
			_ = w.Close()
			said, _ := io.ReadAll(r)
			if _ = r.Close(); cmd.ProcessState.ExitCode() != 2 || !full && !bytes.Contains(said, []byte("the end")) {
				t.Errorf("%s, full %t: %v", name, full, err)
			}
		}
	}
}

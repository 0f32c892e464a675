package logsink

import (
	"os"

	"golang.org/x/sys/unix"
)

// OnStderr returns a sink that writes to standard error. The Go runtime writes a fatal error's trace there by
// itself, and exits only afterwards, so descriptor 2 is also kept from blocking.
func OnStderr() *Sink {
	fd := unblockedStderr()
	if fd < 0 {
		return New(os.Stderr)
	}
	_ = unix.Dup2(fd, unix.Stderr) // if it fails, only a trace can block
	return New(os.NewFile(uintptr(fd), os.Stderr.Name()))
}

// unblockedStderr returns a descriptor of standard error that doesn't block, or -1 if it is no pipe or socket,
// or the system has no way to make one.
func unblockedStderr() (fd int) {
	fd = -1
	switch info, err := os.Stderr.Stat(); {
	case err != nil:
	case info.Mode()&os.ModeNamedPipe != 0: // opened anew, since a shell and others may share its flags
		fd, _ = unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	case info.Mode()&os.ModeSocket != 0 && unix.SetNonblock(unix.Stderr, true) == nil: // a supervisor makes one for each service
		fd, _ = unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	}
	return fd
}

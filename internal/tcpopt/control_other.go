//go:build !linux

package tcpopt

import "syscall"

// Control leaves the system's defaults.
func Control(_, _ string, _ syscall.RawConn) error { return nil }

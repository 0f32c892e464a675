//go:build !linux || race

package sched

import "syscall"

// The race detector has to know that a read comes after the write that it reads.
var read, write = syscall.Read, syscall.Write

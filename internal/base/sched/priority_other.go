//go:build !linux

package sched

// LowerThreadPriority does nothing: only on Linux does a thread have a nice value of its own.
func LowerThreadPriority() {}

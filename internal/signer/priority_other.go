//go:build !linux

package signer

// lowerThreadPriority does nothing: only on Linux does a thread have a nice value of its own.
func lowerThreadPriority() {}

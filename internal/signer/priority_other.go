//go:build !linux

package signer

const workerNice = 0

// lowerThreadPriority does nothing: only on Linux does a thread have a nice value of its own.
func lowerThreadPriority() {}

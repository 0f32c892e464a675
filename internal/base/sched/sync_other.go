//go:build !linux

package sched

// Elsewhere the monitor thread has no slack, and notices at once.
var syncAside = syncInPlace

func syncWholeAside(f WholeFile) error { return f.Sync() }

func yieldToSyncs() {}

//go:build !linux

package usage

func readSockets() map[uint64]traffic { return nil }

//go:build !linux

package store

func notchSeal(string) {}

func notchedLength(string) (int, error) { return 0, nil }

//go:build !linux || !(amd64 || arm64)

package aio

import "errors"

// Reader exists only on Linux.
type Reader struct{}

// Open always fails.
func Open(string, int) (*Reader, error) { return nil, errors.ErrUnsupported }

// Memory returns the machine's memory in bytes, as far as it matters here.
func Memory() int64 { return 1 << 62 }

// Start always fails.
func (*Reader) Start([]uint64, func(uint64) int64) (int, error) { return 0, errors.ErrUnsupported }

// Collect always fails.
func (*Reader) Collect(bool, func(uint64, []byte)) error { return errors.ErrUnsupported }

// Close does nothing.
func (*Reader) Close() error { return nil }

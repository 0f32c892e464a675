//go:build !linux

package aio

import "errors"

// ReadCached always fails.
func ReadCached(uintptr, []byte, int64) (bool, error) { return false, errors.ErrUnsupported }

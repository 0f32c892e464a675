//go:build !linux

package openfiles

import "time"

// queued takes every socket for new, since only Linux tells. So newcomers wait in the backlog, however long it is.
func queued(uintptr) (waited time.Duration, spoke bool) { return 0, true }

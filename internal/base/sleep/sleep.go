// Package sleep waits for a time or a call, unless a context ends first.
package sleep

import (
	"context"
	"time"
)

// For waits for d, which may be negative, and reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

package room

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestABackupsDiskWarnsOnlyWhenItIsShort(t *testing.T) {
	for minFree, want := range map[int64]bool{1: false, MaxMinFreeMiB << 20: true} {
		synctest.Test(t, func(t *testing.T) {
			var low atomic.Bool
			low.Store(!want)
			go WatchBackup(t.Context(), t.TempDir(), minFree, &low, slog.New(slog.DiscardHandler))
			if time.Sleep(2 * every); low.Load() != want {
				t.Errorf("with %d bytes to keep free, low is %v", minFree, !want)
			}
		})
	}
}

package room

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/base/sleep"
)

// WatchBackup keeps low true while a backup folder's disk is short of room, until ctx ends. It neither reads nor writes
// the folder. The mount may hang, so nothing should wait for it to return.
func WatchBackup(ctx context.Context, folder string, minFree int64, low *atomic.Bool, log *slog.Logger) {
	j := judge{minFree: minFree}
	for sleep.For(ctx, every) {
		var fs unix.Statfs_t
		if unix.Statfs(folder, &fs) != nil || fs.Blocks == 0 {
			continue
		}
		r := j.read(time.Now(), Space{Size: product(fs.Blocks, fs.Bsize), Free: product(fs.Bavail, fs.Bsize)})
		switch short := r.Level >= Low; {
		case low.Swap(short) == short:
		case short:
			log.Warn("the backup's disk is running out of room", "folder", folder, "free", size(r.Free))
		default:
			log.Info("the backup's disk has room again")
		}
	}
}

package host

import (
	"context"
	"time"

	"quorate/internal/base/mounts"
	"quorate/internal/base/sleep"
	"quorate/internal/server/signer"
)

// watchBackupShared keeps h.backupShared true while the backup's folder is on the data's file system, until ctx
// ends. The mount may hang, so health never looks for itself.
func (h *host) watchBackupShared(ctx context.Context) {
	for running := true; running; running = sleep.For(ctx, time.Second) {
		shared := mounts.Shared(h.config.Backup.Folder, h.config.Data)
		if was := h.backupShared.Swap(shared); shared && !was {
			h.log.Warn(signer.BackupSharedWarning, "folder", h.config.Backup.Folder)
		}
	}
}

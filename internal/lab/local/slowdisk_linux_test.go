package local

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestASlowDiskHoldsEachSyncForItsFoldersTime(t *testing.T) {
	host := t.TempDir()
	must(t, os.Mkdir(filepath.Join(host, "backup"), 0o700))
	syncTwice := func(disk SlowDisk, folder string) time.Duration {
		p := &Process{argv: []string{"sync", folder, folder}, disk: disk, dataDir: filepath.Join(host, "data"), logFile: filepath.Join(host, "log")}
		began := time.Now()
		must(t, p.Restart())
		<-p.Exited()
		if state := p.current().cmd.ProcessState; !state.Success() {
			t.Fatal(p.Err())
		}
		return time.Since(began)
	}
	const short, endless = 100 * time.Millisecond, time.Hour
	if took := syncTwice(SlowDisk{Sync: short, BackupSync: endless}, host); took < 2*short {
		t.Errorf("two syncs of the data took %v", took)
	}
	if took := syncTwice(SlowDisk{Sync: endless, BackupSync: short}, filepath.Join(host, "backup")); took < 2*short {
		t.Errorf("two syncs of the backup took %v", took)
	}
}

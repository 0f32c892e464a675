package backup

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/base/objects/s3/s3test"
	"quorate/test/rig"
)

// inBucket returns the settings for a backup at a server.
func inBucket(t *testing.T, endpoint, location string) string {
	key := filepath.Join(t.TempDir(), "s3.key")
	if err := os.WriteFile(key, []byte(s3test.Key.ID+"\n"+s3test.Key.Secret+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("backup = %q\nbackup_endpoint = %q\nbackup_credentials_file = %q", location, endpoint, key)
}

func TestAWipedGroupComesBackFromLockedBucketsThatTakeOneWriteASecond(t *testing.T) {
	limited := s3test.OneWriteASecond()
	bucket := s3test.NewFake(t, func(w http.ResponseWriter, r *http.Request) bool { return s3test.Locked(w, r) || limited(w, r) })
	wipeUnderLoad(found(t, inBucket(t, bucket.URL, "s3://backups")))
}

// No save ends after the first start of this release, so its later entries all go on from one checkpoint.
func TestRelease060RestoresABackupThatWentOnThroughRestarts(t *testing.T) {
	t.Parallel()
	old, bucket := rig.V060, s3test.NewFake(t, nil)
	g := group{rig.Found(t, old)}
	g.set(inBucket(t, bucket.URL, "s3://backups"), g.All...)
	g.Replace(old, g.All...)
	g.AwaitReady(g.All...)
	g.MakeHistory(old)
	load := g.StartLoad(old)
	g.Replace(present, 0)
	g.AwaitReady(g.All...)
	g.Await("health", g.healthy)
	load.AwaitPayments()

	bucket.SetHook(func(w http.ResponseWriter, r *http.Request) bool {
		return r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/1/checkpoints/") && s3test.Hang(w, r)
	})
	g.Kill(5, 6) // so that no round passes without the first signer
	bridged := len(g.Log(0))
	for range 2 {
		g.Replace(present, 0)
		load.AwaitPayments()
	}
	g.wipe(0)
	_, err := g.Run(old, "backup", "restore", "--config", g.path(0, "signer.toml"))
	g.Must(err)
	bucket.SetHook(nil)
	before := len(g.Log(0))
	g.Start(old, 0)
	load.AwaitPayments()
	if strings.Contains(g.Log(0)[before:], "copied a peer's state") || strings.Contains(g.Log(0)[bridged:before], "going on without the backup") {
		t.Errorf("the backup did not lead to the present:\n%s", g.Log(0)[before:])
	}
	g.Start(old, 5, 6)
	load.Finish()
	g.WantNothingSetAside(g.All...)
}

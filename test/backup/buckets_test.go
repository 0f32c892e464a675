package backup

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/base/objects/s3/s3test"
	"quorate/internal/identity/directory"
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

func TestAConfigurationFailsItsCheckWhileItsBucketRefusesTheKey(t *testing.T) {
	t.Parallel()
	bucket := s3test.NewFake(t, nil)
	g, host := group{rig.Found(t, present)}, t.TempDir()
	g.Kill(g.All...)
	g.Must(os.CopyFS(host, os.DirFS(g.Dir)))
	g.Must(os.WriteFile(filepath.Join(host, "signer.key"), []byte(g.Read(g.Key(0))), 0o600))
	key, passphrase := filepath.Join(host, "s3.key"), g.Write("only for this test\n")
	g.Do(present, "key", "rewrap", filepath.Join(host, "signer.key"), "--new-passphrase-file", passphrase)
	g.Must(os.WriteFile(key, []byte(s3test.Key.ID+"\n"+s3test.Key.Secret+"\n"), 0o600))
	d, err := directory.Load(g.Directory())
	g.Must(err)
	setup := []string{
		"setup", "--dir", host, "--passphrase-file", passphrase, "--fingerprint", fmt.Sprintf("%x", d.Treasuries[0].Charter.Fingerprint()),
		"--backup", "s3://backups", "--backup-endpoint", bucket.URL, "--backup-credentials-file", key,
	}
	check := []string{"config", "check", filepath.Join(host, "signer.toml")}
	for _, args := range [][]string{setup, check} {
		bucket.SetHook(func(w http.ResponseWriter, _ *http.Request) bool {
			return s3test.Refuse(w, http.StatusForbidden, "InvalidAccessKeyId")
		})
		if _, err := g.Run(present, args...); err == nil || !strings.Contains(err.Error(), "bucket can't be listed") {
			t.Fatalf("%s with a key that is refused: %v", args[0], err)
		}
		bucket.SetHook(nil)
		if out := g.Do(present, args...); strings.Contains(out, "chmod") {
			t.Errorf("%s warns of a private key file:\n%s", args[0], out)
		}
	}
	g.Must(os.Chmod(key, 0o644))
	if out := g.Do(present, check...); !strings.Contains(out, "chmod o-r") {
		t.Errorf("there is no warning of a key that all may read:\n%s", out)
	}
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

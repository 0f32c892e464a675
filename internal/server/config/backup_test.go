package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/base/objects/s3"
)

const inBucket = "backup = 's3://bucket/a/b/'\nbackup_endpoint = 'http://127.0.0.1:1'\nbackup_credentials_file = 's3.key'"

func TestBackupSettings(t *testing.T) {
	dir := folder(t)
	must(t, os.WriteFile(filepath.Join(dir, "s3.key"), []byte("id\nsecret\n"), 0o600))
	for settings, want := range map[string]string{
		"backup = 'data2'":                     filepath.Join(dir, "data2", "group"),
		inBucket:                               "s3://bucket/a/b/group",
		"backup = 'data/backup'":               ":5: backup: " + filepath.Join(dir, "data", "backup") + " is within the data folder",
		"backup = 'gs://bucket'":               ":5: backup: want a folder",
		"backup = 's3://bucket'":               "backup_endpoint: want https://HOST",
		"backup = 's3://bucket/a'":             "backup_credentials_file: missing",
		"backup = 'b'\nbackup_endpoint = 'x'":  ":6: backup_endpoint: it goes only with",
		"backup = 'b'\nbackup_use_role = true": ":6: backup_use_role: it goes only with",
		inBucket + "\nbackup_region = 'auto'":  "s3://bucket/a/b/group",
		inBucket + "\nbackup_region = 'a/b'":   "backup_region: want a region's name",
		inBucket + "\nbackup_use_role = true":  "backup_use_role: set either",
		"backup = 's3://bucket'\nbackup_endpoint = 'http://127.0.0.1:1'\nbackup_use_role = true": "s3://bucket/group",
	} {
		var got string
		if c, err := check(t, dir, "[peer]", settings+"\n[peer]"); err != nil {
			got = err.Error()
		} else if !c.Backup.Optional {
			got = c.Backup.Open("group").String()
		}
		if !strings.Contains(got, want) {
			t.Errorf("with %q: got %q, want %q", settings, got, want)
		}
	}
}

func TestAFileThatIsWrittenAgainKeepsItsBackup(t *testing.T) {
	path := filepath.Join(t.TempDir(), "signer.toml")
	must(t, os.WriteFile(path, []byte(inBucket+"\nbackup_region = 'auto'\nbackup_use_role = true\nbackup_required = false\n"+valid), 0o600))
	var f File
	must(t, f.KeepBackup(path))
	must(t, f.Save(path))
	if text, _ := os.ReadFile(path); !strings.Contains(string(text), inBucket+"\nbackup_region = 'auto'\nbackup_use_role = true\nbackup_required = false") {
		t.Errorf("it has:\n%s", text)
	}
}

func TestACredentialsFileMayHaveASessionToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s3.key")
	for _, text := range []string{"id\nsecret\nto/ken==\n", "[default]\naws_session_token = to/ken==\naws_access_key_id=id\naws_secret_access_key = secret"} {
		must(t, os.WriteFile(path, []byte(text), 0o600))
		if key, err := readKey(path); key != (s3.Key{ID: "id", Secret: "secret", Token: "to/ken=="}) {
			t.Errorf("%q gives %v, %v", text, key, err)
		}
	}
}

func TestCredentialsFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s3.key")
	for text, sound := range map[string]bool{
		"id\r\nhid/den=\r\n": true,
		"[default]\naws_secret_access_key = hid/den=\naws_access_key_id = id\n": true,
		"hid/den=": false,
		"aws_access_key_id = id\naws_secret_access_key = hid/den=\nregion = auto":                       false,
		"[a]\naws_access_key_id = id\naws_secret_access_key = hid/den=\n[b]\naws_access_key_id = other": false,
	} {
		must(t, os.WriteFile(path, []byte(text), 0o600))
		if key, err := readKey(path); sound != (key == s3.Key{ID: "id", Secret: "hid/den="}) || !sound && strings.Contains(err.Error(), "hid/") {
			t.Errorf("%q gives %v, %v", text, key, err)
		}
	}
}

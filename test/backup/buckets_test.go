package backup

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/base/objects/s3/s3test"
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

// Package s3test finds the real server that scripts/with-s3 has started, and has a [Fake] one.
package s3test

import (
	"crypto/rand"
	"os"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"quorate/internal/base/objects/s3"
)

// Key is the one that the script gives its server.
var Key = s3.Key{ID: "quorate-test", Secret: "quorate-test-secret"}

// Place returns the server's endpoint and a new location on it. Without a server it skips the test.
func Place(t *testing.T) (endpoint, location string) {
	port := os.Getenv("QUORATE_TEST_S3_PORT")
	if port == "" {
		t.Skip("there is no S3 server; run the test under scripts/with-s3")
	}
	const bucket = "quorate-test"
	host := "127.0.0.1:" + port
	client, err := minio.New(host, &minio.Options{Creds: credentials.NewStaticV4(Key.ID, Key.Secret, "")})
	if err != nil {
		t.Fatal(err)
	}
	if err := client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}); err != nil {
		if exists, _ := client.BucketExists(t.Context(), bucket); !exists {
			t.Fatal(err)
		}
	}
	return "http://" + host, s3.Scheme + bucket + "/" + strings.ToLower(rand.Text())
}

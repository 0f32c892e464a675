package s3_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects/s3"
)

func TestAListIsInOrderThoughTheServersIsNot(t *testing.T) {
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := "<ListBucketResult><Contents><Key>q/a/2</Key></Contents><Contents><Key>q/a/1</Key></Contents></ListBucketResult>"
		if r.URL.Query().Has("location") {
			answer = "<LocationConstraint/>"
		}
		_, _ = io.WriteString(w, answer)
	}))
	defer bucket.Close()
	server, err := s3.NewServer(bucket.URL, "", s3.Fixed(s3.Key{ID: "id", Secret: "secret"}))
	require.NoError(t, err)
	names, err := server.Store(s3.Location{Bucket: "backups"}, "q").List(t.Context(), "a")
	require.NoError(t, err)
	require.Equal(t, []string{"a/1", "a/2"}, names)
}

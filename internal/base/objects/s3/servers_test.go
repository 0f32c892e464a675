package s3_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	"quorate/internal/base/objects/objectstest"
	"quorate/internal/base/objects/s3"
	"quorate/internal/base/objects/s3/s3test"
)

func fake(t *testing.T, hook s3test.Hook) objects.Store {
	return open(t, s3test.NewFake(t, hook).URL, "s3://backups", s3test.Key)
}

func TestABucketWithObjectLockIsAStore(t *testing.T) {
	objectstest.Check(t, fake(t, s3test.Locked), 10)
}

func TestAServerThatIgnoresIfNoneMatchIsRefused(t *testing.T) {
	s := fake(t, func(_ http.ResponseWriter, r *http.Request) bool {
		r.Header.Del("If-None-Match")
		return false
	})
	for range 2 {
		require.ErrorIs(t, s.Prepare(t.Context(), false), s3.ErrOverwrites)
	}
}

func TestTheProbeBearsALimitOfOneWriteASecond(t *testing.T) {
	t.Parallel()
	require.NoError(t, fake(t, s3test.OneWriteASecond()).Prepare(t.Context(), false))
}

func TestAWriteThatIsTooLargeSaysSo(t *testing.T) {
	s := fake(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.ContentLength > 10 {
			http.Error(w, "<html>413</html>", http.StatusRequestEntityTooLarge)
		}
		return r.ContentLength > 10
	})
	require.ErrorIs(t, s.Create(t.Context(), "a/1", make([]byte, 11)), objects.ErrTooLarge)
}

func TestACallOutlastsAnAnswerThatNeverEnds(t *testing.T) {
	halfway := func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "100")
		fmt.Fprint(w, "<")
		w.(http.Flusher).Flush()
		return s3test.Hang(w, r)
	}
	for name, fault := range map[string]s3test.Hook{"silent": s3test.Hang, "halfway": halfway} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var armed atomic.Bool
			s := fake(t, func(w http.ResponseWriter, r *http.Request) bool { return armed.Swap(false) && fault(w, r) })
			require.NoError(t, s.Put(t.Context(), "a/1", []byte("one")))

			armed.Store(true)
			require.NoError(t, s.Create(t.Context(), "a/2", []byte("two")))
			armed.Store(true)
			data, err := s.Get(t.Context(), "a/2")
			require.NoError(t, err)
			require.Equal(t, "two", string(data))
			armed.Store(true)
			names, err := s.List(t.Context(), "a")
			require.NoError(t, err)
			require.Equal(t, []string{"a/1", "a/2"}, names)
		})
	}
}

// signing returns a function that makes a call, and returns its headers.
func signing(t *testing.T, region string, from s3.Credentials) func() http.Header {
	var last atomic.Value
	bucket := s3test.NewFake(t, func(_ http.ResponseWriter, r *http.Request) bool {
		last.Store(r.Header)
		return false
	})
	server, err := s3.NewServer(bucket.URL, region, from)
	require.NoError(t, err)
	return func() http.Header {
		require.NoError(t, server.Store(s3.Location{Bucket: "backups"}, "q").Put(t.Context(), "a/1", nil))
		return last.Load().(http.Header)
	}
}

func TestAReplacedKeyIsTakenUp(t *testing.T) {
	t.Parallel()
	var file atomic.Pointer[s3.Key]
	call := signing(t, "eu-north-1", s3.Reread(s3.Key{ID: "old", Secret: "s"}, func() (s3.Key, error) {
		if key := file.Load(); key != nil {
			return *key, nil
		}
		return s3.Key{}, errors.New("half written")
	}))
	require.Regexp(t, `Credential=old/\d+/eu-north-1/`, call().Get("Authorization"))
	file.Store(&s3.Key{ID: "new", Secret: "s", Token: "token"})
	time.Sleep(time.Second)
	headers := call()
	require.Contains(t, headers.Get("Authorization"), "Credential=new/")
	require.Equal(t, "token", headers.Get("X-Amz-Security-Token"))
}

// The environment names a container's service on loopback, so the library asks no other.
func TestARoleIsAskedOnlyIfChosenAndIsRenewed(t *testing.T) {
	var asked atomic.Int32
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		n, expiry := asked.Add(1), time.Now().Add(time.Hour)
		if n == 1 {
			expiry = time.Now()
		}
		fmt.Fprintf(w, `{"AccessKeyId": "role", "SecretAccessKey": "s", "Token": "token %d", "Expiration": %q}`, n, expiry.Format(time.RFC3339))
	}))
	defer service.Close()
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", service.URL)
	for _, other := range []string{"WEB_IDENTITY_TOKEN_FILE", "CONTAINER_CREDENTIALS_RELATIVE_URI", "CONTAINER_AUTHORIZATION_TOKEN", "CONTAINER_AUTHORIZATION_TOKEN_FILE"} {
		t.Setenv("AWS_"+other, "")
	}

	call := signing(t, "eu-north-1", s3.Role("eu-north-1"))
	signing(t, "", s3.Fixed(s3test.Key))()
	require.Zero(t, asked.Load())
	for _, want := range []string{"token 1", "token 2", "token 2"} {
		require.Equal(t, want, call().Get("X-Amz-Security-Token"))
	}
}

package s3_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	"quorate/internal/base/objects/s3/s3test"
)

// page answers some calls as a proxy that serves a file does.
func page(status int, kind, text string, concerns func(*http.Request) bool) s3test.Hook {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if !concerns(r) {
			return false
		}
		w.Header().Set("ETag", `"page"`)
		w.Header().Set("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
		w.Header().Set("Content-Type", kind)
		w.WriteHeader(status)
		fmt.Fprint(w, text)
		return true
	}
}

func isUpload(r *http.Request) bool   { return r.Method == http.MethodPut }
func isListing(r *http.Request) bool  { return r.URL.Query().Has("list-type") }
func isDownload(r *http.Request) bool { return r.Method == http.MethodGet && r.URL.RawQuery == "" }

func TestAProxysPageIsNotTakenForTheStoresAnswer(t *testing.T) {
	const html = "<html><body>The request was rejected.</body></html>"
	put := func(s objects.Store) error { return s.Put(t.Context(), "log/2", []byte{2}) }
	get := func(s objects.Store) error { _, err := s.Get(t.Context(), "log/1"); return err }
	list := func(s objects.Store) error { _, err := s.List(t.Context(), "log"); return err }
	prepare := func(s objects.Store) error { return s.Prepare(t.Context(), true) }
	for name, c := range map[string]struct {
		proxy s3test.Hook
		call  func(objects.Store) error
	}{
		"a page for a write":      {page(200, "text/html", html, isUpload), put},
		"nothing for a write":     {func(_ http.ResponseWriter, r *http.Request) bool { return isUpload(r) }, put},
		"a write that is dropped": {page(200, "", "", isUpload), prepare},
		"a page for a listing":    {page(200, "text/html", html, isListing), list},
		"a page for an object":    {page(200, "text/html", html, isDownload), get},
		"a text for an object":    {page(200, "application/json", `{"error":"blocked"}`, isDownload), prepare},
		"a 404 in text":           {page(404, "text/plain", "404 page not found", isDownload), get},
		"a 404 in HTML":           {page(404, "text/html", html, isDownload), get},
		"an empty 404":            {page(404, "", "", isDownload), get},
		"another server's 404":    {page(404, "text/xml", "<Error><Code>NoSuchKey</Code></Error>", isDownload), prepare},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := s3test.NewFake(t, nil)
			s := open(t, server.URL, "s3://bucket", s3test.Key)
			require.NoError(t, errors.Join(prepare(s), s.Put(t.Context(), "log/1", []byte{1})))
			server.SetHook(c.proxy)
			err := c.call(s)
			require.Error(t, err)
			require.NotErrorIs(t, err, objects.ErrMissing)
			server.SetHook(nil)
			require.NoError(t, c.call(s))
		})
	}
}

func TestASizeComesFromTheListing(t *testing.T) {
	s := fake(t, page(200, "text/plain", "blocked", isDownload))
	require.NoError(t, s.Put(t.Context(), "log/12", []byte{1, 2}))
	size, err := s.(objects.Sizer).Size(t.Context(), "log/12")
	require.NoError(t, err)
	require.EqualValues(t, 2, size)
	_, err = s.(objects.Sizer).Size(t.Context(), "log/1")
	require.ErrorIs(t, err, objects.ErrMissing)
}

package s3test

import (
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// A Hook sees each call of a [Fake] first, and reports whether it has answered that.
type Hook func(w http.ResponseWriter, r *http.Request) bool

// Fake is enough of S3 for a store, in memory and on loopback. Its hook gives it the faults and the limits of real ones.
type Fake struct {
	URL string

	mu      sync.Mutex
	hook    Hook
	objects map[string][]byte
}

// NewFake returns a server that has every bucket, and takes any key. The hook may be nil.
func NewFake(t *testing.T, hook Hook) *Fake {
	f := &Fake{hook: hook, objects: map[string][]byte{}}
	server := httptest.NewServer(f)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	f.URL = server.URL
	return f
}

// SetHook replaces the hook for later calls.
func (f *Fake) SetHook(hook Hook) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hook = hook
}

// Refuse answers a call with an error. It reports true, as a [Hook] then must.
func Refuse(w http.ResponseWriter, status int, code string) bool {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
	return true
}

// Hang is a [Hook] that never answers.
func Hang(_ http.ResponseWriter, r *http.Request) bool {
	<-r.Context().Done()
	return true
}

// Locked is the [Hook] of a bucket with Object Lock and a default retention.
func Locked(w http.ResponseWriter, r *http.Request) bool {
	return r.Method == http.MethodPut && r.Header.Get("Content-MD5") == "" && Refuse(w, http.StatusBadRequest, "InvalidRequest")
}

// OneWriteASecond returns the [Hook] of a bucket that takes no more for any one name.
func OneWriteASecond() Hook {
	var mu sync.Mutex
	written := map[string]time.Time{}
	return func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		if time.Since(written[r.URL.Path]) < time.Second {
			return Refuse(w, http.StatusTooManyRequests, "SlowDown")
		}
		written[r.URL.Path] = time.Now()
		return false
	}
}

func (f *Fake) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	f.mu.Lock()
	hook := f.hook
	f.mu.Unlock()
	if err != nil || hook != nil && hook(w, r) {
		return
	}
	status, answer := f.act(r, body)
	if status != http.StatusOK {
		Refuse(w, status, string(answer))
		return
	}
	w.Header().Set("ETag", `"0"`)
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	w.Header().Set("Content-Length", fmt.Sprint(len(answer)))
	_, _ = w.Write(answer)
}

func (f *Fake) act(r *http.Request, body []byte) (status int, answer []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, name, _ := strings.Cut(r.URL.Path[1:], "/")
	data, exists := f.objects[name]
	switch {
	case r.URL.Query().Has("location"):
		answer = []byte("<LocationConstraint/>")
	case r.Method == http.MethodPut && exists && r.Header.Get("If-None-Match") != "":
		return http.StatusPreconditionFailed, []byte("PreconditionFailed")
	case r.Method == http.MethodPut:
		f.objects[name] = body
	case r.Method == http.MethodPost:
		answer = f.delete(body)
	case name == "":
		answer = f.list(r.URL.Query().Get("prefix"))
	case !exists:
		return http.StatusNotFound, []byte("NoSuchKey")
	default:
		answer = data
	}
	return http.StatusOK, answer
}

func (f *Fake) delete(body []byte) []byte {
	var doomed struct {
		Names []string `xml:"Object>Key"`
	}
	_ = xml.Unmarshal(body, &doomed)
	for _, name := range doomed.Names {
		delete(f.objects, name)
	}
	return []byte("<DeleteResult/>")
}

func (f *Fake) list(prefix string) []byte {
	answer := []byte("<ListBucketResult>")
	for _, name := range slices.Sorted(maps.Keys(f.objects)) {
		if strings.HasPrefix(name, prefix) {
			answer = fmt.Appendf(answer, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", name, len(f.objects[name]))
		}
	}
	return append(answer, "</ListBucketResult>"...)
}

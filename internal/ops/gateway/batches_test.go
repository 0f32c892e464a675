package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/client"
)

// A fussy back end answers as its judge says, and notes the sequences of the events that it takes.
type fussy struct {
	mu    sync.Mutex
	judge func(w http.ResponseWriter, body []byte) (taken bool)
	taken []int
}

var eventID = regexp.MustCompile(`"id":"evt_[0-9a-f]+_([0-9]+)"`)

func (f *fussy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	if !f.judge(w, body) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range eventID.FindAllSubmatch(body, -1) {
		n, _ := strconv.Atoi(string(id[1]))
		f.taken = append(f.taken, n)
	}
}

func (f *fussy) count() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.taken)
}

func answer(w http.ResponseWriter, status int) bool {
	w.WriteHeader(status)
	return status == http.StatusOK
}

func TestABatchThatIsTooLargeArrivesInParts(t *testing.T) {
	for _, treasury := range []uint32{0, client.All} {
		t.Run(fmt.Sprint(treasury), func(t *testing.T) {
			w := newWorld(t)
			f := &fussy{judge: func(w http.ResponseWriter, body []byte) bool {
				if len(body) > 2000 {
					return answer(w, http.StatusRequestEntityTooLarge)
				}
				return true
			}}
			s := httptest.NewServer(f)
			t.Cleanup(s.Close)
			w.group.DepositTo(0, 0, 100, 1001)
			(&backEnd{world: w, url: s.URL}).follow(openState(t), treasury, 20, MaxBatch)
			w.eventually("all were taken", func() bool { return f.count() >= 100 })
			require.Len(t, f.taken, 100)
			require.IsIncreasing(t, f.taken)
		})
	}
}

// endpointOverPipes reaches a back end with no socket.
func endpointOverPipes(t *testing.T, backEnd http.Handler) *Endpoint {
	listener, server := make(pipes), &http.Server{Handler: backEnd}
	go func() { _ = server.Serve(listener) }()
	e := NewEndpoint("http://localhost/hook", nil)
	e.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		listener <- far
		return near, nil
	}
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Hour) // for the handlers that were given up on
	})
	return e
}

// postOverPipes posts so many events, of two treasuries in turn.
func postOverPipes(t *testing.T, of *client.Client, f *fussy, count int) *Webhook {
	w := &Webhook{Client: of, Endpoint: endpointOverPipes(t, f), Batch: MaxBatch, room: maxBatchBytes, Log: slog.New(slog.DiscardHandler)}
	w.Cursor = &Cursor{path: filepath.Join(t.TempDir(), CursorFile)}
	w.queues.reset(progress{Followed: []uint32{0, 1}}, 0)
	for n := range count {
		w.queues.push(message{ID: fmt.Sprint("evt_0_", n), Sequence: uint64(n + 1), treasury: uint32(n % 2)})
	}
	events := w.queues.turn(count)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	require.NoError(t, w.postAll(ctx, events))
	return w
}

func TestABatchThatTakesTheBackEndTooLongArrivesInParts(t *testing.T) {
	c := newWorld(t).client(0)
	synctest.Test(t, func(t *testing.T) {
		f := &fussy{judge: func(_ http.ResponseWriter, body []byte) bool {
			work := time.Duration(len(eventID.FindAll(body, -1))) * 101 * time.Millisecond
			time.Sleep(work)
			return work < postTimeout
		}}
		postOverPipes(t, c, f, 1000)
		require.Len(t, f.taken, 1000)
		require.IsIncreasing(t, f.taken)
	})
}

func TestASlowLinkIsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := endpointOverPipes(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = io.CopyN(io.Discard, r.Body, 8<<10)
			}
		}))
		require.NoError(t, e.post(t.Context(), "a", make([]byte, maxBatchBytes)))
	})
}

func TestNoLaterPartHasEventsOfATreasuryThatWasParked(t *testing.T) {
	c := newWorld(t).client(client.All)
	synctest.Test(t, func(t *testing.T) {
		f := &fussy{judge: func(w http.ResponseWriter, body []byte) bool {
			switch {
			case len(eventID.FindAll(body, -1)) > 4:
				return answer(w, http.StatusRequestEntityTooLarge)
			case bytes.Contains(body, []byte(`"evt_0_1"`)):
				return answer(w, http.StatusUnprocessableEntity)
			}
			return true
		}}
		w := postOverPipes(t, c, f, 10)
		require.Equal(t, []int{0, 2, 4, 6, 8}, f.taken)
		require.True(t, w.isParked(1))
	})
}

func TestRetryAfterIsHeededUpToALimit(t *testing.T) {
	c := newWorld(t).client(0)
	for header, want := range map[string]time.Duration{
		"20": 20 * time.Second, "Sat, 01 Jan 2000 00:00:30 GMT": 30 * time.Second, "86400": longestAskedWait, "soon": firstRetry,
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			postOverPipes(t, c, &fussy{judge: func(w http.ResponseWriter, _ []byte) bool {
				w.Header().Set("Retry-After", header)
				return time.Since(began) > 0 || answer(w, http.StatusTooManyRequests)
			}}, 1)
			require.Equal(t, want, time.Since(began), header)
		})
	}
}

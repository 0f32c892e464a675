package cork

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
)

// recorder keeps each write. The first waits for gate, if there is one.
type recorder struct {
	TCP
	writes        []string
	entered, gate chan struct{}
	err           error
	closed        bool
}

func (r *recorder) Write(p []byte) (int, error) {
	if r.writes = append(r.writes, string(p)); r.gate != nil && len(r.writes) == 1 {
		close(r.entered)
		<-r.gate
	}
	return len(p), r.err
}

func (r *recorder) Close() error {
	r.closed = true
	return nil
}

func write(t *testing.T, c *Conn, texts ...string) {
	for _, text := range texts {
		if n, err := io.WriteString(c, text); n != len(text) || err != nil {
			t.Errorf("wrote %d of %d bytes: %v", n, len(text), err)
		}
	}
}

func TestOnlyCorkedWritesAreGatheredAndOnlyUpToALimit(t *testing.T) {
	r, large := new(recorder), string(make([]byte, maxHeld))
	c := New(r)
	write(t, c, "a")
	err := c.During(func() error {
		write(t, c, "b", "c", large, "d", "e")
		return nil
	})
	write(t, c, "f", "g")
	if err != nil || !slices.Equal(r.writes, []string{"a", "bc" + large, "de", "f", "g"}) {
		t.Errorf("%d writes, and %v", len(r.writes), err)
	}
}

func TestAWriteNeitherWaitsForAStalledUncorkNorPassesIt(t *testing.T) {
	r := &recorder{entered: make(chan struct{}), gate: make(chan struct{})}
	c, done := New(r), make(chan error)
	c.Cork()
	write(t, c, "data")
	go func() { done <- c.Uncork() }()
	<-r.entered
	write(t, c, "alert")
	close(r.gate)
	if err := <-done; err != nil || !slices.Equal(r.writes, []string{"data", "alert"}) {
		t.Errorf("got %q and %v", r.writes, err)
	}
}

func TestAFailedWriteClosesTheConnection(t *testing.T) {
	r := &recorder{err: io.ErrShortWrite}
	c := New(r)
	c.Cork()
	write(t, c, "data")
	if err := c.Uncork(); !errors.Is(err, r.err) || !r.closed {
		t.Errorf("got %v, and closed is %v", err, r.closed)
	}
}

type counted struct {
	TCP
	writes atomic.Int32
}

func (c *counted) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.TCP.Write(p)
}

func TestALargeCallAndItsAnswerTakeOneWriteEach(t *testing.T) {
	body, caller, answerer := bytes.Repeat([]byte("0123456789"), 10_000), new(counted), new(counted)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		got, _ := io.ReadAll(r.Body)
		w.Header().Set("Content-Length", r.Header.Get("Content-Length"))
		_ = Answer(r.Context(), func() error {
			_, err := w.Write(got)
			return errors.Join(err, http.NewResponseController(w).Flush())
		})
	}))
	server.Listener = Listen(server.Listener)
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		c, _ := under(conn)
		answerer.TCP, c.TCP = c.TCP, answerer
		return ctx
	}
	Watch(server.Config)
	server.StartTLS()
	defer server.Close()
	transport := server.Client().Transport.(*http.Transport)
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := Dial(new(net.Dialer))(ctx, network, address)
		if c, ok := under(conn); ok {
			caller.TCP, c.TCP = c.TCP, caller
		}
		return conn, err
	}
	for range 2 { // the first has the handshake too
		caller.writes.Store(0)
		answerer.writes.Store(0)
		request, _ := http.NewRequestWithContext(Request(t.Context()), http.MethodPost, server.URL, bytes.NewReader(body))
		answer, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(answer.Body); errors.Join(err, answer.Body.Close()) != nil || !bytes.Equal(got, body) {
			t.Fatalf("got %d bytes and %v", len(got), err)
		}
	}
	if c, a := caller.writes.Load(), answerer.writes.Load(); c != 1 || a != 1 {
		t.Errorf("the call took %d writes, and its answer %d", c, a)
	}
}

package gateway

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// pipes is a listener with no socket.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }
func (p pipes) Close() error   { close(p); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if c, ok := <-p; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

// forgettable is a connection through a firewall that may lose its table.
type forgettable struct {
	net.Conn
	forgotten atomic.Bool
}

func (f *forgettable) Write(p []byte) (int, error) {
	if f.forgotten.Load() {
		return len(p), nil
	}
	return f.Conn.Write(p)
}

func TestADeadConnectionOfHTTP2IsNotTriedForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		listener, dialled := make(pipes), make(chan *forgettable, 8)
		server := &http.Server{Protocols: &protocols, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
		go func() { _ = server.Serve(listener) }()
		defer func() { _ = server.Close() }()
		e := NewEndpoint("http://localhost/hook", nil)
		e.transport.Protocols = &protocols
		e.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			link := &forgettable{Conn: near}
			listener <- far
			dialled <- link
			return link, nil
		}
		require.NoError(t, e.post(t.Context(), "a", []byte("{}")))
		synctest.Wait()
		(<-dialled).forgotten.Store(true)
		require.Error(t, e.post(t.Context(), "b", []byte("{}")))
		require.NoError(t, e.post(t.Context(), "b", []byte("{}")))
	})
}

package cork

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// under returns the Conn that conn is, or that it wraps.
func under(conn net.Conn) (*Conn, bool) {
	c, ok := conn.(*Conn)
	if wrapper, wraps := conn.(interface{ NetConn() net.Conn }); wraps && !ok {
		return under(wrapper.NetConn())
	}
	return c, ok
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return New(conn), nil
}

// Listen wraps a listener for [Answer]. TLS goes on top of the result.
func Listen(l net.Listener) net.Listener { return listener{l} }

type connKey struct{}

// Watch lets the handlers of an HTTP/1 server call [Answer]. It adds to the server's ConnContext, which must be set.
func Watch(server *http.Server) {
	earlier := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if c, ok := under(conn); ok {
			ctx = context.WithValue(ctx, connKey{}, c)
		}
		return earlier(ctx, conn)
	}
}

// Answer corks the connection of the HTTP call with this context while write runs, which should end with a flush.
// Under a server that is not watched it only calls write.
func Answer(ctx context.Context, write func() error) error {
	if c, ok := ctx.Value(connKey{}).(*Conn); ok {
		return c.During(write)
	}
	return write()
}

// Dial wraps a transport's DialContext for [Request].
func Dial(dialer *net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return New(conn), nil
	}
}

// Request returns the context for one HTTP/1 call, whose connection is corked while its body is written.
func Request(ctx context.Context) context.Context {
	var corked atomic.Pointer[Conn] // a call that is sent again gets another connection
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			if c, ok := under(got.Conn); ok {
				c.Cork()
				corked.Store(c)
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) {
			if c := corked.Load(); c != nil {
				_ = c.Uncork() // it closes the connection, and so the call fails
			}
		},
	})
}

package openfiles

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// maxHeaders bounds a call's header lines. A limit on bytes is not enough: parsed, a line of 6 bytes takes about 100.
const maxHeaders = 100

var errManyHeaders = fmt.Errorf("a call may have at most %d headers and trailers", maxHeaders)

// Serve is [http.Server.Serve] for HTTP/1, and refuses calls with too many headers before they are parsed.
// The listener is a [Listener], or something around one such as TLS. The server must have been given to [Watch],
// and have a ReadHeaderTimeout.
func Serve(server *http.Server, listener net.Listener) error {
	handler, watch := server.Handler, server.ConnState
	server.ConnState = func(c net.Conn, state http.ConnState) {
		c.(interface{ enter(http.ConnState) }).enter(state)
		watch(c, state)
	}
	// The count of lines misses two things: one line can announce thousands of trailers, and the server may
	// have read up to 4 KiB of this head with the call before.
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(r.Header)+len(r.Trailer) <= maxHeaders {
			handler.ServeHTTP(w, r)
			return
		}
		r.Header, r.Trailer = http.Header{}, nil                      // the server keeps the call while it closes the connection
		_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // or it would wait for the body
		w.Header().Set("Connection", "close")
		http.Error(w, errManyHeaders.Error(), http.StatusRequestHeaderFieldsTooLarge)
	})
	return server.Serve(headListener{listener, server})
}

type headListener struct {
	net.Listener
	server *http.Server
}

func (l headListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	counted := &headConn{halfCloser: c.(halfCloser)}
	if secure, ok := c.(*tls.Conn); ok {
		return &secureConn{counted, secure, l.server}, nil
	}
	return counted, nil
}

type halfCloser interface {
	net.Conn
	CloseWrite() error // net/http uses it, so that a refusal isn't lost to a reset
}

// headConn counts the lines of each call's head. It goes on top of TLS, which hides them from a [Listener].
type headConn struct {
	halfCloser

	mu    sync.Mutex
	whole bool // the head has ended, so what is read is a body
	lines int  // of the head so far, with the one that has the URL
	text  bool // the present line has more than its ending
}

func (c *headConn) NetConn() net.Conn { return c.halfCloser }

func (c *headConn) enter(state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.whole, c.lines, c.text = state == http.StateActive, 0, false
}

func (c *headConn) Read(p []byte) (int, error) {
	n, err := c.halfCloser.Read(p)
	if !c.fits(p[:n]) {
		refuse(c, http.StatusRequestHeaderFieldsTooLarge, errManyHeaders.Error())
		return 0, net.ErrClosed
	}
	return n, err
}

// fits counts the lines of a read up to an empty one, after which a body may follow. Only the server says that
// the head is whole, so that a line which it takes otherwise can't end the count.
func (c *headConn) fits(read []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.whole {
		return true
	}
	for line := range bytes.Lines(read) {
		line, ended := bytes.CutSuffix(line, []byte{'\n'})
		switch c.text = c.text || len(line) > 0 && string(line) != "\r"; {
		case !ended:
		case c.text:
			c.lines, c.text = c.lines+1, false
		case c.lines > 0:
			return c.lines <= 1+maxHeaders
		}
	}
	return c.lines <= 1+maxHeaders
}

// refuse answers a call that net/http won't see, and hangs up. If the client has gone, there is nobody to tell.
func refuse(c net.Conn, status int, why string) {
	_ = c.SetWriteDeadline(time.Now().Add(time.Second))
	_, _ = fmt.Fprintf(c, "HTTP/1.0 %d %s\r\nContent-Length: %d\r\n\r\n%s\n", status, http.StatusText(status), len(why)+1, why)
	_ = c.Close()
}

// secureConn does what net/http does only for a bare [tls.Conn].
type secureConn struct {
	*headConn
	tls    *tls.Conn
	server *http.Server
}

// ConnectionState runs the handshake. net/http calls it once, in the connection's goroutine, before it reads.
func (c *secureConn) ConnectionState() tls.ConnectionState {
	_ = c.SetDeadline(time.Now().Add(c.server.ReadHeaderTimeout)) // it fails only if the handshake will
	err := c.tls.Handshake()                                      // each read returns this error again
	_ = c.SetDeadline(time.Time{})
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		refuse(plain.Conn, http.StatusBadRequest, "Client sent an HTTP request to an HTTPS server.")
	}
	if err != nil && !errors.Is(err, io.EOF) && c.server.ErrorLog != nil {
		c.server.ErrorLog.Printf("http: TLS handshake error from %s: %v", c.RemoteAddr(), err)
	}
	return c.tls.ConnectionState()
}

package openfiles

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// serveHeads returns a way to connect to a server that reads each body, and says whether the call came by TLS.
func serveHeads(t *testing.T, secure bool) (dial func() (net.Conn, error)) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var l net.Listener = Listen(tcp, Room{Strangers: 64, Known: 64}, slog.New(slog.DiscardHandler))
	dial = func() (net.Conn, error) { return net.Dial("tcp", tcp.Addr().String()) }
	if secure {
		lender := httptest.NewTLSServer(nil)
		lender.Close()
		l = tls.NewListener(l, lender.TLS)
		dial = func() (net.Conn, error) {
			return tls.Dial("tcp", tcp.Addr().String(), lender.Client().Transport.(*http.Transport).TLSClientConfig)
		}
	}
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err != nil || secure != (r.TLS != nil && r.TLS.HandshakeComplete) {
			w.WriteHeader(http.StatusInternalServerError)
		}
	})}
	Watch(server)
	go func() { _ = Serve(server, l) }()
	t.Cleanup(func() { _ = server.Close() })
	return dial
}

func numbered(format string, n int) string {
	var b strings.Builder
	for i := range n {
		fmt.Fprintf(&b, format, i)
	}
	return b.String()
}

func TestACallWithManyHeadersIsRefusedBeforeItEnds(t *testing.T) {
	const first, refused = "POST / HTTP/1.1\r\nHost: test\r\n", http.StatusRequestHeaderFieldsTooLarge
	fullest := first + numbered("h%d:\r\n", maxHeaders-2) + "Content-Length: 9000\r\n\r\n" + strings.Repeat("\n", 9000)
	for name, c := range map[string]struct {
		sends []string // each once the answer before it has come
		want  []int
	}{
		"the most, with bodies of many lines": {[]string{fullest, fullest}, []int{200, 200}},
		"an unfinished head":                  {[]string{first + numbered("h%d:\r\n", 2*maxHeaders)}, []int{refused}},
		"one name, and bare line feeds":       {[]string{first + strings.Repeat("h:\n", 2*maxHeaders)}, []int{refused}},
		"a second call":                       {[]string{fullest, first + numbered("h%d:\r\n", 2*maxHeaders)}, []int{200, refused}},
		"after empty lines":                   {[]string{fullest, "\r\n\r\n" + first + numbered("h%d:\r\n", 2*maxHeaders)}, []int{200, refused}},
		"a pipelined call":                    {[]string{first + "\r\n" + first + numbered("h%d:\r\n", 2*maxHeaders) + "Content-Length: 1\r\n\r\n", ""}, []int{200, refused}},
		"announced trailers":                  {[]string{first + "Transfer-Encoding: chunked\r\nTrailer: " + numbered("t%d,", 2*maxHeaders) + "\r\n\r\n"}, []int{refused}},
	} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", tls=", secure), func(t *testing.T) {
				t.Parallel()
				conn, err := serveHeads(t, secure)()
				must(t, err)
				defer func() { _ = conn.Close() }()
				must(t, conn.SetDeadline(time.Now().Add(10*time.Second)))
				answers := bufio.NewReader(conn)
				for i, text := range c.sends {
					if text != "" {
						_, err = io.WriteString(conn, text)
						must(t, err)
					}
					answer, err := http.ReadResponse(answers, nil)
					must(t, err)
					must(t, answer.Body.Close())
					if answer.StatusCode != c.want[i] {
						t.Fatalf("call %d got %s, want %d", i, answer.Status, c.want[i])
					}
				}
			})
		}
	}
}

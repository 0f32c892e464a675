package openfiles

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// serve answers /open to anyone. It trusts /known, and /stream, which never ends.
func serve(t *testing.T, room Room) *Listener {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l := Listen(tcp, room, slog.New(slog.DiscardHandler))
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/open" {
			Trust(r.Context())
		}
		if r.URL.Path == "/stream" {
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}
	})}
	Watch(server)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { _ = server.Close() })
	return l
}

type visitor struct{ net.Conn }

// visit connects, and makes a call unless path is empty.
func visit(t *testing.T, l *Listener, path string) visitor {
	t.Helper()
	c, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	t.Cleanup(func() { _ = c.Close() })
	must(t, c.SetDeadline(time.Now().Add(time.Minute))) // only so that a hang fails
	if path != "" {
		must(t, visitor{c}.get(path))
	}
	return visitor{c}
}

func (v visitor) get(path string) error {
	fmt.Fprintf(v, "GET %s HTTP/1.1\r\nHost: test\r\n\r\n", path)
	return v.awaitHead()
}

func (v visitor) awaitHead() error {
	for lines := bufio.NewReader(v); ; {
		line, err := lines.ReadString('\n')
		if err != nil || line == "\r\n" {
			return err
		}
	}
}

func (v visitor) expectDropped(t *testing.T) {
	t.Helper()
	_, err := io.ReadAll(v)
	must(t, err)
}

// await waits until the crowds have these sizes, since a call ends after its answer is sent.
func (l *Listener) await(t *testing.T, strangers, idle, busy int) {
	t.Helper()
	var got [3]int
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		l.mu.Lock()
		got = [3]int{l.strangers.size, l.idle.size, l.busy.size}
		l.mu.Unlock()
		if got == [3]int{strangers, idle, busy} {
			return
		}
	}
	t.Fatalf("strangers, idle and busy are %v", got)
}

func TestStrangersDisplaceOnlyEachOther(t *testing.T) {
	l := serve(t, Room{Strangers: 4, Known: 2})
	idle := visit(t, l, "/known")
	visit(t, l, "/stream")
	var strangers []visitor
	for i := range 40 {
		strangers = append(strangers, visit(t, l, []string{"", "/open"}[i%2]))
	}
	for _, v := range strangers[:36] {
		v.expectDropped(t)
	}
	l.await(t, 4, 1, 1)
	must(t, strangers[36].get("/open"))
	must(t, idle.get("/known"))
}

func TestAnIdleClientGoesBeforeABusyOne(t *testing.T) {
	l := serve(t, Room{Strangers: 4, Known: 3})
	stream, used := visit(t, l, "/stream"), visit(t, l, "/known")
	l.await(t, 0, 1, 1)
	unused := visit(t, l, "/known")
	l.await(t, 0, 2, 1)
	must(t, used.get("/known"))
	l.await(t, 0, 2, 1)

	visit(t, l, "/stream")
	unused.expectDropped(t)
	visit(t, l, "/stream")
	used.expectDropped(t)
	last := visit(t, l, "/stream") // calls that never end lock nobody out either
	stream.expectDropped(t)
	l.await(t, 0, 0, 3)

	must(t, last.Close())
	l.await(t, 0, 0, 2)
	l.Resize(Room{Strangers: 1, Known: 1})
	l.await(t, 0, 0, 1)
}

func TestTheSourceWithTheMostLosesItsOldest(t *testing.T) {
	var cr crowd
	var conns []*conn
	for i, source := range []int{9, 9, 3, 3, 3, 3, 200} {
		conns = append(conns, &conn{source: source, accepted: time.Unix(int64(i), 0)})
		cr.add(conns[i])
	}
	for _, want := range []int{2, 3, 0, 4, 1, 5, 6} {
		if got := cr.next(); got != conns[want] {
			t.Fatalf("dropped connection %d, want %d", got.accepted.Unix(), want)
		}
		conns[want].leave()
	}
	source := func(ip string) int { return sourceOf(&net.TCPAddr{IP: net.ParseIP(ip)}) }
	for i := range 20 {
		if source(fmt.Sprint("2001:db8::", i)) != source("2001:db8::1:0") {
			t.Fatal("one IPv6 network is several sources")
		}
	}
}

func TestSharesStayWithinTheLimit(t *testing.T) {
	for _, c := range []struct{ limit, groups int }{{256, 1}, {1024, 12}, {20_000, 200}, {65536, 1000}, {1 << 30, 1000}} {
		s, err := ForSigner(c.limit, c.groups, 6*c.groups)
		must(t, err)
		shares := s.API.Strangers + s.API.Known + s.Admin.Strangers + s.Admin.Known + s.LedgerCalls +
			ForPeers(c.limit).Handshakes + ForPeers(c.limit).SpareDials + Tables(c.limit)
		if left := c.limit - shares; left < perProcess+45*c.groups || min(s.API.Strangers, s.API.Known, s.Admin.Strangers) < 8 {
			t.Errorf("%+v: %+v leaves %d", c, s, left)
		}
	}
	if _, err := ForSigner(1024, 20, 120); err == nil || !strings.Contains(err.Error(), "raise it to 2048") {
		t.Errorf("20 groups in 1,024 files: %v", err)
	}
}

package openfiles

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"quorate/internal/lab/knownbug"
)

func TestSilentConnectionsKeepNoNewcomerWaiting(t *testing.T) {
	knownbug.Expect(t, "the newcomer waited")
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := Listen(tcp, Room{Strangers: 64, Known: 64}, slog.New(slog.DiscardHandler))
	defer func() { _ = l.Close() }()
	var newcomer net.Conn
	for range 2000 {
		if newcomer, err = net.DialTimeout("tcp", tcp.Addr().String(), 5*time.Second); err != nil {
			t.Fatal(err)
		}
		defer func(c net.Conn) { _ = c.Close() }(newcomer)
	}
	if _, err := newcomer.Write([]byte("G")); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	for c, err := l.Accept(); err != nil || c.RemoteAddr().String() != newcomer.LocalAddr().String(); c, err = l.Accept() {
		if err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took > 200*time.Millisecond {
		t.Errorf("the newcomer waited %v behind connections that sent nothing", took)
	}
}

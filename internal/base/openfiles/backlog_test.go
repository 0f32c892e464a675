package openfiles

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestSilentConnectionsKeepNoNewcomerWaiting(t *testing.T) {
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
	// The kernel times the wait in its backlog, so that part is real. The rest runs on a false clock, which counts
	// each wait of the listener's own, and none for the processor.
	time.Sleep(150 * time.Millisecond)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		for c, err := l.Accept(); err != nil || c.RemoteAddr().String() != newcomer.LocalAddr().String(); c, err = l.Accept() {
			must(t, err)
		}
		if took := time.Since(began); took > 0 {
			t.Errorf("after 150 ms, the newcomer waited another %v behind connections that sent nothing", took)
		}
	})
}

func TestUnfinishedCallsKeepNoNewcomerWaiting(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l := Listen(tcp, Room{Strangers: 256, Known: 64}, slog.New(slog.DiscardHandler))
	defer func() { _ = l.Close() }()
	must(t, tcp.(*net.TCPListener).SetDeadline(time.Now().Add(time.Minute)))
	begin := func(from net.IP) {
		c, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}, Timeout: 5 * time.Second}).Dial("tcp", tcp.Addr().String())
		must(t, err)
		t.Cleanup(func() { _ = c.Close() })
		_, err = c.Write([]byte("P"))
		must(t, err)
	}
	accept := func() *conn {
		c, err := l.Accept()
		must(t, err)
		t.Cleanup(func() { _ = c.Close() })
		return c.(*conn)
	}
	operator := net.IPv4(127, 0, 0, 1)
	begin(operator)
	Trust(context.WithValue(t.Context(), connKey{}, accept()))

	const flood = 3500
	for i := range flood {
		begin(net.IPv4(127, 1, byte(i>>7), byte(1+i&127)))
	}
	begin(operator)
	// No stranger's chance ends for a long while, so that the test can tell waiting for one from a busy machine.
	chancesEnd := time.Now().Add(10 * time.Second)
	for c := accept(); !c.RemoteAddr().(*net.TCPAddr).IP.Equal(operator); c = accept() {
		c.engaged.Store(true)
		c.accepted = chancesEnd
	}
	if time.Now().After(chancesEnd) {
		t.Error("an address that had proved a key waited for the strangers' chances to end")
	}
}

func TestAGatewayKeepsABurstThatConnectsBeforeItCalls(t *testing.T) {
	for limit, calls := range map[int]int{1024: 600, 20_000: 3000} {
		tcp, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		l := Listen(tcp, ForGateway(limit), slog.New(slog.DiscardHandler))
		t.Cleanup(func() { _ = l.Close() })
		var accepted []net.Conn
		for range calls {
			client, err := net.Dial("tcp", tcp.Addr().String())
			must(t, err)
			c, err := l.Accept()
			must(t, err)
			t.Cleanup(func() { _, _ = client.Close(), c.Close() })
			accepted = append(accepted, c)
		}
		for _, c := range accepted {
			Trust(context.WithValue(t.Context(), connKey{}, c))
		}
		for i, c := range accepted {
			if _, err := c.Write([]byte("H")); err != nil {
				t.Fatalf("with %d files, call %d of %d was cut off: %v", limit, i, calls, err)
			}
		}
	}
}

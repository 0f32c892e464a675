package host

import (
	"crypto/tls"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/openfiles"
)

func TestTheNewestHandshakesGoFirstAndTheOldestGiveWay(t *testing.T) {
	h := &handshakes{dealing: true} // by the test
	var turns []<-chan bool
	for range maxHandshakes + 1 {
		turns = append(turns, h.join())
	}
	h.deal()
	for i, turn := range turns {
		newest := i >= len(turns)-handshakesAtOnce
		if told := len(turn) > 0; told != (newest || i == 0) || told && <-turn != newest {
			t.Errorf("handshake %d of %d is out of turn", i, len(turns))
		}
	}
	for h.deal() {
	}
	if len(turns[1]) == 0 || !<-turns[1] {
		t.Error("the oldest that waited never had its turn")
	}
}

func TestAHangUpIsSeenWithoutTakingAnyData(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = accepted.Close() }()
	server := accepted.(*net.TCPConn)
	if hungUp(server) {
		t.Error("a silent client has hung up")
	}
	_, _ = client.Write([]byte("x"))
	_ = client.Close()
	got := make([]byte, 1)
	if early := hungUp(server); early {
		t.Error("it has hung up with data unread")
	}
	if _, err := server.Read(got); err != nil || got[0] != 'x' {
		t.Errorf("read %q, %v", got, err)
	}
	if _, err := server.Read(got); err == nil || !hungUp(server) {
		t.Errorf("the hang-up is not seen: %v", err)
	}
}

func TestAFloodOfHandshakesPushesOutNoneFromAMembersHost(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	l, hosts := openfiles.Listen(tcp, openfiles.Room{Strangers: 32, Known: 1}, slog.New(slog.DiscardHandler)), new(openfiles.Hosts)
	client, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	hosts.Add(client)
	l.Reserve(hosts)
	accepted, err := l.Accept()
	require.NoError(t, err)
	defer func() { _, _, _ = accepted.Close(), client.Close(), l.Close() }()

	h, done := &handshakes{dealing: true}, make(chan error, 1) // nobody gets a turn
	go func() {
		_, err := h.await(&tls.ClientHelloInfo{Conn: accepted})
		done <- err
	}()
	for len(done) == 0 {
		h.join()
	}
	require.NoError(t, <-done)
}

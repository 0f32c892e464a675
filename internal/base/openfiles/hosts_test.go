package openfiles

import (
	"log/slog"
	"net"
	"testing"
	"time"
)

func TestNoFloodTakesThePlacesOfAMembersHost(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	room, hosts := Room{Strangers: 32, Known: 1}, new(Hosts)
	l := Listen(tcp, room, slog.New(slog.DiscardHandler))
	defer func() { _ = l.Close() }()
	l.Reserve(hosts)
	arrive := func(from net.IP) *conn {
		client, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", tcp.Addr().String())
		must(t, err)
		accepted, err := tcp.Accept()
		must(t, err)
		c := l.newConn(accepted)
		t.Cleanup(func() { _, _ = client.Close(), c.Close() })
		return c
	}
	stranger := func(i int) *conn { return arrive(net.IPv4(127, 1, 0, byte(1+i))) }
	host := net.IPv4(127, 2, 0, 1)
	link := arrive(host)
	hosts.Add(link)

	for i := range room.Strangers { // none of whose chances ends
		c := stranger(i)
		l.admit(c)
		c.accepted = time.Now().Add(time.Hour)
	}
	var votes []*conn
	for range perHost {
		c := arrive(host)
		if kept, _ := l.admit(c); !kept {
			t.Fatal("a full port did not take a call from a member's host at once")
		}
		c.accepted, votes = time.Now().Add(-time.Hour), append(votes, c)
	}
	for i := range 200 {
		l.admit(stranger(i))
	}
	for _, c := range votes {
		if c.crowd == nil {
			t.Error("the flood displaced it")
		}
	}
	if held := l.strangers.size + l.reserved.size; held > room.Strangers || l.reserves(arrive(host)) {
		t.Errorf("the port holds %d strangers, or would reserve more", held)
	}
	must(t, votes[0].Close())
	if hosts.Remove(link); l.reserves(arrive(host)) {
		t.Error("the places outlast the link")
	}
}

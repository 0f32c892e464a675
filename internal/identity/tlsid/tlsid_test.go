package tlsid

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"testing"
)

func key(seed byte) (ed25519.PublicKey, ed25519.PrivateKey) {
	private := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	return private.Public().(ed25519.PublicKey), private
}

func handshake(t *testing.T, server, client *tls.Config) error {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_ = conn.(*tls.Conn).Handshake()
			_ = conn.Close()
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	return tls.Client(conn, client).Handshake()
}

func TestOnlyThePinnedKeyIsAccepted(t *testing.T) {
	pin, private := key(1)
	_, other := key(2)
	if err := handshake(t, Server(private), Client(pin)); err != nil {
		t.Errorf("right key: %v", err)
	}
	if err := handshake(t, Server(other), Client(pin)); !errors.Is(err, ErrWrongKey) {
		t.Errorf("other key: got %v", err)
	}
	copied := Server(private)
	copied.Certificates[0].PrivateKey = other
	if handshake(t, copied, Client(pin)) == nil {
		t.Error("accepted a copy of the certificate without its key")
	}
}

func TestIsLoopback(t *testing.T) {
	for addr, want := range map[string]bool{
		"127.0.0.1:80": true, "127.8.0.1": true, "[::1]:80": true, "[::1]": true, "::1": true, "LocalHost:1": true,
		"": false, ":80": false, "0.0.0.0:80": false, "[::]:80": false, "10.0.0.1:80": false,
		"localhost.example.com:80": false, "127.0.0.1.example.com": false,
	} {
		if got := IsLoopback(addr); got != want {
			t.Errorf("IsLoopback(%q) = %v", addr, got)
		}
	}
}

func TestKeyringAnswersForEachOfItsKeys(t *testing.T) {
	var ring Keyring
	for seed := range byte(2) {
		_, private := key(seed)
		ring.Add(private)
	}
	for seed, want := range []error{nil, nil, ErrWrongKey} {
		pin, _ := key(byte(seed))
		if err := handshake(t, ring.Server(), Client(pin)); !errors.Is(err, want) {
			t.Errorf("key %d: got %v, want %v", seed, err, want)
		}
	}
}

// Package tlsid is TLS 1.3 between parties that know each other by Ed25519 key.
//
// There is no certificate authority, host name or expiry. A certificate only carries a key, the
// handshake proves that the other side holds it, and the caller compares it with the key it expects.
package tlsid

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/base32"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"strings"
	"time"
)

// ErrWrongKey means that the server holds another key than the pinned one.
var ErrWrongKey = errors.New("the server has another identity key than expected")

// wholeRecords: crypto/tls would send a connection's first 128 KiB in small records, each with its own write, so that
// a browser can begin early. Nothing here is of use before its end.
const wholeRecords = true

// Server returns a configuration that proves possession of key.
func Server(key ed25519.PrivateKey) *tls.Config {
	config := serverConfig()
	config.Certificates = []tls.Certificate{Certificate(key)}
	return config
}

func serverConfig() *tls.Config {
	// Without tickets, every connection proves its keys afresh.
	return &tls.Config{MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: wholeRecords}
}

// Name returns the server name by which a client asks for a key.
func Name(key ed25519.PublicKey) string {
	return strings.ToLower(base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(key)) + ".quorate"
}

// Client returns a configuration that accepts only a server which holds pin.
func Client(pin ed25519.PublicKey) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: Name(pin),

		DynamicRecordSizingDisabled: wholeRecords,
		// This turns off the checks of chain and name. The handshake signature is still checked.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := PeerKey(state)
			if err == nil && !key.Equal(pin) {
				return fmt.Errorf("%w: it has %x, not %x", ErrWrongKey, []byte(key), []byte(pin))
			}
			return err
		},
	}
}

// PeerKey returns the key that the other side presented.
func PeerKey(state tls.ConnectionState) (ed25519.PublicKey, error) {
	if len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return key, nil
		}
	}
	return nil, errors.New("the other side presented no Ed25519 key")
}

// Certificate returns key's self-signed certificate. It is the same every time, and valid for
// the loopback names, so that an ordinary client can also be told to trust it.
func Certificate(key ed25519.PrivateKey) tls.Certificate {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's "no expiry"
		KeyUsage:     x509.KeyUsageDigitalSignature,
		DNSNames:     []string{"localhost"},
		IPAddresses:  []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	template.Subject.CommonName = "quorate"
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		panic("tlsid: " + err.Error()) // the template is fixed, and Ed25519 needs no randomness
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// IsLoopback reports whether addr, with or without a port, can only mean this machine.
// It resolves no names, and an empty host means every interface.
func IsLoopback(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		host = strings.Trim(addr, "[]")
	}
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

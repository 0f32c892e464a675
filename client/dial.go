package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"quorate/internal/identity/tlsid"
)

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// newTransport accepts the signer's identity key, or else a certificate for host from roots.
func newTransport(dial dialer, identity ed25519.PublicKey, roots *x509.CertPool, host string, idle int) *http.Transport {
	t := &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     tlsid.Client(identity),
		TLSHandshakeTimeout: dialTimeout,
		MaxIdleConnsPerHost: idle,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
		WriteBufferSize:     16 << 10, // a record of TLS, which holds the usual batch
	}
	if roots != nil {
		t.DialTLSContext = eitherName(dial, byHost(identity, roots, host), tlsid.Client(identity))
	}
	return t
}

// newUnpinned reaches a server with any key. It is only for the chain of eras, which proves itself and takes no credential.
func newUnpinned(dial dialer) *http.Transport {
	return &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true},
		TLSHandshakeTimeout: dialTimeout,
		DisableKeepAlives:   true,
		DisableCompression:  true,
	}
}

// boundedDial takes [Config.Dial].
func boundedDial(dial dialer) dialer {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return dial(ctx, network, address)
	}
}

// nowhere is the transport to a member whose address is not known.
type nowhere struct{}

func (nowhere) CloseIdleConnections() {}

func (nowhere) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("its address is not known: list it in the directory")
}

func timedDial(dial dialer, signer int, r *router) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := dial(ctx, network, address)
		if err == nil {
			r.dialled(signer, time.Since(began))
		}
		return conn, err
	}
}

// eitherName shakes hands under one server name after another. A proxy knows its certificate by the host's
// name, and a process with several groups knows its keys by theirs.
func eitherName(dial dialer, configs ...*tls.Config) dialer {
	return func(ctx context.Context, network, address string) (_ net.Conn, first error) {
		ctx, cancel := context.WithTimeout(ctx, 2*dialTimeout)
		defer cancel()
		for _, config := range configs {
			raw, err := dial(ctx, network, address)
			if err != nil {
				return nil, cmp.Or(first, err)
			}
			conn := tls.Client(raw, config)
			if err = conn.HandshakeContext(ctx); err == nil {
				return conn, nil
			}
			if first != nil {
				err = fmt.Errorf("%w; by its identity: %w", first, err)
			}
			first = err
			_ = raw.Close()
		}
		return nil, first
	}
}

func byHost(identity ed25519.PublicKey, roots *x509.CertPool, host string) *tls.Config {
	config := tlsid.Client(identity)
	config.ServerName = host
	pinned := config.VerifyConnection
	config.VerifyConnection = func(s tls.ConnectionState) error {
		if pinned(s) == nil {
			return nil
		}
		options := x509.VerifyOptions{Roots: roots, DNSName: host, Intermediates: x509.NewCertPool()}
		for _, c := range s.PeerCertificates[1:] {
			options.Intermediates.AddCert(c)
		}
		_, err := s.PeerCertificates[0].Verify(options)
		return err
	}
	return config
}

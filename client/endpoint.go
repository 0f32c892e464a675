package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"quorate/internal/api/wire"
	"quorate/internal/charter"
	"quorate/internal/request"
	"quorate/internal/tlsid"
)

const (
	dialTimeout = 5 * time.Second
	maxAnswer   = 8 << 20 // bytes
)

// endpoint makes single HTTP calls to one signer. Its errors are all [*Error].
type endpoint struct {
	name       string
	base       string
	credential *credential
	// HTTP/1.1 with a connection for each call in progress: it costs a signer less than HTTP/2,
	// and one lost packet holds up one call.
	transport *http.Transport
}

func newEndpoint(rawURL string, member charter.Member, roots *x509.CertPool, cred *credential) (*endpoint, error) {
	u, err := url.Parse(rawURL)
	if err != nil || u.Host == "" || u.Scheme != "https" && u.Scheme != "http" {
		return nil, fmt.Errorf("client: signer %s: %q is not an http or https URL", member.Name, rawURL)
	}
	if u.Scheme == "http" && !tlsid.IsLoopback(u.Host) {
		return nil, fmt.Errorf("client: signer %s: %q is beyond loopback, so it must use https", member.Name, rawURL)
	}
	return &endpoint{
		name:       member.Name,
		base:       strings.TrimSuffix(rawURL, "/") + wire.Prefix + cred.treasury + "/",
		credential: cred,
		transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSClientConfig:     trust(member.Identity, roots, u.Hostname()),
			TLSHandshakeTimeout: dialTimeout,
			MaxIdleConnsPerHost: maxCalls,
			IdleConnTimeout:     time.Minute,
			DisableCompression:  true,
		},
	}, nil
}

// trust accepts the signer's identity key, or else a certificate for host from roots.
func trust(identity ed25519.PublicKey, roots *x509.CertPool, host string) *tls.Config {
	config := tlsid.Client(identity)
	if roots == nil {
		return config
	}
	config.ServerName = host // which is how a signer or a proxy knows to present that certificate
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

// message is an HTTP call that any signer can be sent.
type message struct {
	path   string
	query  url.Values
	body   []byte      // nil for a GET
	header http.Header // nil to send the read credential
}

// open returns the body of a successful answer.
func (e *endpoint) open(ctx context.Context, m message) (io.ReadCloser, error) {
	method, target := http.MethodGet, e.base+m.path
	if m.body != nil {
		method = http.MethodPost
	}
	if len(m.query) > 0 {
		target += "?" + m.query.Encode()
	}
	r, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(m.body))
	if err != nil {
		return nil, e.broken(err)
	}
	if m.header != nil {
		r.Header = m.header.Clone()
	} else {
		r.Header.Set("Authorization", e.credential.header())
	}
	r.Header.Set("Content-Type", "application/json")
	r.Header["Idempotency-Key"] = nil // not sent; lets net/http retry on a connection that had gone stale
	answer, err := e.transport.RoundTrip(r)
	if err != nil {
		return nil, e.broken(err)
	}
	if answer.StatusCode != http.StatusOK {
		return nil, e.failure(answer)
	}
	return answer.Body, nil
}

func (e *endpoint) failure(answer *http.Response) *Error {
	var f wire.Failure
	var out *Error
	if err := decode(answer.Body, &f); err == nil && f.Error != nil {
		out = f.Error.Err()
	} else {
		out = e.broken(fmt.Errorf("HTTP status %d", answer.StatusCode)) // from a proxy, perhaps
	}
	if seconds, err := strconv.ParseUint(answer.Header.Get("Retry-After"), 10, 16); err == nil && out.RetryAfter == 0 {
		out.RetryAfter = time.Duration(seconds) * time.Second
	}
	return out
}

func (e *endpoint) broken(err error) *Error {
	return request.Errorf(CodeUnavailable, "", "signer %s: %v", e.name, err)
}

// fetch makes one call and decodes its answer.
func fetch[T any](ctx context.Context, e *endpoint, m message) (v T, err error) {
	body, err := e.open(ctx, m)
	if err != nil {
		return v, err
	}
	if err := decode(body, &v); err != nil {
		return v, e.broken(err)
	}
	return v, nil
}

func decode(body io.ReadCloser, into any) error {
	defer func() { _ = body.Close() }()
	return json.UnmarshalRead(io.LimitReader(body, maxAnswer), into)
}

// credential keeps a read credential good. It stays between a quarter and a half of the longest
// lifetime from expiry, so clocks may differ by hours.
type credential struct {
	key      ed25519.PrivateKey
	treasury string

	mu      sync.Mutex
	value   string
	renewal time.Time
}

func (c *credential) header() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now().Round(0); now.After(c.renewal) { // by the wall clock, which signers use
		c.value = wire.NewCredential(c.key, c.treasury, now.Add(wire.MaxLifetime/2)).Header()
		c.renewal = now.Add(wire.MaxLifetime / 4)
	}
	return c.value
}

// Package remote is the client of a simulated ledger node.
//
// A [Client] is a [ledger.Node] and a [ledger.Courier]. Its other methods are the faucet.
package remote

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/cork"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/tlsid"
)

// oneRecord is what TLS sends in one write.
const oneRecord = 16 << 10

// refusal is a no that waiting doesn't change.
type refusal struct{ error }

// unanswered adds [ledger.ErrNoAnswer] to an error, and nothing to its text.
type unanswered struct{ error }

func (u unanswered) Unwrap() []error { return []error{u.error, ledger.ErrNoAnswer} }

// Client talks to one node. It is safe for concurrent use, and keeps a connection for each call under way.
type Client struct {
	endpoint  string
	key       ed25519.PublicKey
	transport *http.Transport
	streams   *http.Transport // the same, unless calls are limited
	feeds     atomic.Uint64
}

// New returns a client of the node at endpoint, a host and port, which must prove that it holds
// key. With a nil key it speaks plain HTTP, and only to loopback.
func New(endpoint string, key ed25519.PublicKey) *Client {
	transport := &http.Transport{
		DialContext:         cork.Dial(&net.Dialer{Timeout: protocol.Silence}),
		TLSHandshakeTimeout: protocol.Silence,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
		WriteBufferSize:     oneRecord,
	}
	if key != nil {
		transport.TLSClientConfig = tlsid.Client(key)
	}
	return &Client{endpoint: endpoint, key: key, transport: transport, streams: transport}
}

// WithCredential returns a new client of the same node, which proves that it holds identity.
// A node that listens beyond loopback opens its faucet only to keys that it was told of.
func (c *Client) WithCredential(identity ed25519.PrivateKey) *Client {
	proving := New(c.endpoint, c.key)
	if c.key != nil && identity != nil {
		proving.transport.TLSClientConfig.Certificates = []tls.Certificate{tlsid.Certificate(identity)}
	}
	return proving
}

// WithCallLimit returns a new client of the same node, which keeps at most n connections for
// calls; more calls wait their turn. Feeds and listings don't count, since they last.
func (c *Client) WithCallLimit(n int) *Client {
	limited := &Client{endpoint: c.endpoint, key: c.key, transport: c.transport.Clone(), streams: c.transport.Clone()}
	limited.transport.MaxConnsPerHost, limited.streams.DisableKeepAlives = n, true
	return limited
}

// Close drops the connections that no call is using.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// open makes a call, a POST if it has a body, and returns the answer whatever its status.
func (c *Client) open(ctx context.Context, via *http.Transport, script []byte, call string, body []byte) (*http.Response, error) {
	scheme, method := "https://", http.MethodGet
	if c.key == nil {
		if !tlsid.IsLoopback(c.endpoint) {
			return nil, refusal{errors.New("the node's key is needed to reach it beyond loopback")}
		}
		scheme = "http://"
	}
	if body != nil {
		method = http.MethodPost
	}
	if len(body) > oneRecord {
		ctx = cork.Request(ctx)
	}
	url := scheme + c.endpoint + protocol.Prefix + hex.EncodeToString(script) + call
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header["Idempotency-Key"] = nil // not sent: it lets net/http resend when a kept connection is dead
	return via.RoundTrip(req)
}

// succeeded turns an answer's status into an error.
func succeeded(answer *http.Response) error {
	switch answer.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusNotFound:
		return ledger.ErrNotFound
	}
	reason, _ := io.ReadAll(io.LimitReader(answer.Body, 1024))
	err := fmt.Errorf("%s: %s", answer.Status, strings.TrimSpace(string(reason)))
	if answer.StatusCode < http.StatusInternalServerError {
		return refusal{err}
	}
	return err
}

// call makes a call and returns its whole answer.
func (c *Client) call(ctx context.Context, script []byte, call string, body []byte) ([]byte, error) {
	answer, err := c.open(ctx, c.transport, script, call, body)
	if err != nil {
		return nil, c.wrap(err)
	}
	defer func() { _ = answer.Body.Close() }()
	if err := succeeded(answer); err != nil {
		return nil, c.wrap(err)
	}
	b, err := io.ReadAll(io.LimitReader(answer.Body, protocol.MaxBody))
	return b, c.wrap(err)
}

// stream makes a call and, if accept likes the answer, passes on each of its frames, which is valid
// only until each returns. It gives up when it has waited for the node for longer than patience.
func (c *Client) stream(
	ctx context.Context, script []byte, call string, patience time.Duration,
	accept func(*http.Response) error, each func(*codec.Reader) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(patience, func() { cancel(fmt.Errorf("the node was silent for %v", patience)) })
	defer silence.Stop()

	answer, err := c.open(ctx, c.streams, script, call, nil)
	if err != nil {
		return c.wrap(err)
	}
	defer func() { _ = answer.Body.Close() }()
	if err := accept(answer); err != nil {
		return c.wrap(err)
	}
	var frame []byte
	for frames := bufio.NewReader(answer.Body); ; silence.Reset(patience) {
		if frame, err = protocol.ReadFrame(frames, frame); err == io.EOF {
			return nil
		} else if err != nil {
			return c.wrap(err)
		}
		silence.Stop() // the caller may take as long as it likes
		if err := each(codec.NewReader(frame)); err != nil {
			return err
		}
	}
}

func (c *Client) wrap(err error) error {
	if err == nil {
		return nil
	}
	if _, refused := errors.AsType[refusal](err); !refused && !errors.Is(err, ledger.ErrNotFound) && !errors.Is(err, ledger.ErrForked) && !errors.Is(err, tlsid.ErrWrongKey) {
		err = unanswered{err}
	}
	return fmt.Errorf("ledger %s: %w", c.endpoint, err)
}

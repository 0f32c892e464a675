// Package rpc calls a Bitcoin node, over the JSON-RPC that Bitcoin Core and btcd share.
//
// Messages are btcd's btcjson and wire types. The transport is net/http and not btcd's rpcclient, which takes no
// context, sends one call at a time, retries by itself, and keeps a replaced cookie for 30 seconds.
//
// An error is a *btcjson.RPCError if the node refused the call. Any other wraps [ledger.ErrNoAnswer], or
// [ledger.ErrUnfit] if the operator has to mend something.
package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/btcsuite/btcd/btcjson"

	"quorate/internal/base/sleep"
	"quorate/internal/core/ledger"
)

const (
	maxConnections = 4 // btcd takes ten clients in all
	maxAnswer      = 256 << 20
	callTimeout    = 15 * time.Second
	busyPause      = 10 * time.Millisecond
)

// Client is a client of one node. It may be called concurrently.
type Client struct {
	endpoint Endpoint
	http     *http.Client
}

// New returns a client, which connects at its first call.
func New(e Endpoint) (*Client, error) {
	if err := e.Check(); err != nil {
		return nil, err
	}
	config, err := e.tlsConfig()
	return &Client{e, &http.Client{
		Transport:     &http.Transport{TLSClientConfig: config, MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, err
}

// Close drops the connections that no call is using.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Unfit returns a [ledger.ErrUnfit] that names the node, and then says what is wrong with it.
func (c *Client) Unfit(format string, args ...any) error {
	return fmt.Errorf("%w: %s %s", ledger.ErrUnfit, c.endpoint.URL, fmt.Sprintf(format, args...))
}

func (c *Client) noAnswer(cause any) error {
	return fmt.Errorf("%w: %s: %v", ledger.ErrNoAnswer, c.endpoint.URL, cause)
}

// Call makes one call, and decodes its result unless that is nil.
func (c *Client) Call(ctx context.Context, result any, method string, params ...any) error {
	answers, err := c.batch(ctx, method, [][]any{params})
	switch {
	case err != nil:
		return err
	case answers[0].Error != nil:
		return fmt.Errorf("%s: %w", method, answers[0].Error)
	case result == nil:
		return nil
	}
	if err := json.Unmarshal(answers[0].Result, result); err != nil {
		return c.noAnswer(fmt.Errorf("%s: %w", method, err))
	}
	return nil
}

// batch calls a method with each list of parameters, in order, and returns an answer for each.
func (c *Client) batch(ctx context.Context, method string, params [][]any) (_ []btcjson.Response, err error) {
	calls := make([]*btcjson.Request, len(params))
	for i, p := range params {
		if calls[i], err = btcjson.NewRequest(btcjson.RpcVersion2, i, method, p); err != nil {
			return nil, err
		}
	}
	body, err := json.Marshal(calls)
	if err != nil || len(calls) == 0 {
		return nil, err
	}
	var answers []btcjson.Response
	if err := c.post(ctx, body, &answers); err != nil {
		return nil, err
	}
	if len(answers) != len(calls) {
		return nil, c.noAnswer(fmt.Sprintf("%d answers to %d calls", len(answers), len(calls)))
	}
	for i, a := range answers {
		if a.ID == nil || *a.ID != any(float64(i)) {
			return nil, c.noAnswer("the answers are out of order")
		}
		if a.Error != nil && a.Error.Code == btcjson.ErrRPCInWarmup {
			return nil, c.noAnswer(a.Error.Message)
		}
	}
	return answers, nil
}

// post repeats a call that a busy node turned away unread.
func (c *Client) post(ctx context.Context, body []byte, answers any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, answer, err := c.postOnce(ctx, body)
	for status == http.StatusServiceUnavailable && sleep.For(ctx, busyPause) {
		status, answer, err = c.postOnce(ctx, body)
	}
	switch {
	case err != nil:
		return err
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return c.Unfit("refuses the credentials of %s (HTTP %d)", c.endpoint.secretFile(), status)
	case json.Unmarshal(answer, answers) != nil:
		return c.noAnswer(fmt.Sprintf("HTTP %d: %.200q", status, answer))
	}
	return nil
}

func (c *Client) postOnce(ctx context.Context, body []byte) (status int, answer []byte, err error) {
	user, password, err := c.endpoint.credentials()
	if err != nil {
		return 0, nil, c.Unfit("needs credentials: %v", err)
	}
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, c.endpoint.URL, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	call.SetBasicAuth(user, password)
	call.Header.Set("Content-Type", "application/json")
	call.Header["Idempotency-Key"] = nil // not sent, but net/http then retries on a connection that the node had closed
	response, err := c.http.Do(call)
	if bad, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return 0, nil, c.Unfit("has a certificate that is not trusted: %v", bad.Err)
	} else if err != nil {
		return 0, nil, c.noAnswer(errors.Unwrap(err))
	}
	answer, err = io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return 0, nil, c.noAnswer(err)
	}
	return response.StatusCode, answer, nil
}

package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"quorate/internal/base/idle"
	"quorate/internal/base/sleep"
)

const (
	// silence is how long a post may go without a byte in either direction. Its whole time has no bound, since links differ.
	silence = 15 * time.Second
	// The pause before a post that was turned away is repeated doubles, between these.
	firstBusyPause, lastBusyPause = 10 * time.Millisecond, time.Second
)

var errSilent = fmt.Errorf("it was silent for %v", silence)

// post returns the status and body of the answer. It repeats what a busy node turned away unread.
func (c *Client) post(ctx context.Context, body []byte, limit int64) (status int, answer []byte, err error) {
	giveUp := time.Now().Add(silence)
	for pause := firstBusyPause; ; pause = min(2*pause, lastBusyPause) {
		status, answer, err = c.postOnce(ctx, body, limit)
		if status != http.StatusServiceUnavailable || time.Now().After(giveUp) || !sleep.For(ctx, pause) {
			return status, answer, err
		}
	}
}

func (c *Client) postOnce(ctx context.Context, body []byte, limit int64) (status int, answer []byte, err error) {
	for _, places := range [...]chan struct{}{c.turns, c.busy} {
		select { // here and not in the transport, where the wait behind slow answers would pass for silence
		case places <- struct{}{}:
			defer func() { <-places }()
		case <-ctx.Done():
			return 0, nil, c.noAnswer(context.Cause(ctx))
		}
	}
	ctx, watch, stop := idle.Limit(ctx, silence, errSilent)
	defer stop()

	call, err := c.request(ctx, body, watch)
	if err != nil {
		return 0, nil, err
	}
	response, err := c.http.Do(call)
	if err != nil {
		return 0, nil, c.broken(ctx, errors.Unwrap(err))
	}
	watch.Move()
	answer, err = io.ReadAll(io.LimitReader(watch.Body(response.Body), limit+1))
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return 0, nil, c.broken(ctx, err)
	} else if int64(len(answer)) > limit {
		return 0, nil, c.broken(ctx, fmt.Errorf("its answer has over %d bytes", limit))
	}
	return response.StatusCode, answer, nil
}

func (c *Client) request(ctx context.Context, body []byte, watch *idle.Watch) (*http.Request, error) {
	user, password, err := c.endpoint.credentials()
	if err != nil {
		return nil, c.Unfit("needs credentials: %v", err)
	}
	open := func() io.ReadCloser { return watch.Body(io.NopCloser(bytes.NewReader(body))) }
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, c.endpoint.URL, open())
	if err != nil {
		return nil, err
	}
	call.ContentLength, call.GetBody = int64(len(body)), func() (io.ReadCloser, error) { return open(), nil }
	call.SetBasicAuth(user, password)
	call.Header.Set("Content-Type", "application/json")
	call.Header["Idempotency-Key"] = nil // not sent, but net/http then retries on a connection that the node had closed
	return call, nil
}

// broken returns the error of a post that got no whole answer.
func (c *Client) broken(ctx context.Context, err error) error {
	if bad, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return c.Unfit("has a certificate that is not trusted: %v", bad.Err)
	} else if ctx.Err() != nil {
		return c.noAnswer(context.Cause(ctx))
	}
	return perhapsTooLarge{c.noAnswer(err)}
}

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/core/request"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/api/wire"
)

// call is one withdrawal.
type call struct {
	text      []byte // the whole HTTP request
	due, done time.Time
	retries   int
}

func signedCall(t *directory.Treasury, key ed25519.PrivateKey, w client.Withdrawal) []byte {
	var list request.Body
	list.Add(w.ID, w.Address, bitcoin.Amount(w.Amount))
	body := list.Bytes()
	text := fmt.Appendf(nil, "POST /v1/treasuries/%s/withdrawals?wait=confirmed&receipts=%v HTTP/1.1\r\n", t.Charter.Address(), *receipts)
	text = fmt.Appendf(text, "Host: localhost\r\n%s: %x\r\n", wire.HeaderKey, key.Public())
	return fmt.Appendf(text, "%s: %x\r\nContent-Length: %d\r\n\r\n%s", wire.HeaderSignature, request.Sign(key, t.Charter.Audience(), body), len(body), body)
}

// caller is one connection to one signer.
type caller struct {
	conn    net.Conn
	answers *bufio.Reader
	body    bytes.Buffer
}

// dialAll makes the same first call on each connection, since signers soon drop one that has made none.
func dialAll(ctx context.Context, t *directory.Treasury, n int, first []byte) ([]*caller, error) {
	var dials errgroup.Group
	dials.SetLimit(32 * len(t.Signers))
	callers := make([]*caller, n)
	for i := range callers {
		dials.Go(func() error {
			signer := i % len(t.Signers)
			dialer := tls.Dialer{Config: tlsid.Client(t.Committee().Card(signer).Identity)}
			conn, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(t.Signers[signer].API, "https://"))
			if err != nil {
				return err
			}
			callers[i] = &caller{conn: conn, answers: bufio.NewReader(conn)}
			return callers[i].complete(ctx, &call{text: first})
		})
	}
	return callers, dials.Wait()
}

func (c *caller) close() { _ = c.conn.Close() }

// complete repeats a call until it is confirmed, and pauses as it is told to.
func (c *caller) complete(ctx context.Context, next *call) error {
	for ; ctx.Err() == nil; next.retries++ {
		if err := c.exchange(next.text); err != nil {
			return err
		}
		if bytes.Contains(c.body.Bytes(), []byte(`"status":"confirmed"`)) {
			next.done = time.Now()
			return nil
		}
		var answer wire.Failure
		if json.Unmarshal(c.body.Bytes(), &answer) != nil || bytes.Contains(c.body.Bytes(), []byte(`"final":true`)) {
			return fmt.Errorf("a signer answered %s", c.body.Bytes())
		}
		if answer.Error != nil {
			sleep.For(ctx, time.Duration(answer.Error.RetryAfterMS)*time.Millisecond)
		}
	}
	return ctx.Err()
}

func (c *caller) exchange(text []byte) error {
	if err := c.conn.SetDeadline(time.Now().Add(time.Minute)); err != nil {
		return err
	}
	if _, err := c.conn.Write(text); err != nil {
		return err
	}
	answer, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return err
	}
	c.body.Reset()
	_, err = c.body.ReadFrom(answer.Body)
	return errors.Join(err, answer.Body.Close())
}

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/core/request"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/api/wire"
	"quorate/scripts/cases/internal/rig"
)

const hangUpAfter = 2 * time.Second

// storm has callers without a client send one withdrawal each, all at once, until they hear that it is confirmed.
func storm(ctx context.Context, r rig.Rig) error {
	t := r.Directory().Treasuries[0]
	storming, stop := context.WithTimeout(ctx, *duration)
	defer stop()
	var work sync.WaitGroup
	var calls, heard atomic.Int64
	began := time.Now()
	for n := range *callers {
		work.Go(func() {
			c := newCaller(t, r.Requester(), rig.Withdrawal("storm", n))
			defer c.hangUp()
			for storming.Err() == nil {
				if calls.Add(1); c.try(storming) {
					heard.Add(1)
					return
				}
			}
		})
	}
	paid, n, paidAfter := newMeter(r, t), 0, time.Duration(0)
	for n < *callers && sleep.For(storming, 100*time.Millisecond) {
		if now, err := paid(ctx); err == nil {
			n, paidAfter = now, time.Since(began)
		}
	}
	work.Wait()
	fmt.Printf("storm of %d: %d paid after %.1f s, %d heard after %.1f s, in %d calls\n",
		*callers, n, paidAfter.Seconds(), heard.Load(), time.Since(began).Seconds(), calls.Load())
	return paid.atMost(ctx, *callers)
}

// caller keeps its connection until a call takes too long. Then it hangs up, and calls any signer at once.
type caller struct {
	treasury *directory.Treasury
	body     []byte
	header   http.Header
	conn     net.Conn
	url      string
}

func newCaller(t *directory.Treasury, key ed25519.PrivateKey, w client.Withdrawal) *caller {
	var text request.Body
	text.Add(w.ID, w.Address, bitcoin.Amount(w.Amount))
	body := text.Bytes()
	signature := request.Sign(key, t.Charter.Audience(), body)
	return &caller{treasury: t, body: body, header: http.Header{
		wire.HeaderKey:       {hex.EncodeToString(key.Public().(ed25519.PublicKey))},
		wire.HeaderSignature: {hex.EncodeToString(signature[:])},
	}}
}

func (c *caller) hangUp() {
	if c.conn != nil {
		_ = c.conn.Close()
		c.conn = nil
	}
}

// try reports whether the withdrawal is confirmed. If a signer says when to call again, it waits until then.
func (c *caller) try(ctx context.Context) bool {
	var answer struct {
		wire.Results
		wire.Failure
	}
	text, err := c.call(ctx)
	if err != nil || json.Unmarshal(text, &answer) != nil {
		c.hangUp()
		return false
	}
	if answer.Error != nil {
		sleep.For(ctx, time.Duration(answer.Error.RetryAfterMS)*time.Millisecond)
	}
	return len(answer.Results.Results) == 1 && answer.Results.Results[0].Status == client.Confirmed
}

func (c *caller) call(ctx context.Context) ([]byte, error) {
	end := time.Now().Add(hangUpAfter)
	if c.conn == nil {
		if err := c.dial(ctx, end); err != nil {
			return nil, err
		}
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(c.body))
	if err != nil {
		return nil, err
	}
	r.Header = c.header
	_ = c.conn.SetDeadline(end) // if it is broken, the write says so
	if err := r.Write(c.conn); err != nil {
		return nil, err
	}
	answer, err := http.ReadResponse(bufio.NewReader(c.conn), r)
	if err != nil {
		return nil, err
	}
	defer func() { _ = answer.Body.Close() }()
	return io.ReadAll(answer.Body)
}

func (c *caller) dial(ctx context.Context, end time.Time) (err error) {
	t, signer := c.treasury, rand.IntN(len(c.treasury.Signers))
	c.url = t.Signers[signer].API + wire.Prefix + t.Charter.Address() + "/withdrawals?wait=confirmed"
	dialer := tls.Dialer{NetDialer: &net.Dialer{Deadline: end}, Config: tlsid.Client(t.Committee().Card(signer).Identity)}
	c.conn, err = dialer.DialContext(ctx, "tcp", t.Signers[signer].API[len("https://"):])
	return err
}

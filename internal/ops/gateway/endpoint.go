package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"quorate/internal/base/idle"
	"quorate/internal/identity/tlsid"
)

const (
	postTimeout      = 15 * time.Second // from the last byte that was sent
	longestAskedWait = time.Minute      // since every later event waits too
	maxReply         = 64 << 10         // read from the back end, to keep its connection
)

var errSilent = fmt.Errorf("the back end was silent for %v", postTimeout)

// Endpoint is a back end's URL. Its messages are signed as Standard Webhooks 1.0 says, with HMAC-SHA256.
type Endpoint struct {
	url     string
	secrets [][]byte
	// A bare transport follows no redirect and uses no proxy. Either could make another's 200 count as the back end's.
	transport http.Transport
}

// CheckURL returns an error unless webhooks may be sent to a URL.
func CheckURL(address string) error {
	switch u, err := url.Parse(address); {
	case err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https":
		return errors.New("it must be a URL such as http://127.0.0.1:8000/webhook")
	case u.User != nil:
		return errors.New("it can't have a user or a password: the back end checks each webhook's signature")
	case u.Scheme == "http" && !tlsid.IsLoopback(u.Host):
		return errors.New("beyond loopback it must be https")
	}
	return nil
}

// NewEndpoint takes a URL that [CheckURL] accepts. Each secret signs each message, so that one can replace another.
func NewEndpoint(address string, secrets [][]byte) *Endpoint {
	// HTTP/2 keeps a connection after a call on it has timed out, so only pings end one that has died silently.
	pings := &http.HTTP2Config{SendPingTimeout: postTimeout / 3, PingTimeout: postTimeout / 2}
	return &Endpoint{url: address, secrets: secrets, transport: http.Transport{HTTP2: pings}}
}

// rejection is an answer with which the back end did not take a message.
type rejection struct {
	status int
	wait   time.Duration // that it asks for
}

func (r rejection) Error() string {
	return fmt.Sprintf("the back end answered %d %s", r.status, http.StatusText(r.status))
}

// rejectionOf reads Retry-After, which is in seconds or a date.
func rejectionOf(reply *http.Response) rejection {
	r, after := rejection{status: reply.StatusCode}, reply.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(after, 10, 32); err == nil {
		r.wait = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(after); err == nil {
		r.wait = time.Until(date)
	}
	return r
}

// askedWait returns how long the back end wants to be left alone after a failed try.
func askedWait(err error) time.Duration {
	refused, _ := errors.AsType[rejection](err)
	return min(refused.wait, longestAskedWait)
}

// post tries once. Only a status from 200 to 299 means that the back end has taken the message.
func (e *Endpoint) post(ctx context.Context, id string, body []byte) error {
	ctx, watch, stop := idle.Limit(ctx, postTimeout, errSilent)
	defer stop()
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	r.Body = watch.Body(r.Body)
	now := strconv.FormatInt(time.Now().Unix(), 10)
	r.Header.Set("Content-Type", contentJSON)
	r.Header.Set("Webhook-Id", id)
	r.Header.Set("Webhook-Timestamp", now)
	r.Header.Set("Webhook-Signature", e.sign(id, now, body))
	reply, err := e.transport.RoundTrip(r)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	_, _ = io.CopyN(io.Discard, reply.Body, maxReply) // the status says all
	_ = reply.Body.Close()
	if reply.StatusCode/100 != 2 {
		return rejectionOf(reply)
	}
	return nil
}

func (e *Endpoint) sign(id, timestamp string, body []byte) string {
	var signatures []string
	for _, secret := range e.secrets {
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte(id + "." + timestamp + "."))
		mac.Write(body)
		signatures = append(signatures, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	}
	return strings.Join(signatures, " ")
}

package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/api/wire"
)

const (
	dialTimeout = 5 * time.Second
	maxText     = 300 // bytes of a signer's explanation
)

// endpoint makes single HTTP calls to one signer, in one era. Its errors are all [*Error].
type endpoint struct {
	group       *group
	era         *era
	signer      int
	name        string
	identity    ed25519.PublicKey // nil at an address that is no member's
	root        string            // of its server; "" if that is not known
	treasury    uint32            // whose path it calls
	pinger      *pinger
	presence    *presence
	fetching    chan struct{} // holds a token while the chain of eras is fetched
	credentials credentials
	// HTTP/1.1 with a connection for each call in progress: it costs a signer less than HTTP/2,
	// and one lost packet holds up one call.
	transport transport
	reads     places
}

type transport interface {
	http.RoundTripper
	CloseIdleConnections()
}

func checkURL(rawURL string) error {
	u, err := url.Parse(rawURL)
	if err != nil || u.Host == "" || u.Scheme != "https" && u.Scheme != "http" {
		return fmt.Errorf("%q is not an http or https URL", rawURL)
	}
	if u.Scheme == "http" && !tlsid.IsLoopback(u.Host) {
		return fmt.Errorf("%q is beyond loopback, so it must use https", rawURL)
	}
	return nil
}

// newEndpoint takes a URL that has passed checkURL, or "". The caller adds the era and the credentials.
func (g *group) newEndpoint(signer int, member charter.Member, rawURL string) *endpoint {
	cfg := &g.follower.config
	reads := min(cmp.Or(cfg.MaxReads, maxCalls), maxCalls)
	e := &endpoint{
		group: g, signer: signer, name: member.Name, identity: member.Identity, root: strings.TrimSuffix(rawURL, "/"),
		presence: new(presence), fetching: make(chan struct{}, 1), transport: nowhere{}, reads: newPlaces(reads),
	}
	e.pinger = &pinger{ctx: g.ctx, router: g.router, endpoint: e}
	if u, _ := url.Parse(rawURL); rawURL != "" {
		e.transport = newTransport(timedDial(g.dial, signer, g.router), member.Identity, cfg.RootCAs, u.Hostname(), reads)
	}
	return e
}

// newStranger returns an endpoint that is only good for asking for the chain of eras.
func (g *group) newStranger(rawURL string) *endpoint {
	return &endpoint{group: g, root: strings.TrimSuffix(rawURL, "/"), presence: new(presence), transport: g.unpinned}
}

// endpoint returns a signer's endpoint for the client's treasury.
func (c *Client) endpoint(signer int) *endpoint { return c.signers()[signer].at(c.treasury) }

func (e *endpoint) at(treasury uint32) *endpoint {
	moved := *e
	moved.treasury = treasury
	return &moved
}

// message is an HTTP call that any signer can be sent.
type message struct {
	path   string
	query  url.Values
	body   []byte      // nil for a GET
	header http.Header // nil to send the read credential
	// withdrawn is set if the body has an effect. It reports that a caller has stopped wanting that.
	withdrawn func() bool
	// answered, if set, gets the header of a successful answer.
	answered func(http.Header)

	instant bool // see question.instant
}

// open returns the body of a successful answer.
func (e *endpoint) open(ctx context.Context, m message) (io.ReadCloser, error) {
	method, target := http.MethodGet, e.root+wire.Prefix+wire.Place(e.group.charter.Address(), e.treasury)+"/"+m.path
	if m.body != nil {
		method = http.MethodPost
	}
	if len(m.query) > 0 {
		target += "?" + m.query.Encode()
	}
	r, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(m.body))
	if err != nil {
		return nil, broken(err)
	}
	if m.header != nil {
		r.Header = m.header.Clone()
	} else {
		e.credentials.of(e.treasury).addTo(r.Header)
		r.Header.Set(wire.HeaderItemErrors, wire.WithItemErrors)
	}
	r.Header.Set(wire.HeaderWholeReasons, wire.WithWholeReasons)
	r.Header.Set("Content-Type", "application/json")
	r.Header["Idempotency-Key"] = nil // not sent; lets net/http retry on a connection that had gone stale
	e.era.milestones.show(e.signer, r.Header)
	gate, began := gateBody(r, m), time.Now()
	e.pinger.begin()
	answer, err := e.transport.RoundTrip(r)
	e.pinger.end(err == nil)
	e.era.milestones.hear(e.signer, answer)
	if err != nil && gate.shut.Load() {
		return nil, errWithdrawn
	} else if err != nil {
		return nil, e.unreached(ctx, err)
	}
	if err := e.heardEra(ctx, answer, began); err != nil {
		_ = answer.Body.Close()
		return nil, err
	}
	if answer.StatusCode != http.StatusOK {
		return nil, failure(answer)
	}
	e.group.router.suspects.hear(time.Now(), e.signer, signerSet(wire.ParseSilent(answer.Header.Get(wire.HeaderSilent))))
	e.group.router.reaches(e.signer, wire.ParseReach(answer.Header.Get(wire.HeaderReach)))
	if m.answered != nil {
		m.answered(answer.Header)
	}
	return answer.Body, nil
}

func failure(answer *http.Response) *Error {
	var f wire.Failure
	out := broken(fmt.Errorf("HTTP status %d", answer.StatusCode)) // from a proxy, perhaps
	if decode(answer.Body, &f) == nil && f.Error != nil {
		out = tame(f.Error)
	}
	if seconds, err := strconv.ParseUint(answer.Header.Get("Retry-After"), 10, 16); err == nil && out.RetryAfter == 0 {
		out.RetryAfter = min(time.Duration(seconds)*time.Second, maxRest)
	}
	return out
}

// tame returns a signer's error with its texts fit to show, and its wait within bounds.
func tame(e *wire.Error) *Error {
	if e == nil {
		return nil
	}
	return &Error{
		Code: Code(printable(string(e.Code))), Message: printable(e.Message), Field: printable(e.Field), Treasury: e.Treasury,
		RetryAfter: time.Duration(min(max(e.RetryAfterMS, 0), maxRest.Milliseconds())) * time.Millisecond,
	}
}

func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, strings.Clone(text[:min(len(text), maxText)]))
}

// broken is the error of a signer that gave no proper answer. The cause may quote what it sent.
func broken(cause error) *Error {
	return &Error{Code: CodeUnavailable, Message: printable(cause.Error())}
}

// fetch makes one call and decodes its answer.
func fetch[T any](ctx context.Context, e *endpoint, m message) (T, error) {
	var v, none T
	if err := fetchInto(ctx, e, m, &v); err != nil {
		return none, err
	}
	return v, nil
}

func fetchInto(ctx context.Context, e *endpoint, m message, answer any) error {
	if m.header == nil && !m.query.Has("wait") {
		leave, err := e.reads.enter(ctx)
		if err != nil {
			return broken(err)
		}
		defer leave()
	}
	body, err := e.open(ctx, m)
	if err != nil {
		return err
	}
	if err := decode(body, answer); err != nil {
		return broken(err)
	}
	return nil
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func decode(body io.ReadCloser, into any) error {
	defer func() { _ = body.Close() }()
	text := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(text)
	text.Reset()
	if _, err := text.ReadFrom(io.LimitReader(body, wire.MaxAnswer)); err != nil {
		return err
	}
	return unmarshal(text.Bytes(), into)
}

// hasTooManyValues counts the commas outside strings. Ids and reasons may have any number.
func hasTooManyValues(text []byte) bool {
	if bytes.Count(text, []byte(",")) <= wire.MaxValues {
		return false
	}
	commas, quoted := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case c == '\\' && quoted:
			i++
		case c == ',' && !quoted:
			commas++
		}
	}
	return commas > wire.MaxValues
}

func unmarshal(text []byte, into any) error {
	if hasTooManyValues(text) {
		return errors.New("the answer has too many values")
	}
	switch a := into.(type) {
	case *wire.Results:
		return unmarshalResults(text, a, &a.Results)
	case *wire.Page:
		return unmarshalResults(text, a, &a.Results)
	case *wire.Confirmations:
		return unmarshalResults(text, a, &a.Results.Results)
	}
	return json.Unmarshal(text, into)
}

// credentials are a client's two: one for its first treasury, and one for every other.
type credentials struct {
	home, all *credential
	operator  bool // its previews, lists and handovers cover the group, at any path
}

func newCredentials(cfg *Config, committee *Committee) credentials {
	_, operator := committee.Member(cfg.Key.Public().(ed25519.PublicKey))
	return credentials{
		home:     &credential{key: cfg.Key, charter: cfg.Charter, treasury: cfg.Treasury},
		all:      &credential{key: cfg.Key, charter: cfg.Charter, treasury: All},
		operator: operator,
	}
}

func (c credentials) of(treasury uint32) *credential {
	if treasury == c.home.treasury && !c.operator {
		return c.home
	}
	return c.all
}

// credential keeps a read credential good. It stays between a quarter and a half of the longest
// lifetime from expiry, so clocks may differ by hours.
type credential struct {
	key      ed25519.PrivateKey
	charter  *charter.Charter
	treasury uint32

	mu    sync.Mutex
	value string
	made  time.Time
}

func (c *credential) addTo(h http.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now().Round(0); now.Sub(c.made).Abs() > wire.MaxLifetime/4 { // by the wall clock, which signers use
		c.value = wire.NewCredential(c.key, request.Audience(c.charter.ReadAudience(), c.treasury), now.Add(wire.MaxLifetime/2)).Header()
		c.made = now
	}
	h.Set("Authorization", c.value)
}

package rpc

import (
	"crypto/tls"
	"net/http"
	"slices"
	"sync"
)

const (
	// maxConnections bounds a pool's connections to one node. btcd takes ten clients in all, and Core 32 takes 16.
	maxConnections = 8
	// maxPosts bounds a client's posts at one time, so that its slow calls leave connections for the others.
	maxPosts = maxConnections / 2
)

// Pool makes clients that share their connections to each node. The zero value is ready for use.
type Pool struct {
	mu    sync.Mutex
	lines []*line
}

// line is the connections to one node. Posts get them in the order of their arrival.
type line struct {
	url   string
	trust *tls.Config // nil for the system's roots
	http  *http.Client
	busy  chan struct{} // holds one for each post under way
}

// Client returns a client, which connects at its first call. It reads the endpoint's certificate anew.
func (p *Pool) Client(e Endpoint) (*Client, error) {
	if err := e.Check(); err != nil {
		return nil, err
	}
	trust, err := e.tlsConfig()
	if err != nil {
		return nil, err
	}
	return &Client{endpoint: e, line: p.lineTo(e.URL, trust), turns: make(chan struct{}, maxPosts)}, nil
}

func (p *Pool) lineTo(url string, trust *tls.Config) *line {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.IndexFunc(p.lines, func(l *line) bool { return l.url == url && sameRoots(l.trust, trust) }); i >= 0 {
		return p.lines[i]
	}
	l := &line{url: url, trust: trust, busy: make(chan struct{}, maxConnections), http: &http.Client{
		Transport:     &http.Transport{TLSClientConfig: trust, MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	p.lines = append(p.lines, l)
	return l
}

func sameRoots(a, b *tls.Config) bool {
	return a == b || a != nil && b != nil && a.RootCAs.Equal(b.RootCAs)
}

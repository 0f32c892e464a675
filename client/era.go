package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/identity/tlsid"
	"quorate/internal/server/api/wire"
)

// A client follows changes of members by three rules.
//
//  1. It moves on only by a chain of eras that it has checked link by link, and never goes back.
//  2. Every call belongs to the era in which it began, and is checked with that era's keys. Once the client has moved on,
//     all that it heard before is void, and it asks again. So a retired identity has no part in any later belief.
//  3. It believes nothing unless a quorum has lately said that there is no later era (rollcall.go).

// errEraEnded stands in for an answer that is void. It is no fault of the signer.
var errEraEnded = broken(errors.New("the group's members have changed"))

// era is what a client knows of one committee. It never changes.
type era struct {
	committee  *Committee
	checker    checker
	milestones *milestones
	signers    []*endpoint
	others     []*endpoint // addresses that are listed for no member. They are asked for the chain, and for nothing else

	ctx context.Context // ends when the client moves on
	end context.CancelFunc
}

func (e *era) ended() bool { return e.ctx.Err() != nil }

// follower keeps a client in the latest era that it has proof of.
type follower struct {
	present atomic.Pointer[era]

	moving sync.Mutex
	config Config            // whose Listed grows, under moving
	urls   map[string]string // by name: Config.URLs
}

func (g *group) era() *era { return g.follower.present.Load() }

// signers returns the endpoints of the present members.
func (g *group) signers() []*endpoint { return g.era().signers }

// Committee returns the latest members that the client knows of. A call that the group has answered brings it up to date.
func (c *Client) Committee() *Committee { return c.era().committee }

// trusted returns the committee to begin with: the latest that the configuration or its file proves.
func (cfg Config) trusted() (*Committee, error) {
	given := cfg.given()
	if cfg.ErasFile == "" {
		return given, nil
	}
	stored, err := given.FollowFile(cfg.ErasFile)
	if errors.Is(err, fs.ErrNotExist) {
		return given, nil
	}
	return stored, err
}

func (cfg Config) given() *Committee {
	if cfg.Committee == nil {
		return cfg.Charter.Founding()
	}
	return cfg.Committee
}

// begin enters the client's first era.
func (c *Client) begin(cfg Config) error {
	f := &c.follower
	f.config, f.urls = cfg, map[string]string{}
	f.config.Listed = map[string]string{}
	maps.Copy(f.config.Listed, cfg.Listed)
	for seat, member := range cfg.given().Members() {
		if url := cfg.URLs[seat]; url != "" || cfg.Committee == nil {
			if err := checkURL(url); err != nil {
				return fmt.Errorf("client: signer %s: %w", member.Name, err)
			}
			f.urls[member.Name] = url
		}
	}
	committee, err := cfg.trusted()
	if err != nil {
		return fmt.Errorf("client: %w", err)
	}
	c.router = newRouter(committee, c.probe)
	f.present.Store(c.newEra(committee, nil))
	return nil
}

// newEra keeps the connections of the members who stay, and their answers to the roll call. before is nil for the first.
func (g *group) newEra(committee *Committee, before *era) *era {
	cfg, verifier := &g.follower.config, committee.NewVerifier()
	e := &era{committee: committee, checker: checker{verifier, g.charter.Network}, milestones: newMilestones(verifier, cfg)}
	e.ctx, e.end = context.WithCancel(context.Background())
	credentials := newCredentials(cfg, committee)
	others := map[string]bool{}
	for _, url := range cfg.Listed {
		others[url] = checkURL(url) == nil
	}
	for seat, member := range committee.Members() {
		var signer *endpoint
		url := g.follower.locate(committee, seat)
		if before != nil && before.signers[seat].holds(member.Identity, url) {
			signer = new(*before.signers[seat])
		} else {
			signer = g.newEndpoint(seat, member, url)
		}
		signer.era, signer.credentials = e, credentials
		e.signers = append(e.signers, signer)
		delete(others, url)
	}
	for url, sound := range others {
		if sound {
			e.others = append(e.others, g.newStranger(url))
		}
	}
	return e
}

// locate returns the base URL of a seat's holder, or "". The predecessor's is a safe guess only if whoever answers there
// must show the holder's identity, which plain http and an authority's certificate don't. A card's plain address counts
// only in a seat that already had one.
func (f *follower) locate(committee *Committee, seat int) string {
	member, earlier := committee.Card(seat), ""
	if given := f.config.given().Card(seat); given.Identity.Equal(member.Identity) && f.config.URLs[seat] != "" {
		return f.config.URLs[seat]
	}
	if listed := cmp.Or(f.config.Listed[member.Name], f.urls[member.Name]); checkURL(listed) == nil {
		return listed
	}
	if before := committee.Previous(); before != nil {
		earlier = f.locate(before, seat)
		if member.API == "" && before.Card(seat).Name == member.Name { // the same operator, which has not moved
			return earlier
		}
	}
	plain := strings.HasPrefix(cmp.Or(f.config.URLs[seat], earlier), "http:")
	switch {
	case checkURL(member.API) == nil && (plain || strings.HasPrefix(member.API, "https:")):
		return member.API
	case strings.HasPrefix(earlier, "https:") && f.config.RootCAs == nil:
		return earlier
	}
	return ""
}

// follow takes a chain of eras from anyone, and moves on to its last committee if that is later than the present one.
func (g *group) follow(chain []byte) error {
	f := &g.follower
	f.moving.Lock()
	defer f.moving.Unlock()
	before := g.era()
	committee, err := before.committee.Follow(chain)
	if err != nil || committee.Era() == before.committee.Era() {
		return err
	}
	var unsaved error
	if f.config.ErasFile != "" {
		unsaved = committee.SaveChain(f.config.ErasFile)
	}
	if f.config.relist != nil {
		maps.Copy(f.config.Listed, f.config.relist())
	}
	next := g.newEra(committee, before)
	g.enter(before, next)
	if f.config.Followed != nil {
		f.config.Followed(committee, unsaved)
	}
	return nil
}

// enter replaces the present era.
func (g *group) enter(before, next *era) {
	g.follower.present.Store(next)
	before.end()
	for seat, e := range next.signers {
		if old := before.signers[seat]; old.pinger != e.pinger {
			g.router.reseat(seat, e.name)
			old.transport.CloseIdleConnections()
		}
	}
}

// heardEra takes the era that a signer's answer names. If that is later than the call's, the signer must prove it.
func (e *endpoint) heardEra(ctx context.Context, answer *http.Response, began time.Time) *Error {
	text := answer.Header.Get(wire.HeaderEra)
	named, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 64)
	switch {
	case err != nil:
		return errMisfit
	case named > e.era.committee.Era():
		if err := e.learnEras(ctx, e.transport); !e.era.ended() {
			return broken(fmt.Errorf("it names era %d, and doesn't prove it: %w", named, cmp.Or[error](err, errMisfit)))
		}
		return errEraEnded
	case hasEnded(answer):
	case text != "" || answer.StatusCode == http.StatusOK: // an error without the header may not be the group's
		e.group.roll.hear(e, began)
	}
	return nil
}

// hasEnded reports whether a signer may have endorsed other members than those that it names.
func hasEnded(answer *http.Response) bool { return answer.Header.Get(wire.HeaderEraEnded) != "" }

// unreached returns the error of a call that got no answer. A server with another key may be the signer's successor.
func (e *endpoint) unreached(ctx context.Context, cause error) *Error {
	if errors.Is(cause, tlsid.ErrWrongKey) {
		_ = e.learnEras(ctx, e.group.unpinned)
	}
	if e.era.ended() {
		return errEraEnded
	}
	return broken(cause)
}

// learnEras fetches a server's chain and follows it. Calls that find a later era together make one fetch.
func (e *endpoint) learnEras(ctx context.Context, over transport) error {
	select {
	case e.fetching <- struct{}{}:
		defer func() { <-e.fetching }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if e.era.ended() {
		return nil
	}
	_, err := e.askEras(ctx, over)
	return err
}

// askEras asks a server which era it is in, and follows it to a later one. It reports whether the server knows of
// none, and has endorsed none.
func (e *endpoint) askEras(ctx context.Context, over transport) (level bool, _ error) {
	known := e.group.era().committee.Era()
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s%s%s/eras?after=%d", e.root, wire.Prefix, e.group.charter.Address(), known), http.NoBody)
	if err != nil {
		return false, err
	}
	answer, err := over.RoundTrip(r)
	if err != nil {
		return false, err
	}
	defer func() { _ = answer.Body.Close() }()
	if answer.StatusCode != http.StatusOK {
		if no := failure(answer); no.Code != CodeNotFound {
			return false, no
		}
		return true, nil // release 0.6.0, which knows only the founders
	}
	var told wire.Eras
	if err := decode(answer.Body, &told); err != nil || told.Era <= known {
		return err == nil && !hasEnded(answer), err
	}
	return false, e.group.follow(told.Chain)
}

// Refresh asks every address that the client knows for the chain of eras, and follows the longest. It takes no quorum,
// so it also serves a group that is down. It returns once a quorum has answered, or all have answered or failed.
//
// Other calls do this by themselves, except Health and those that end in Via.
func (c *Client) Refresh(ctx context.Context) {
	for {
		present := c.era()
		servers := append(present.others[:len(present.others):len(present.others)], present.signers...)
		answers := make(chan bool, len(servers))
		for _, e := range servers {
			go func() { answers <- c.roll.ask(e) }()
		}
		for left, level := len(servers), 0; left > 0 && level < c.charter.Quorum(); left-- {
			select {
			case counts := <-answers:
				if counts {
					level++
				}
			case <-ctx.Done():
				return
			}
		}
		if !present.ended() {
			return
		}
	}
}

func (e *endpoint) holds(identity ed25519.PublicKey, url string) bool {
	return e.identity.Equal(identity) && e.root == strings.TrimSuffix(url, "/")
}

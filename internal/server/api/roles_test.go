package api

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func withReader(p *charter.Policy, key ed25519.PrivateKey) *charter.Policy {
	p.Readers = []charter.Reader{{Name: "books", Key: key.Public().(ed25519.PublicKey)}}
	return p
}

func (h *harness) adopt(treasury uint32, p *charter.Policy) {
	h.Change(charter.Change{Action: charter.SetPolicy, Treasury: treasury, Policy: p})
}

func TestAStreamWhoseKeyGainsARoleCanBeResumed(t *testing.T) {
	h := start(t)
	next := h.follow(h.read(shop, "events", ""))
	p := h.Charter().Policy
	p.ReviewAbove, p.Approvals, p.Approvers = 10_000, 1, []charter.Approver{{Name: "shop", Key: p.Requesters[1].Key}, {Name: "ann", Key: stranger.Public().(ed25519.PublicKey)}}
	h.adopt(0, &p)
	e := next()
	for e.Error == nil {
		e = next()
	}
	require.False(t, e.Error.Final, "%+v", e.Error)
}

// flickering is a signer that reads a stream's events while a treasury lacks the key, and sends them once it is back.
type flickering struct {
	Group
	drop, list func()
}

func (g flickering) Follow(ctx context.Context, after uint64, f treasury.Filter, s access.Scope, each func([]treasury.Event, uint64, bool) error) error {
	g.drop()
	return g.Group.Follow(ctx, after, f, s, func(events []treasury.Event, cursor uint64, behind bool) error {
		g.list()
		return each(events, cursor, behind)
	})
}

func TestCoverageIsCheckedWhenEventsAreChosen(t *testing.T) {
	h := many(t)
	base := h.Charter().Policy
	h.served = flickering{h.Group, func() { h.adopt(1, policyFor("zoo", stranger, base)) }, func() { h.adopt(1, policyFor("one", backEnd, base)) }}
	answer, err := http.DefaultClient.Do(h.readAt(request.All, backEnd, fmt.Sprint("events?after=0&covers=", request.CoverageOf(1, 2)), ""))
	h.must(err)
	h.must(answer.Body.Close())
	require.Equal(t, http.StatusBadRequest, answer.StatusCode)
}

func TestListingsAreTheSameAfterARestart(t *testing.T) {
	h := many(t)
	base, key, seen := h.Charter().Policy, access.Key(backEnd[32:]), map[uint64]bool{}
	for n, p := range []*charter.Policy{
		withReader(policyFor("zoo", stranger, base), backEnd), policyFor("zoo", stranger, base), withReader(policyFor("zoo", stranger, base), backEnd),
	} {
		seen[h.Keys().Digest(key)] = true
		h.adopt(uint32(n), p)
	}
	require.Len(t, seen, 3)
	first := ok[wire.Listings](h, h.readAt(request.All, backEnd, "listings?limit=2", ""))
	last := ok[wire.Listings](h, h.readAt(request.All, backEnd, fmt.Sprint("listings?from=", first.Next), ""))
	require.Equal(t, []wire.Listing{{Reads: true}, {Treasury: 1, Requester: "one", Dropped: true}, {Treasury: 2, Requester: "two", Reads: true}}, append(first.Listings, last.Listings...))
	require.True(t, first.More && !last.More)
	h.must(h.View(t.Context(), func(v *plan.View) error {
		keys, err := access.Load(v)
		require.Equal(t, first.Digest, keys.Digest(key))
		return err
	}))
}

func TestTheIndexOfKeysKeepsVersionsThroughAPauseOfTheGroup(t *testing.T) {
	h := many(t)
	h.Change(charter.Change{Action: charter.Pause, Treasury: charter.Group})
	h.adopt(1, policyFor("zoo", stranger, h.Charter().Policy))
	h.must(h.View(t.Context(), func(v *plan.View) error {
		_, version, err := v.PolicyOf(1)
		require.Equal(t, version, h.Keys().RulesVersion(1))
		return err
	}))
}

func TestAKeyIsToldItsFormerNames(t *testing.T) {
	h := many(t)
	h.adopt(1, policyFor("zoo", stranger, h.Charter().Policy))
	told := ok[wire.Name](h, h.readAt(request.All, backEnd, "requester", ""))
	require.Equal(t, []string{"", "", "two"}, told.Names)
	require.Equal(t, []string{"", "one"}, told.FormerNames)
}

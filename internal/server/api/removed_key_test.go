package api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// trailing is a signer that learns of a change only while it serves a read.
type trailing struct {
	Group
	catchUp func()
}

func (g *trailing) View(ctx context.Context, read func(*plan.View) error) error {
	g.catchUp()
	return g.Group.View(ctx, read)
}

func (g *trailing) ViewRules(ctx context.Context, _ uint32, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

func (g *trailing) ViewStatuses(ctx context.Context, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

func (g *trailing) Lookup(ctx context.Context, refs []request.Ref) ([]request.Record, error) {
	g.catchUp()
	return g.Group.Lookup(ctx, refs)
}

func TestAKeyIsCheckedAgainstTheStateThatAnswers(t *testing.T) {
	for _, path := range []string{"status?id=a", "status?id=a&wait=confirmed", "withdrawals", "balance", "rules", "events"} {
		h := start(t)
		h.expect(h.submission(shop, "?wait=confirmed", pay("a", 1000)), "a confirmed")
		policy := h.Charter().Policy
		policy.Requesters = slices.DeleteFunc(slices.Clone(policy.Requesters), func(r charter.Requester) bool {
			return r.Key.Equal(shop.Public())
		})
		h.served = &trailing{h.Group, sync.OnceFunc(func() { h.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy}) })}
		h.refused(h.read(shop, path, ""), http.StatusForbidden, request.CodeUnknownRequester, "key")
	}
}

// empty is a signer that has yet to get a state.
type empty struct{ Group }

func (empty) Keys() *access.Keys { return nil }

func TestAnOperatorIsNotTakenForNoRequesterByASignerWithNoPolicy(t *testing.T) {
	h := start(t)
	h.served = empty{h.Group}
	for _, path := range []string{"withdrawals", "requester", "status?id=a", "events"} {
		h.leftOpen(h.read(operator, path, ""), http.StatusServiceUnavailable, request.CodeRecovering, "key")
	}
	ok[wire.Health](h, h.read(operator, "health", ""))
}

// awaiting is a signer at which something happens while a call waits.
type awaiting struct {
	Group
	meanwhile func()
}

func (g awaiting) Await(ctx context.Context, refs []request.Ref, want request.Status) ([]request.Record, error) {
	g.meanwhile()
	return g.Group.Await(ctx, refs, want)
}

func TestASubmissionThatOutlivesItsKeyShowsOnlyTheAcknowledgement(t *testing.T) {
	h := start(t)
	h.Hold(true)
	h.served = awaiting{h.Group, func() {
		h.Change(charter.Change{Action: charter.SetPolicy, Policy: policyFor("zoo", stranger, h.Charter().Policy)})
		h.Hold(false)
	}}
	h.expect(h.submission(shop, "?wait=confirmed", pay("a", 1000)), "a received")
}

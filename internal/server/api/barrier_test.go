package api

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// lagging is a signer that knows only the charter's keys, and thinks that all is well. Its
// barriers read the true state as they begin, and then take a while.
type lagging struct {
	Group
	takes    time.Duration
	err      error
	barriers atomic.Int64
	keys     atomic.Pointer[access.Keys] // as the last barrier found them
}

func (g *lagging) Keys() *access.Keys {
	if keys := g.keys.Load(); keys != nil {
		return keys
	}
	keys := new(access.Keys)
	keys.Set(0, 0, &g.Charter().Policy)
	return keys
}

func (g *lagging) View(ctx context.Context, read func(*plan.View) error) error {
	g.barriers.Add(1)
	var keys *access.Keys
	err := g.Group.View(ctx, func(t *plan.View) (err error) {
		keys, err = access.Load(t)
		return errors.Join(err, read(t))
	})
	if err != nil {
		return err
	}
	if !sleep.For(ctx, g.takes) {
		return ctx.Err()
	}
	g.keys.Store(keys)
	return g.err
}

func (g *lagging) ViewRules(ctx context.Context, _ uint32, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

// lag runs a test against such a signer, with a clock that moves only while all wait.
func lag(t *testing.T, g *lagging, test func(h *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := unserved(t)
		g.Group, h.served = h.Group, g
		test(h)
	})
}

func (h *harness) listStranger() {
	policy := h.Charter().Policy
	policy.Requesters = append(slices.Clone(policy.Requesters), charter.Requester{Name: "zoo", Key: stranger.Public().(ed25519.PublicKey)})
	h.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
}

// answered lets some time pass, and checks that each call's answer then has this text.
func (h *harness) answered(after time.Duration, text string, calls ...*httptest.ResponseRecorder) {
	h.Helper()
	time.Sleep(after)
	synctest.Wait()
	for i, w := range calls {
		if !strings.Contains(w.Body.String(), text) {
			h.Errorf("call %d got %q, want %s", i, w.Body, text)
		}
	}
}

func TestANewKeyWorksAtASignerThatLags(t *testing.T) {
	h := start(t)
	h.served = &lagging{Group: h.Group}
	h.listStranger()
	h.expect(h.submission(stranger, "?wait=confirmed", pay("a", 1000)), "a confirmed")
	h.expect(h.read(stranger, "status?id=a", ""), "a confirmed")
	if e := h.follow(h.read(stranger, "events?after=0&deposits=false", ""))(); e.Request == nil || e.Request.Requester != "zoo" {
		t.Errorf("got %+v", e)
	}
}

func TestNoCallTrustsABarrierThatBeganBeforeIt(t *testing.T) {
	lag(t, &lagging{takes: time.Second}, func(h *harness) {
		early := h.post(h.read(stranger, "requester", ""), 1, false)
		h.listStranger()
		late := h.post(h.read(stranger, "requester", ""), 1, false)
		h.answered(time.Second, `"unknown_requester"`, early)
		h.answered(barrierGap, `"zoo"`, late)
	})
}

func TestStrangersShareFewBarriers(t *testing.T) {
	for _, hangUp := range []bool{false, true} {
		g := &lagging{}
		lag(t, g, func(h *harness) {
			h.post(h.read(exchange, "health", ""), 10, false)
			h.post(h.read(operator, "health", ""), 10, false)
			if n := g.barriers.Load(); n != 0 {
				h.Errorf("known keys took %d barriers", n)
			}
			for range 200 { // two seconds, and several times as many calls as may wait at once
				h.post(h.read(stranger, "health", ""), 2, hangUp)
				h.post(h.submission(stranger, "", pay("a", 1000)), 2, hangUp)
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(time.Minute)
			if n := g.barriers.Load(); n != 9 {
				h.Errorf("%d barriers, want one at once and four in each second", n)
			}
			h.answered(0, `"unknown_requester"`, h.post(h.read(stranger, "health", ""), 1, false))
		})
	}
}

func TestStrangersWhoWaitAreBounded(t *testing.T) {
	lag(t, &lagging{takes: time.Second}, func(h *harness) {
		call := h.read(stranger, "health", "")
		h.post(call, maxWaiting-1, false)
		last := h.post(call, 1, false)
		h.answered(0, `"overloaded"`, h.post(call, 1, false), h.post(h.submission(stranger, "", pay("a", 1000)), 1, false))
		h.answered(0, `"ready"`, h.post(h.read(exchange, "health", ""), 1, false))
		h.answered(time.Second+barrierGap, `"unknown_requester"`, last)
	})
}

func TestAFailedBarrierCallsNoKeyUnknown(t *testing.T) {
	for _, g := range []*lagging{{takes: time.Hour}, {err: request.Errorf(request.CodeHalted, "", "private")}} {
		lag(t, g, func(h *harness) {
			calls := []*httptest.ResponseRecorder{
				h.post(h.read(stranger, "status?id=a", ""), 1, false),
				h.post(h.submission(stranger, "", pay("a", 1000)), 1, false),
			}
			h.answered(min(g.takes, barrierTimeout)+barrierGap, `"recovering"`, calls...)
			h.answered(0, `"final":false`, calls...)
		})
	}
}

// Both signatures are wrong, so a check of either would give another code.
func TestAnUnknownKeyCostsNoBodyAndNoSignature(t *testing.T) {
	h := unserved(t)
	submission, read := h.submission(stranger, "", pay("a", 1000)), h.read(stranger, "status", `{"ids":["a"]}`)
	credential := read.Header.Get("Authorization")
	submission.Header.Set("Quorate-Signature", strings.Repeat("0", 128))
	read.Header.Set("Authorization", credential[:len(credential)-128]+strings.Repeat("0", 128))
	for _, r := range []*http.Request{submission, read} {
		w := httptest.NewRecorder()
		h.handler.ServeHTTP(w, r)
		unread, err := io.Copy(io.Discard, r.Body)
		h.must(err)
		if w.Code != http.StatusForbidden || unread != r.ContentLength {
			t.Errorf("%s: got %s, with %d of %d bytes unread", r.URL, w.Body, unread, r.ContentLength)
		}
	}
}

package api

import (
	"crypto/ed25519"
	"net/http"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// renamed serves a group in which release 0.1.0 recorded the ids a and b under a retired name.
func renamed(t *testing.T, version int) *harness {
	h := start(t)
	h.Group = apitest.Renamed(version, "a", "b")
	h.served = h.Group
	return h
}

func (h *harness) readItems(path string) *http.Request {
	r := h.read(exchange, path, "")
	r.Header.Set(wire.HeaderItemErrors, wire.WithItemErrors)
	return r
}

func TestAnAmbiguousIDIsNeverPlainlyUnknown(t *testing.T) {
	h := renamed(t, 3)
	const both = "status?id=a&id=b&id=c&receipts=true"
	h.refused(h.read(exchange, both, ""), http.StatusForbidden, request.CodeForbidden, "id")
	h.refused(h.read(exchange, "status", `{"ids":["b"]}`), http.StatusForbidden, request.CodeForbidden, "ids")
	first := h.expect(h.readItems(both), "a unknown ambiguous", "b unknown ambiguous", "c unknown")[0]
	if first.Error.Final || first.Address != "" {
		t.Errorf("%+v, with %+v", first, first.Error)
	}
	h.expect(h.submission(exchange, "", pay("a", 1000, "b", 2000)), "a committed retry", "b received")
	h.Hold(false)
	h.expect(h.read(exchange, both, ""), "a confirmed", "b confirmed", "c unknown")
}

// Rules 2 record no claim, so a read after the retry is still ambiguous.
func TestAWaitTakesBackNoRetryUnderRules2(t *testing.T) {
	h := renamed(t, 2)
	rotated := h.Charter().Policy
	rotated.Requesters = []charter.Requester{{Name: rotated.Requesters[0].Name, Key: shop.Public().(ed25519.PublicKey)}}
	h.Change(charter.Change{Action: charter.SetPolicy, Policy: &rotated})
	h.expect(h.submission(shop, "?wait=confirmed&timeout_ms=1", pay("a", 1000)), "a committed retry")
}

package api

import (
	"net/http"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// renamed serves a group in which release 0.1.0 recorded the ids a and b under a retired name.
func renamed(t *testing.T) *harness {
	h := start(t)
	h.Group = apitest.Renamed("a", "b")
	h.served = h.Group
	return h
}

func (h *harness) readItems(path string) *http.Request {
	r := h.read(exchange, path, "")
	r.Header.Set(wire.HeaderItemErrors, wire.WithItemErrors)
	return r
}

func TestAnAmbiguousIDIsNeverPlainlyUnknown(t *testing.T) {
	h := renamed(t)
	const both = "status?id=a&id=b&id=c&receipts=true"
	h.leftOpen(h.read(exchange, both, ""), http.StatusServiceUnavailable, request.CodeAmbiguous, "id")
	h.leftOpen(h.read(exchange, "status", `{"ids":["b"]}`), http.StatusServiceUnavailable, request.CodeAmbiguous, "ids")
	first := h.expect(h.readItems(both), "a unknown ambiguous", "b unknown ambiguous", "c unknown")[0]
	if first.Error.Final || first.Address != "" {
		t.Errorf("%+v, with %+v", first, first.Error)
	}
	h.expect(h.submission(exchange, "", pay("a", 1000, "b", 2000)), "a committed retry", "b received")
	h.Hold(false)
	h.expect(h.read(exchange, both, ""), "a confirmed", "b confirmed", "c unknown")
}

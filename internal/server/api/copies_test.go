package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
)

func TestCopiesOfABatchShareItsPlace(t *testing.T) {
	jam(t, func(h *harness, g *jammed) {
		batch := h.submission(exchange, "", pay("a", 1000))
		h.post(batch, 10, true)
		last := h.post(batch, 1, false)
		if n := g.calls.Load(); n != 1 {
			h.Errorf("%d copies reached the group", n)
		}
		// The copy that still has a caller asks for itself, since the first answer may be older than its call.
		close(g.open)
		if synctest.Wait(); g.calls.Load() != 2 || last.Code != http.StatusOK || last.Body.Len() == 0 {
			h.Errorf("after %d calls the last copy has %d %s", g.calls.Load(), last.Code, last.Body)
		}
	})
}

func TestABatchWhoseCallerHasGoneIsNotOrdered(t *testing.T) {
	jam(t, func(h *harness, g *jammed) {
		close(g.open)
		gone, hangUp := context.WithCancel(h.Context())
		hangUp()
		h.handler.ServeHTTP(httptest.NewRecorder(), h.submission(exchange, "", pay("a", 1000)).WithContext(gone))
		if g.calls.Load() > 0 {
			h.Error("it reached the group")
		}
	})
}

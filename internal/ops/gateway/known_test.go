package gateway

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"quorate/client"
	"quorate/internal/lab/knownbug"
)

func TestARejectedWebhookHoldsUpNoOtherTreasury(t *testing.T) {
	knownbug.Expect(t, "waits behind it")
	w := newWorld(t)
	var rejected, taken atomic.Int64
	s := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"amount":1002`)) {
			taken.Add(1)
		} else {
			rejected.Add(1)
			rw.WriteHeader(http.StatusBadRequest)
		}
	}))
	t.Cleanup(s.Close)
	w.group.DepositTo(1, 0, 1, 1001)
	w.group.DepositTo(0, 0, 1, 1002)
	(&backEnd{world: w, url: s.URL}).follow(openState(t), client.All, 20, 0)
	w.eventually("it tried five times", func() bool { return rejected.Load() >= 5 })
	if taken.Load() == 0 {
		t.Error("the other treasury's deposit waits behind it")
	}
}

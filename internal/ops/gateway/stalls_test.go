package gateway

import (
	"fmt"
	"net/http/httptest"
	"testing"

	"quorate/internal/core/replica"
	"quorate/internal/server/api"
	"quorate/internal/server/signer"
)

type ledgerless struct{ api.Group }

func (l ledgerless) Health() signer.Health {
	h := l.Group.Health()
	h.Stalls = []replica.Stall{{Cause: replica.NoLedger}, {Cause: replica.NoLedger}}
	return h
}

func TestHealthHasTheStallsThatEnoughSignersReport(t *testing.T) {
	w := newWorld(t)
	stalled := httptest.NewServer(api.Handler(func(string) (api.Group, bool) { return ledgerless{w.group}, true }))
	t.Cleanup(func() { _ = stalled.Config.Close() })
	for i, want := range []string{"[]", "[]", "[no-ledger]"} {
		w.urls[i] = stalled.URL
		if h := get[healthReport](w.start(0), "health"); fmt.Sprint(h.Stalls) != want {
			t.Errorf("on the word of %d signers, health is %+v", i+1, h)
		}
	}
}

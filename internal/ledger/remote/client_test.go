package remote

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"quorate/internal/bitcoin"
	"quorate/internal/ledger"
	"quorate/internal/ledger/protocol"
)

// The tests of package node run this client against a real node. These are for a faulty one.
func TestFollowGivesUpOnAFaultyNode(t *testing.T) {
	skipping := protocol.AppendUpdate(nil, true, 2, nil, protocol.AppendEntry(nil, &ledger.Entry{Position: 2, Spends: []bitcoin.TxID{{1}}}))
	for want, frames := range map[string][]byte{
		"silent":          protocol.AppendUpdate(nil, true, 2, nil, nil),
		"in place of 1":   skipping,
		"above the limit": {0xff, 0xff, 0xff, 0xff},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(protocol.PointHeader, protocol.FormatPoint(ledger.Point{}))
			_, _ = w.Write(frames)
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}))
		err := New(server.Listener.Addr().String(), nil).Treasury(nil).Follow(t.Context(), ledger.Point{}, func(u ledger.Update) error {
			if len(u.Entries) > 0 {
				t.Errorf("passed on %+v", u)
			}
			return nil
		})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		server.Close()
	}
}

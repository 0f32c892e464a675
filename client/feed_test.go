package client

import (
	"net/http"
	"path"
	"testing"
	"time"

	"quorate/internal/server/api/wire"
)

// farFromPeers is a signer that gives a reach with its stream, and with nothing else.
type farFromPeers struct {
	wireTo
	reach func() time.Duration
}

func (f farFromPeers) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := f.wireTo.RoundTrip(r)
	if err == nil && path.Base(r.URL.Path) == "confirmations" {
		answer.Header.Set(wire.HeaderReach, wire.FormatReach(f.reach()))
	}
	return answer, err
}

// Each seems the nearest until it has answered, and the first three that are tried prove to be far.
func TestAStreamMovesOnUntilItHasANearSigner(t *testing.T) {
	calmly(t, nil, func(w *world) {
		for _, e := range w.client.signers() {
			w.client.router.dialled(e.signer, time.Millisecond)
			e.transport = farFromPeers{wireTo{w, e.signer}, func() time.Duration {
				if w.calls("confirmations") <= 3 {
					return 200 * time.Millisecond
				}
				return time.Millisecond
			}}
		}
		_, err := w.client.Withdraw(w.Context(), withdrawal("new", 1000), Confirmed)
		w.must(err)
		time.Sleep(2 * time.Second)
		if n := w.calls("confirmations"); n != 4 {
			w.Errorf("it has opened %d streams", n)
		}
	})
}

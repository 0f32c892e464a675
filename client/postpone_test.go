package client

import (
	"context"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/identity/charter"
)

// deafWire delivers withdrawals, and loses their answers while deaf is set.
type deafWire struct {
	wireTo
	deaf *atomic.Bool
}

func (d deafWire) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := d.wireTo.RoundTrip(r)
	if err != nil || !d.deaf.Load() || path.Base(r.URL.Path) != "withdrawals" {
		return answer, err
	}
	_ = answer.Body.Close()
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAPauseIsNotTheReasonOnceAResendGoesUnanswered(t *testing.T) {
	for wait, want := range map[time.Duration]Code{lastRetry + lastRetry/2: CodePaused, 10 * time.Second: CodeTimeout} {
		calmly(t, nil, func(w *world) {
			var deaf atomic.Bool
			for _, e := range w.client.signers() {
				e.transport = deafWire{wireTo{w, e.signer}, &deaf}
			}
			w.group.Change(charter.Change{Action: charter.Pause})
			time.AfterFunc(3*time.Second, func() {
				deaf.Store(true)
				w.group.Change(charter.Change{Action: charter.Resume})
			})
			ctx, cancel := context.WithTimeout(w.Context(), 3*time.Second+wait)
			defer cancel()
			_, err := w.client.Withdraw(ctx, withdrawal("new", 1000), Received)
			if w.truth("new").Status == Unknown {
				w.Fatal("it was not admitted")
			}
			if codeOf(err) != want || !strings.Contains(err.Error(), "the outcome is unknown") || !strings.Contains(err.Error(), "paused") {
				w.Errorf("%v after the resume: got %v", wait, err)
			}
		})
	}
}

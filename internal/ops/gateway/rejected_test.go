package gateway

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/client"
)

func TestARejectedWebhookHoldsUpNoOtherTreasury(t *testing.T) {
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

func TestAParkedTreasuryCatchesUpInOrder(t *testing.T) {
	for _, c := range []struct {
		batch   int
		restart bool
	}{{0, false}, {0, true}, {3, false}, {100, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newWorld(t)
			var mu sync.Mutex
			mended, taken := false, ""
			s := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				mu.Lock()
				defer mu.Unlock()
				if !mended && bytes.Contains(body, []byte(`"amount":1003`)) {
					rw.WriteHeader(http.StatusUnprocessableEntity)
					return
				}
				for _, amount := range regexp.MustCompile(`"amount":100(.)`).FindAllSubmatch(body, -1) {
					taken += string(amount[1])
				}
			}))
			t.Cleanup(s.Close)
			await := func(want string) {
				w.eventually("the back end took "+want, func() bool {
					mu.Lock()
					defer mu.Unlock()
					if len(taken) >= len(want) && taken != want {
						t.Fatalf("it took %s, want %s", taken, want)
					}
					return taken == want
				})
			}
			w.group.DepositTo(1, 0, 1, 1003)
			w.group.DepositTo(0, 0, 1, 1001)
			w.group.DepositTo(1, 0, 1, 1004)
			w.group.DepositTo(1, 0, 1, 1005)
			w.group.DepositTo(0, 0, 1, 1002)
			b, state := &backEnd{world: w, url: s.URL}, openState(t)
			g := b.follow(state, client.All, 20, c.batch)
			await("12")
			w.eventually("the gateway saw that", func() bool {
				h := ask[healthReport](g, http.StatusServiceUnavailable, http.MethodGet, "health", "")
				return h.Cursor != nil && *h.WebhookCursor == *h.Cursor
			})
			if c.restart {
				w.must(g.stop())
				b.follow(state, client.All, 20, c.batch)
			}
			mu.Lock()
			mended = true
			mu.Unlock()
			await("12345")
			w.group.DepositTo(1, 0, 1, 1006)
			await("123456")
		})
	}
}

// A back end may discard a whole batch whose id it has seen.
func TestAPartOfABatchHasItsOwnID(t *testing.T) {
	w, events := &Webhook{Batch: 3}, []event{encode(message{ID: "evt_1", Sequence: 1}), encode(message{Sequence: 2}), encode(message{Sequence: 3})}
	if whole, part := w.pack(events), w.pack([]event{events[0], events[2]}); whole.ID == part.ID {
		t.Errorf("both are %s", whole.ID)
	}
}

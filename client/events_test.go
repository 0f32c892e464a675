package client

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestACursorIsRepeatedOnlyIfNothingIsOutstanding(t *testing.T) {
	for line, idle := range map[string]bool{`{"cursor":0}`: true, `{"cursor":0,"behind":true}`: false} {
		stuck := func(string, int, []byte) []byte { return []byte(line + "\n") }
		calmly(t, stuck, func(w *world) {
			ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
			defer cancel()
			told := 0
			_ = w.client.Events(ctx, 0, Filter{}, func(Event) error { told++; return nil })
			if (told > 0) != idle {
				w.Errorf("after %s it told its cursor %d times", line, told)
			}
		})
	}
}

func TestTwoLiarsThatSayTheyAreBehindSilenceNoStream(t *testing.T) {
	lie := func(path string, rank int, line []byte) []byte {
		if path == "events" && rank < 2 {
			return []byte(`{"cursor":0,"behind":true}` + "\n")
		}
		return []byte(`{"cursor":0}` + "\n")
	}
	calmly(t, lie, func(w *world) {
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		last, longest := time.Now(), time.Duration(0)
		_ = w.client.Events(ctx, 0, Filter{}, func(Event) error {
			last, longest = time.Now(), max(longest, time.Since(last))
			return nil
		})
		if longest = max(longest, time.Since(last)); longest > 3*time.Second {
			w.Errorf("it was silent for %v", longest)
		}
	})
}

func TestAReadersStreamDoesNotNarrowInSilence(t *testing.T) {
	for _, whose := range []string{"", "*"} {
		calmly(t, nil, func(w *world) {
			policy, key := w.group.Charter().Policy, chartertest.Key("desk")
			public := key.Public().(ed25519.PublicKey)
			policy.Readers = []charter.Reader{{Name: "desk", Key: public}}
			w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
			w.submit(withdrawal("earlier", 1000))
			requesting := policy
			requesting.Readers, requesting.Requesters = nil, append(slices.Clip(policy.Requesters), charter.Requester{Name: "desk", Key: public})
			defer time.AfterFunc(time.Second, func() {
				w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &requesting, Informed: true})
				w.submit(withdrawal("later", 1000))
			}).Stop()
			ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
			defer cancel()
			seen := false
			err := w.connect(Config{Key: key}).Events(ctx, 0, Filter{Requester: whose}, func(e Event) error {
				seen = seen || e.Request != nil && e.Request.ID == "earlier"
				return nil
			})
			if codeOf(err) != CodeForbidden || seen != (whose == "*") {
				w.Errorf("with the requester %q, the stream ends with %v; it had another's request: %v", whose, err, seen)
			}
		})
	}
}

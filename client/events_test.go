package client

import (
	"context"
	"testing"
	"time"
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

package group

import (
	"testing"
	"time"

	"quorate/internal/core/checkpoint"
)

func TestOneReadersBacklogDoesNotFailAnothersRecall(t *testing.T) {
	for name, wanted := range map[string]int{"its own segment": 3 * maxRecalls, "one that the other has queued": maxRecalls - 1} {
		a := &archivist{env: &env{Outbox: new(Outbox)}}
		segment := func(i int) checkpoint.Segment { return checkpoint.Segment{Hash: [32]byte{byte(i), byte(i >> 8)}} }
		ended, found := 0, false
		for i := range 2 * maxRecalls {
			a.recall(start, "busy", segment(i), func(time.Time, []byte) { ended++ })
		}
		a.recall(start, "quiet", segment(wanted), func(_ time.Time, data []byte) { found = data != nil })
		for fetched := 0; len(a.recalls) > 0; fetched++ {
			if len(a.recalls) > maxRecalls || fetched == 2*recallsAtOnce && !found {
				t.Fatalf("%s: not found after %d fetches, with %d queued", name, fetched, len(a.recalls))
			}
			a.end(start, a.recalls[0].Segment, []byte{1})
		}
		if ended != 2*maxRecalls {
			t.Errorf("%s: %d of the busy reader's recalls have ended", name, ended)
		}
	}
}

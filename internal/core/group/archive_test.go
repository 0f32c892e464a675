package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestAReadFetchesAheadOnlyIntoFreePlaces(t *testing.T) {
	for _, firstFound := range []bool{true, false} {
		a := &archivist{env: &env{Outbox: new(Outbox)}}
		a.Outbox.recalls = a
		var lacked []*checkpoint.Absent
		for i := range 4 * recallsAtOnce {
			lacked = append(lacked, &checkpoint.Absent{Segment: checkpoint.Segment{Hash: [32]byte{byte(i)}}})
		}
		var results []bool
		a.Recall(start, lacked[:2*recallsAtOnce], func(_ time.Time, found bool) { results = append(results, found) })
		a.Recall(start, lacked[2*recallsAtOnce:], func(time.Time, bool) {})
		require.Len(t, a.recalls, recallsAtOnce+1, "the second read queues only what it needs first")
		for i := range recallsAtOnce {
			require.Empty(t, results)
			var data []byte
			if firstFound == (i == 0) {
				data = []byte{0, 0}
			}
			a.end(start, lacked[i].Segment, data)
		}
		require.Equal(t, []bool{firstFound}, results, "only the first segment decides whether the read gets further")
	}
}

package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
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

func TestAStoreThatHangsHoldsOnlyAFewReads(t *testing.T) {
	b := foundedBacked(t, 0)
	a := &b.archivist
	b.stalled = true
	for i := range 4 * recallsAtOnce {
		s := checkpoint.Segment{Hash: [32]byte{byte(i)}}
		a.recall(b.now, "", s, func(time.Time, []byte) {})
		b.play(probeInterval / 10)
		a.end(b.now, s, []byte{1}) // from a peer
	}
	require.Len(t, b.jobs, recallsAtOnce)

	a.recall(b.now, "", checkpoint.Segment{ID: "last"}, func(time.Time, []byte) {})
	b.play(probeInterval)
	b.stalled = false
	b.play(probeInterval)
	require.True(t, a.custody.listed[checkpoint.Segment{ID: "last"}], "the recall that waited has asked the archive")
}

func TestASegmentThatComesAfterItsRecallHasFailedIsKept(t *testing.T) {
	var c custody
	lacked := catchup.Recalled{Segment: checkpoint.Segment{ID: "lacked"}, Data: []byte{1}}
	c.lack(lacked.Segment)
	c.offer(lacked)
	c.offer(catchup.Recalled{Segment: checkpoint.Segment{ID: "other"}})
	require.Equal(t, []catchup.Recalled{lacked}, c.late)
}

// unsynced counts the writes since the last sync.
type unsynced struct {
	store.KV
	writes int
}

func (u *unsynced) Write(b *store.Batch) error { u.writes++; return u.KV.Write(b) }
func (u *unsynced) Sync() error                { u.writes = 0; return u.KV.Sync() }

func TestASegmentIsLackingUntilTheDiskHasSyncedIt(t *testing.T) {
	b := foundedBacked(t, 0).open(0, Backup{})
	id, _ := checkpoint.SegmentID(keyProgress)
	s, err := checkpoint.Listed(b.disk.State, id)
	require.NoError(t, err)
	data, err := checkpoint.AppendSegment(nil, b.disk.State, id)
	require.NoError(t, err)
	state, c := &unsynced{KV: b.disk.State}, &b.archivist.custody
	b.disk.State = state
	c.lack(s)
	b.refill(b.now, c.take(0), data)
	require.NotEmpty(t, c.listed)
	b.play(probeInterval)
	require.Empty(t, c.listed)
	require.Zero(t, state.writes)
}

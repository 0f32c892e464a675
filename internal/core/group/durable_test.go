package group

import (
	"io"
	"testing"
	"time"

	"quorate/internal/base/store"
)

func TestASyncCoversOnlyTheTicketsThatWereTakenBeforeIt(t *testing.T) {
	m := &Member{env: &env{Outbox: new(Outbox)}}
	l := &m.lanes.logs
	early := l.ticket()
	sync := l.begin(start, new(Sync))
	late := l.ticket()
	if early.Durable() || l.due() {
		t.Fatal("a running sync counts, or another is due beside it")
	}
	if m.Synced(start, sync, nil); !early.Durable() || late.Durable() || !l.due() {
		t.Errorf("the lane is at %+v", l)
	}
}

func TestALongTurnDoesNotMakeTheDiskSeemSlow(t *testing.T) {
	for took, slow := range map[time.Duration]bool{diskSlow / 2: false, 2 * diskSlow: true} {
		m := &Member{env: &env{Outbox: new(Outbox)}}
		l := &m.lanes.logs
		for range 100 {
			m.Synced(start.Add(3*diskSlow), l.begin(start, &Sync{Took: took}), nil)
		}
		if warning := (SyncTimes{Usual: l.usual}).Warning(); (warning != "") != slow {
			t.Errorf("syncs of %v give the warning %q", took, warning)
		}
	}
}

// unsyncable is a log whose syncs fail.
type unsyncable struct{ store.Log }

func (unsyncable) Sync() error { return io.ErrShortWrite }

func TestACheckpointThatIsFinishedInPlaceWaitsForItsHistory(t *testing.T) {
	s := founded(t).state.storage
	s.disk.History = unsyncable{s.disk.History}
	s.writing = &write{last: s.stored, facts: s.lanes.facts.ticket(), history: s.lanes.history.ticket()}
	if s.awaitWrite(); s.writing == nil {
		t.Error("the pages were written before the history was durable")
	}
}

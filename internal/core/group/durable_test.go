package group

import "testing"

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

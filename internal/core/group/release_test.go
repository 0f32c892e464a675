package group

import (
	"encoding/binary"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
)

func TestABlockCanLeaveBeforeTheTurnButNotBeforeItIsDurable(t *testing.T) {
	g := &adders{t: t, now: start, unsent: make([]addend, 7)}
	for i := range 7 {
		disk := memstore.New().Disk
		must(t, found(disk))
		g.members = append(g.members, openMember(t, g.now, i, disk))
	}
	g.play(time.Second)
	recipients := func(messages []Outgoing) (of order.Set) {
		for _, m := range messages {
			if order.IsBlock(m.Data) {
				of = of.With(m.Peer)
			}
		}
		return of
	}

	m := g.members[0]
	if !m.State().Due(g.now, true) {
		t.Fatal("no block is due in an idle group")
	}
	m.State().Propose(g.now, Proposal{Payload: binary.AppendUvarint(nil, 1), Content: addend(1), Urgent: true})
	out, err := m.Finish(g.now)
	must(t, err)
	if to := recipients(append(out.Send, m.Release(g.now)...)); to != 0 {
		t.Fatalf("the block went to %v before its sync", to)
	}
	for _, sync := range out.Sync {
		m.Synced(g.now, sync, sync.Run())
	}
	if to := recipients(m.Release(g.now)); to != m.peers {
		t.Fatalf("the durable block went to %v", to)
	}
	if to := recipients(g.turn(0, m).Send); to != 0 {
		t.Errorf("the turn sent it again, to %v", to)
	}
}

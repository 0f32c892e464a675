package group

import (
	"encoding/binary"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
)

func idleAdders(t *testing.T) *adders {
	g := &adders{t: t, now: start, unsent: make([]addend, 7)}
	for i := range 7 {
		disk := memstore.New().Disk
		must(t, found(disk))
		g.members = append(g.members, openMember(t, g.now, i, disk))
	}
	g.play(time.Second)
	return g
}

func TestAForecastLeavesOnlyWithItsBlock(t *testing.T) {
	g, forecasts := idleAdders(t), 0
	m := g.members[0]
	m.app.(*adder).guesses = true
	deliver := func(from int, messages []Outgoing) (forecast, block bool) {
		for _, out := range messages {
			message, err := m.parser.Parse(out.Data)
			must(t, err)
			g.members[out.Peer].Receive(g.now, from, message)
			_, is := message.(Forecast)
			forecast, block = forecast || is, block || order.IsBlock(out.Data)
		}
		return forecast, block
	}
	for range 50 {
		g.now = g.now.Add(time.Millisecond)
		if m.Decide(g.now); m.State().Due(g.now, true) {
			m.State().Forecast()
			m.State().Propose(g.now, Proposal{Payload: []byte{0}, Content: addend(0), Urgent: true})
		}
		out, err := m.Finish(g.now)
		must(t, err)
		if forecast, block := deliver(0, out.Send); forecast {
			if forecasts++; !block {
				t.Fatal("a forecast left by itself")
			}
		}
		for _, sync := range out.Sync {
			m.Synced(g.now, sync, sync.Run())
		}
		for peer := range m.peers.All() {
			deliver(peer, g.turn(peer, g.members[peer]).Send)
		}
	}
	if forecasts == 0 {
		t.Error("no forecast left")
	}
}

func TestABlockCanLeaveBeforeTheTurnButNotBeforeItIsDurable(t *testing.T) {
	g := idleAdders(t)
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

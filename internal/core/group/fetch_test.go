package group

import (
	"testing"
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
)

func TestFetchesOfOnePeerAreRateLimited(t *testing.T) {
	m := founded(t)
	b := &order.Block{Ref: order.Ref{Round: 1, Author: 2}, Content: addend(0)}
	m.parser.Group.Seal(b, seven.Keys[2].Identity)
	m.Receive(start, 2, b)
	answers := func(now time.Time, peer int, ask Message) int {
		m.out.Send = nil
		for range 20_000 {
			m.Receive(now, peer, ask)
		}
		return len(m.out.Send)
	}
	limit := int(fetchCredit / fetchBlockCost)
	for peer, ask := range []Message{Fetch{b.Ref}, FetchSince(1)} {
		first, again, later := answers(start, peer+1, ask), answers(start, peer+1, ask), answers(start.Add(time.Second), peer+1, ask)
		if first < limit/2 || first > limit || again != 0 || later != first {
			t.Errorf("%T: %d answers, then %d, and %d a second later", ask, first, again, later)
		}
	}
}

func TestHistoryOutlastsASnapshot(t *testing.T) {
	m := founded(t)
	usual := m.cfg.Limits.HistoryBytes
	m.Receive(start, 1, catchup.Query{Subject: catchup.Offer})
	if kept := m.transfer.historyBytes(); kept != usual+pinnedHistory {
		t.Errorf("%d bytes are kept during the snapshot", kept)
	}
	if _, err := m.Finish(start.Add(time.Hour)); err != nil {
		t.Fatal(err)
	}
	if kept := m.transfer.historyBytes(); kept != usual {
		t.Errorf("%d bytes are kept after it", kept)
	}
}

package group

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
)

func TestOnePeerAtATimeIsAskedForBlocks(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		sender, author int
		lasts, want    time.Duration
	}{
		"a quick answer":        {sender: 1, author: 3, lasts: 10 * ms, want: 10*ms + answerGap},
		"a slow one":            {sender: 1, author: 3, lasts: 200 * ms, want: 300 * ms},
		"a trickle":             {sender: 1, author: 3, lasts: time.Hour, want: replayAfter},
		"only its own blocks":   {sender: 1, author: 1, lasts: time.Hour, want: probeInterval},
		"another peer's blocks": {sender: 2, author: 3, lasts: time.Hour, want: probeInterval},
	} {
		t.Run(name, func(t *testing.T) {
			m := founded(t)
			for peer := range m.peers.All() {
				m.recovery.hear(peer, PeerStatus{Frontier: order.Frontier{Top: 50}})
			}
			asked := map[int]time.Duration{}
			for at := time.Duration(0); at <= replayAfter; at += ms {
				if at > 0 && at <= c.lasts && at%(10*ms) == 0 { // too far ahead to be kept
					m.Receive(start.Add(at), c.sender, &order.Block{Ref: order.Ref{Round: 1000, Author: c.author}, Content: addend(0)})
				}
				m.state.catchUp.fetchSince(start.Add(at))
				for _, sent := range m.out.Send {
					if slices.Equal(sent.Data, Encode(FetchSince(m.state.order.Frontier().Reach()))) {
						asked[sent.Peer] = at
					}
				}
				m.out = Effects{}
			}
			if first, ok := asked[1]; !ok || first != 0 || asked[2] != c.want {
				t.Errorf("the peers were asked after %v, and the second should be after %v", asked, c.want)
			}
		})
	}
}

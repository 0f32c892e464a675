package peer

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyACrowdedLinkRestsAndItLosesNothing(t *testing.T) {
	t.Parallel()
	hosts := [2]*host{newHost(t), newHost(t)}
	var from, to []*member
	for i := range 2 * crowd {
		g := treasury(i)
		from, to = append(from, hosts[0].join(t, g, 0, hosts[1].Addr())), append(to, hosts[1].join(t, g, 1, ""))
		eventually(t, "a link", func() bool { return from[i].other().Connected })
	}
	rest := func() time.Duration {
		return time.Duration(hosts[0].inspect(func() int { return int(from[0].routes[1].queues[Live].link.rest()) }))
	}
	round := 0
	sendIn := func(groups int) {
		round++
		for i := range groups {
			from[i].Send(1, Live, fmt.Append(nil, round, i))
		}
		for i := range groups {
			if got, want := string(to[i].next(t).msg), fmt.Sprint(round, i); got != want {
				t.Fatalf("got %q, want %q", got, want)
			}
		}
	}
	for range 3 {
		sendIn(crowd - 1)
		hosts[0].awaitTicks(t, 1)
		if rest() != 0 {
			t.Fatalf("it rests for %d groups", crowd-1)
		}
	}
	eventually(t, "the link rests", func() bool {
		sendIn(2 * crowd)
		return rest() == maxRest
	})
	eventually(t, "the rest ends", func() bool { return rest() == 0 })
}

func TestBacklogTakesMoreLinksThanLiarsHave(t *testing.T) {
	t.Parallel()
	g, h := treasury(0), newHost(t)
	reader := h.join(t, g, 0, "")
	var writers []*Group
	for index := 1; index <= 2; index++ {
		w, err := newHost(t).Join(g.Committee, g.Keys[index].Identity, []string{h.Addr(), "", ""}, &member{inbox: make(chan delivery, 1)})
		check(t, err)
		eventually(t, "a link", func() bool { return w.Peers()[0].Connected && reader.Peers()[index].Connected })
		writers = append(writers, w)
	}
	// The handler blocks once its inbox is full, and so leaves bytes unread.
	for len(reader.inbox) < cap(reader.inbox) {
		reader.inbox <- delivery{}
	}
	soon := func() time.Duration { return reader.Backlog(time.Now().Add(time.Hour)) }
	writers[0].Send(0, Live, []byte("one"))
	eventually(t, "one link is stuck", func() bool { return reader.Peers()[1].Received > 0 })
	eventually(t, "one link is no backlog", func() bool { return soon() == 0 })
	writers[1].Send(0, Live, []byte("two"))
	eventually(t, "two links are", func() bool { return reader.Peers()[2].Received > 0 && soon() >= time.Hour })
	for range cap(reader.inbox) + 2 {
		reader.next(t)
	}
	eventually(t, "the backlog is gone", func() bool { return soon() == 0 })
}

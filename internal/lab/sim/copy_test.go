package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/replica"
)

// thinLink is the only way to one signer. The connections that have bytes to carry share it equally.
type thinLink struct {
	*calm
	to        int
	perSecond int
	delay     time.Duration // each way

	queues  [2 * maxNodes][]parcel // by peer and lane
	pouring bool
	carried int // bytes of replies
}

type parcel struct {
	replica.Message
	left int
}

func (l *thinLink) carry(from *node, to int, m replica.Message) replica.Message {
	if to != l.to {
		return m
	}
	queue, size := 2*from.member, len(replica.Encode(m))
	if _, bulk := m.(catchup.Reply); bulk {
		queue, l.carried = queue+1, l.carried+size
	}
	if l.queues[queue] = append(l.queues[queue], parcel{m, size}); !l.pouring {
		l.pouring = true
		l.after(time.Millisecond, l.pour)
	}
	return nil
}

// pour carries a millisecond's bytes.
func (l *thinLink) pour() {
	busy := func(queue []parcel) bool { return len(queue) > 0 }
	for room := l.perSecond / 1000; room > 0 && slices.ContainsFunc(l.queues[:], busy); {
		i := l.rng.IntN(len(l.queues))
		if !busy(l.queues[i]) {
			continue
		}
		first := &l.queues[i][0]
		bytes := min(first.left, room, 1500)
		if first.left, room = first.left-bytes, room-bytes; first.left == 0 {
			p, m := l.nodes[l.to].process, first.Message
			p.after(l.delay, func(now time.Time) { p.replica.Receive(now, i/2, m) })
			l.queues[i] = l.queues[i][1:]
		}
	}
	if l.pouring = slices.ContainsFunc(l.queues[:], busy); l.pouring {
		l.after(time.Millisecond, l.pour)
	}
}

// stateSize returns the bytes that an empty disk needs.
func (c *calm) stateSize() int {
	disk := c.nodes[0].disk.Clone().State
	state, err := checkpoint.Open(disk)
	must(err)
	all, err := checkpoint.Scrub(disk, "", 1<<40)
	must(err)
	return int(state.Summary().ManifestSize + all.Bytes)
}

func TestAnEmptyDiskIsFilledInTwiceTheTimeThatItsBytesNeed(t *testing.T) {
	for _, link := range []struct {
		kbits     int
		roundTrip time.Duration
		dead      []int
		paying    bool
		seed      uint64
	}{
		{2000, 2 * time.Millisecond, nil, false, 1},
		{2000, 200 * time.Millisecond, nil, false, 1},
		{2000, 200 * time.Millisecond, nil, true, 1},
		{2000, 200 * time.Millisecond, nil, true, 2}, // blocks that are fetched too often fill the link in about half of all runs
		{2000, 200 * time.Millisecond, nil, true, 3},
		{2000, 200 * time.Millisecond, nil, true, 4},
		{2000, 200 * time.Millisecond, []int{0, 1}, false, 1},
		{1000, 200 * time.Millisecond, nil, false, 1},
	} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			l := &thinLink{calm: newCalm(t, link.seed, 70_000), to: lateSigner, perSecond: link.kbits * 1000 / 8, delay: link.roundTrip / 2}
			l.payFor(time.Second)
			l.keepDown(append(link.dead, lateSigner)...)
			l.nodes[lateSigner].wipe()
			for peer := range lateSigner {
				l.net.links[lateSigner][peer].delay = l.delay
			}
			l.setScript(l.carry)
			size, began := l.stateSize(), l.now
			needed := time.Duration(size) * time.Second / time.Duration(l.perSecond)
			l.bringUp(lateSigner)
			ready := l.playUntil(2*needed, func() bool {
				if link.paying && (l.now-began)%time.Second == 0 {
					l.newRequest().amount = 50_000
					l.chase()
				}
				return l.report(lateSigner).Ready
			})
			t.Logf("%d bytes need %v; it took %d bytes and %v", size, needed, l.carried, l.now-began)
			if !ready || l.carried > size*3/2 {
				t.Errorf("ready is %v (%v):\n%s", ready, l.Err, l.describe())
			}
		})
	}
}

// Under load the peers' stored checkpoints differ at any one moment.
func TestEveryPeerServesAPartOfACopy(t *testing.T) {
	c := newCalm(t, 1, 70_000)
	c.limits.CheckpointEpochs, c.limits.ChunkSize = 32, 64<<10
	c.keepDown(0, 1, 2, 3, 4, 5, lateSigner)
	c.bringUp(0, 1, 2, 3, 4, 5)
	c.nodes[lateSigner].wipe()
	c.payFor(time.Second)
	var served [lateSigner]int
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		if reply, ok := m.(catchup.Reply); ok {
			served[from.member] += len(reply.Body)
		}
		return m
	})
	for peer := range lateSigner {
		c.net.links[peer][lateSigner].delay = 80 * time.Millisecond
	}
	c.bringUp(lateSigner)
	c.payFor(3 * time.Second)
	if size := c.stateSize(); c.report(lateSigner).Snapshots == 0 || slices.Min(served[:]) < size/12 {
		t.Errorf("of %d bytes the peers served %v (%v):\n%s", size, served, c.Err, c.describe())
	}
}

// The liars offer the right state, so each is given a part of it.
func TestLiarsThatSpoilTheirPartsDelayACopyLittle(t *testing.T) {
	for name, spoil := range map[string]func(catchup.Reply) replica.Message{
		"silent": func(catchup.Reply) replica.Message { return nil },
		"short":  func(r catchup.Reply) replica.Message { return catchup.Reply{ID: r.ID, Body: r.Body[:len(r.Body)/2]} },
		"wrong":  func(r catchup.Reply) replica.Message { return catchup.Reply{ID: r.ID, Body: make([]byte, len(r.Body))} },
	} {
		t.Run(name, func(t *testing.T) {
			c, forSegments, spoiled := newCalm(t, 1, 70_000), map[uint64]bool{}, 0
			c.keepDown(lateSigner)
			c.nodes[lateSigner].wipe()
			c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
				if q, ok := m.(catchup.Query); ok {
					forSegments[q.ID] = q.Subject == catchup.Segments
				}
				if reply, ok := m.(catchup.Reply); ok && forSegments[reply.ID] && from.member < 2 {
					spoiled++
					return spoil(reply)
				}
				return m
			})
			c.bringUp(lateSigner)
			if !c.playUntil(time.Second, func() bool { return c.report(lateSigner).Ready }) || spoiled < 2 {
				t.Errorf("after %d spoiled replies (%v):\n%s", spoiled, c.Err, c.describe())
			}
		})
	}
}

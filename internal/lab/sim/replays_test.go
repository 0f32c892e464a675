package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/lab/knownbug"
)

// replays is a group whose signer 6 puts one of the requester's old batches in each of its blocks.
type replays struct {
	*calm
	old  []*request.Batch
	next uint64 // the liar's next round
}

const replayer = 6

func newReplays(t *testing.T, hop time.Duration, coins, oldBatches int) *replays {
	c := &replays{calm: newCalm(t, 1, coins)}
	c.keepDown(replayer)
	c.nodes[replayer].liar = newQuietLiar(c.nodes[replayer])
	for from := range replayer {
		for to := range replayer {
			c.net.links[from][to].delay = hop
		}
	}
	for range oldBatches {
		c.submit(c.fullBatch(), slices.Values([]int{0}))
		c.play(5 * time.Second)
	}
	c.old, c.next = c.clients.batches[:oldBatches], c.report(0).Round
	for range 10 {
		c.readBalance(c.nodes[1])
		c.lie(100 * time.Millisecond)
	}
	return c
}

func (c *replays) fullBatch() (items []*version) {
	for range request.MaxBatch {
		items = append(items, c.newRequest())
		items[len(items)-1].amount = 50_000
	}
	return items
}

func (c *replays) lie(d time.Duration) {
	honest := []int{0, 1, 2, 3, 4, 5}
	for end := c.now + d; c.now < end && c.Err == nil; c.play(time.Millisecond) {
		if len(c.refs(c.next, honest...)) > 0 {
			payload := &treasury.Payload{Batches: []*request.Batch{c.old[c.next%uint64(len(c.old))]}}
			c.show(c.seal(replayer, c.next, 1, c.refs(c.next-1, honest...), payload), honest...)
			c.next++
		}
	}
}

func TestALiarThatRepeatsAnOldBatchKeepsNoFullBatchOut(t *testing.T) {
	for _, hop := range []time.Duration{10 * time.Millisecond, 60 * time.Millisecond} {
		t.Run(fmt.Sprint(hop), func(t *testing.T) {
			t.Parallel()
			c := newReplays(t, hop, 3000, 1)
			items, began := c.fullBatch(), c.now
			for try := 0; try < 4 && items[0].status == request.Unknown; try++ {
				c.submit(items, slices.Values([]int{try}))
				for end := c.now + 5500*time.Millisecond; c.now < end && c.Err == nil && items[0].status == request.Unknown; {
					c.lie(100 * time.Millisecond)
				}
			}
			if took := c.now - began; took > 3*time.Second || c.Err != nil {
				t.Errorf("after %v the batch is %v (%v)", took, items[0].status, c.Err)
			}
		})
	}
}

// If the old batches counted as in transit, they would take all of their requester's room, and each new one wait a second.
func TestALiarThatRepeatsOldBatchesDoesNotSlowTheirRequester(t *testing.T) {
	t.Parallel()
	newReplays(t, 10*time.Millisecond, 8000, 3).wantFullBatchesPrompt(t)
}

// A batch that recorded nothing looks like a new one, each time that it comes.
func TestALiarThatRepeatsAnUnrecordedBatchDoesNotSlowItsRequester(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `a full batch took \S+ of simulated time \(<nil>\)`)
	c := newReplays(t, 10*time.Millisecond, 5000, 1)
	c.signTime = time.Second / 4000 // a quicker group has more room than one such batch takes
	c.repeatUnrecorded()
	c.wantFullBatchesPrompt(t)
}

func TestOneUnrecordedBatchDoesNotSlowItsRequesterInAQuickGroup(t *testing.T) {
	t.Parallel()
	c := newReplays(t, 10*time.Millisecond, 5000, 1)
	c.repeatUnrecorded()
	c.wantFullBatchesPrompt(t)
}

// repeatUnrecorded gives the liar only a full batch that records nothing.
func (c *replays) repeatUnrecorded() {
	var body request.Body
	for i := range request.MaxBatch {
		body.Add(fmt.Sprint("mistaken", i), "no address", 50_000)
	}
	c.old = []*request.Batch{c.signBody(c.group.Requester, body.Bytes())}
}

func (c *replays) wantFullBatchesPrompt(t *testing.T) {
	const batches = 4
	began := c.now
	for range batches {
		items := c.fullBatch()
		c.submit(items, slices.Values([]int{0}))
		for c.now < began+settleLimit && c.Err == nil && items[0].status == request.Unknown {
			c.lie(10 * time.Millisecond)
		}
	}
	if each := (c.now - began) / batches; each > 600*time.Millisecond || c.Err != nil {
		t.Errorf("a full batch took %v of simulated time (%v)", each, c.Err)
	}
	t.Logf("%d full batches took %v", batches, c.now-began)
}

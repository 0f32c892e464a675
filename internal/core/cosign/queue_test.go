package cosign

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
)

func TestAQuietOwnerPassesAFloodThatFillsTheWindow(t *testing.T) {
	const flood = 2 * window
	g := newGroup(flood)
	g.owners = map[uint64]string{flood: "quiet"}
	for self, c := range g.signers {
		out, _ := c.Advance(g.now, flood, time.Millisecond)
		c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
			yield(flood, &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)})
		})
		jobs := out.Sign
		for signed := 0; jobs[0].Items[0].Number != flood; signed += len(jobs[0].Items) {
			if signed > leastStock+3*leastJob {
				t.Fatalf("signer %d signs over %d others first", self, signed)
			}
			c.Signed(g.now, jobs[0], slices.Repeat([]Signatures{{{1}}}, len(jobs[0].Items)))
			out, _ = c.Advance(g.now, flood+1, time.Millisecond)
			jobs = append(jobs[1:], out.Sign...)
		}
		// Nor may a dead collector cost it the flood's long timeout.
		if patience := c.entries.get(flood).batch.deadline.Sub(g.now); patience > 150*time.Millisecond {
			t.Errorf("signer %d gives the collector %v", self, patience)
		}
	}
}

func TestThousandsOfQuietTreasuriesAreSignedInFullJobsBesideFloods(t *testing.T) {
	const floods, each, quiet = 20, 1000, 2000
	g := newGroup(0)
	g.owners, g.committed = map[uint64]string{}, floods*each+quiet
	for n := range g.committed {
		g.owners[n] = request.Qualify(uint32(n), "quiet")
		if n < floods*each {
			g.owners[n] = request.Qualify(1, string(rune('a'+n/each)))
		}
	}
	c := g.signers[0]
	c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
		for n := range g.committed {
			yield(n, &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)})
		}
	})
	if c.UnsubmittedIn(1) != floods*each || c.UnsubmittedOf("1/t") != each || c.Unsettled() != int(g.committed) {
		t.Fatalf("unsettled: %d in the treasury, %d of one owner, %d in all", c.UnsubmittedIn(1), c.UnsubmittedOf("1/t"), c.Unsettled())
	}
	signed, jobs, before := 0, 0, 0
	for out, _ := c.Advance(g.now, g.committed, time.Millisecond); len(out.Sign) > 0; out, _ = c.Advance(g.now, g.committed, time.Millisecond) {
		for _, job := range out.Sign {
			if signed += len(job.Items); job.Items[0].Number >= floods*each {
				jobs, before = jobs+1, signed
			}
			c.Signed(g.now, job, slices.Repeat([]Signatures{{{1}}}, len(job.Items)))
		}
	}
	if jobs == 0 || jobs > 2*quiet/leastJob || before > 3*quiet {
		t.Errorf("the quiet treasuries took %d jobs, the last after %d signatures", jobs, before)
	}
	for n := range g.committed {
		c.Seen(n)
	}
	c.Advance(g.now, g.committed, time.Millisecond)
	if left := slices.DeleteFunc(c.fresh.treasuries, func(os owners) bool { return os == owners{} }); len(c.queues)+len(left) > 0 {
		t.Errorf("%d queues and the owners of %d treasuries are left", len(c.queues), len(left))
	}
}

func TestAQuietOwnerDoesNotWaitBehindTheStock(t *testing.T) {
	g := newGroup(window)
	g.owners = map[uint64]string{window: "quiet"}
	c := g.signers[0]
	c.Advance(g.now, window, time.Millisecond)
	c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
		yield(window, &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)})
	})
	if out, _ := c.Advance(g.now, window+1, time.Millisecond); len(out.Sign) != 1 || !out.Sign[0].Urgent || out.Sign[0].Items[0].Number != window {
		t.Errorf("the jobs are %v", out.Sign)
	}
}

func TestAQuietTreasurysFanOutDoesNotWaitBehindOthers(t *testing.T) {
	g := newGroup(0)
	g.owners = map[uint64]string{}
	c := g.signers[0]
	const others = 20 * batchSize
	c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
		for n := range uint32(others) {
			yield(uint64(n), &bitcoin.Template{Treasury: 1 + n%fewQueues, Inputs: make([]bitcoin.Coin, 1)})
		}
		yield(others, &bitcoin.Template{Treasury: 9, Inputs: make([]bitcoin.Coin, 1)})
	})
	if out, _ := c.Advance(g.now, others+1, time.Millisecond); out.Sign[0].Items[0].Number != others {
		t.Errorf("template %d is signed first", out.Sign[0].Items[0].Number)
	}
}

// Rounds lengthen for a backlog of many treasuries. Beside a flood that would only slow the flood and the quiet treasuries.
func TestAFloodIsNoBacklogOfManyTreasuries(t *testing.T) {
	for treasuries, want := range map[uint64]bool{1: false, 2: false, 100: true} {
		const quiet, all = 2 * fewQueues, 2000
		g := newGroup(0)
		g.owners = map[uint64]string{}
		for n := range uint64(all) {
			g.owners[n] = request.Qualify(uint32(n%treasuries), "bulk")
			if n < quiet {
				g.owners[n] = request.Qualify(uint32(1000+n), "quiet")
			}
		}
		c := g.signers[0]
		c.Behind = func(owner string) bool { return strings.HasSuffix(owner, "bulk") }
		c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
			for n := range uint64(all) {
				yield(n, &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)})
			}
		})
		if c.Clearing() != want {
			t.Errorf("with %d busy treasuries, %d templates are among the backlogs, and clearing is %v", treasuries, c.UnsubmittedInBacklogs(), !want)
		}
	}
}

// With a few turns for all of them, the busy treasuries' batches timed out behind the backlogs' queue.
func TestABacklogIsSignedOldestFirstWhateverItsQueues(t *testing.T) {
	const quiet, busy, each, all = 2 * fewQueues, 10, 3 * batchSize, 60 * batchSize
	g := newGroup(0)
	g.owners = map[uint64]string{}
	for n := range uint64(all) {
		switch {
		case n < quiet:
			g.owners[n] = request.Qualify(uint32(n), "quiet")
		case n < busy*each:
			g.owners[n] = request.Qualify(uint32(100+n/each), "bulk")
		default:
			g.owners[n] = request.Qualify(uint32(n), "bulk")
		}
	}
	c := g.signers[0]
	c.SetEager(true)
	c.Behind = func(owner string) bool { return strings.HasSuffix(owner, "bulk") }
	c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
		for n := range uint64(all) {
			yield(n, &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)})
		}
	})
	c.Advance(g.now, all, time.Millisecond)
	younger := 0
	for q := c.nextToSign(); q != nil; q = c.nextToSign() {
		for _, item := range q.takeJob(mostJob).Items {
			if item.Number >= busy*each {
				younger++
			} else if younger > busy*each/4 {
				t.Fatalf("template %d is signed after %d younger ones", item.Number, younger)
			}
		}
	}
}

package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

const minedDepth = 3

// newMined returns a group on Bitcoin with these coins. Blocks come only when the test mines them.
func newMined(t *testing.T, budget bitcoin.Amount, coins ...bitcoin.Amount) *calm {
	t.Parallel()
	return newMinedFrom(t, 1, budget, coins...)
}

func newMinedFrom(t *testing.T, seed uint64, budget bitcoin.Amount, coins ...bitcoin.Amount) *calm {
	c := newCalm(t, seed, 0, func(c *charter.Charter) {
		c.Chain = bitcoinChain(minedDepth, charter.DefaultClusterCount)
		c.Policy.SetChildBudget(budget)
	})
	c.ledger.interval = 1000 * time.Hour
	for _, amount := range coins {
		c.ledger.deposit(c.mint(1, time.Duration(amount), time.Duration(amount)))
	}
	c.ledger.setMarket(2, 1)
	c.nextBlock()
	return c
}

func (c *calm) nextBlock() {
	c.t.Helper()
	c.ledger.mine()
	if c.play(10 * time.Second); c.Err != nil {
		c.t.Fatal(c.Err)
	}
}

// sendEach sends requests in batches of a size, each once the last is acknowledged.
func (c *calm) sendEach(requests, atOnce int, amount bitcoin.Amount) {
	c.t.Helper()
	for range requests / atOnce {
		c.sendAmounts(slices.Repeat([]bitcoin.Amount{amount}, atOnce)...)
		if !c.playUntil(time.Minute, func() bool { return c.having(request.Unknown) == 0 }) {
			c.t.Fatalf("%d requests are not acknowledged (%v)\n%s", c.having(request.Unknown), c.Err, c.describe())
		}
	}
	c.play(10 * time.Second)
}

func (c *calm) having(status request.Status) (n int) {
	for _, r := range c.clients.requests {
		record, err := c.nodes[0].process.replica.Treasury().Lookup(r.requester, r.id)
		if must(err); record.Status == status {
			n++
		}
	}
	return n
}

// wantConfirmed mines until so many requests are confirmed, which may take so many blocks beside the depth.
func (c *calm) wantConfirmed(requests, most int) {
	c.t.Helper()
	blocks := 1 - minedDepth
	for ; c.having(request.Confirmed) < requests; blocks++ {
		if blocks == most {
			c.t.Fatalf("%d of %d requests are confirmed after %d blocks\n%s", c.having(request.Confirmed), requests, most, c.describe())
		}
		c.nextBlock()
	}
	s := c.nodes[0].process.replica.Treasury().Summary()
	c.t.Logf("mined within %d blocks: %d transactions, %d children, %d satoshis of fees", blocks, s.Totals.Templates, c.children(), s.Totals.Fees)
}

func (c *calm) children() int { return c.Reached["miners: child"] }

func TestAThousandPaymentsDrainFromOneCoin(t *testing.T) {
	t.Parallel()
	for _, atOnce := range []int{1000, 4} {
		t.Run(fmt.Sprint(atOnce, " at once"), func(t *testing.T) {
			c := newMined(t, 0, 1e10)
			c.sendEach(1000, atOnce, 100_000)
			c.wantWell("while requests wait for a block")
			c.wantConfirmed(1000, 4)
		})
	}
}

func TestPaymentsChainOnOneCoinUpToTheLimit(t *testing.T) {
	c := newMined(t, 1e8, 1e8)
	for range 30 {
		c.sendEach(1, 1, 100_000)
	}
	if got := c.having(request.Submitted); got != 22 || c.Err != nil {
		t.Errorf("%d are submitted before any block (%v)", got, c.Err)
	}
	c.wantConfirmed(30, 2)
}

func TestEveryPaymentConfirmsDuringASpike(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct {
		coins, atOnce int
		floor, amount bitcoin.Amount // the bound on fees of those that still wait for coins must cover the floor
		blocks        int
	}{
		"kept":            {100, 30, 1, 100_000, 3},
		"evicted":         {100, 30, 100, 100_000, 3},
		"evicted chain":   {1, 1, 100, 400_000, 9},
		"evicted fan-out": {1, 30, 100, 400_000, 9},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMined(t, 1e8, slices.Repeat([]bitcoin.Amount{1e8}, s.coins)...)
			for range 30 / s.atOnce {
				c.sendEach(s.atOnce, s.atOnce, s.amount)
			}
			c.keepDown(5, 6)
			c.ledger.setMarket(spikeRate, s.floor)
			c.wantConfirmed(30, s.blocks)
		})
	}
}

func TestPaymentsWhoseBoundIsBelowTheFloorWaitOutASpike(t *testing.T) {
	c := newMined(t, 1e8, 1e8)
	c.sendEach(30, 1, 100_000)
	unsigned := c.having(request.Received)
	c.ledger.setMarket(spikeRate, 100)
	c.wantConfirmed(30-unsigned, 9)
	if has := c.having(request.Received); unsigned == 0 || has != unsigned {
		t.Fatalf("%d requests had no template before the spike, and %d have none now", unsigned, has)
	}
	c.wantCause(replica.BelowFloor)
	c.ledger.setMarket(2, 1)
	c.play(10 * time.Second)
	c.wantConfirmed(30, 2)
	c.wantWell("after the spike")
}

func TestASecondChildFollowsASecondRise(t *testing.T) {
	c := newMined(t, 1e8, 1e8)
	c.sendEach(1, 1, 100_000)
	c.ledger.setMarket(20, 1)
	c.nextBlock()
	if c.children() > 0 {
		t.Error("one block was enough for a child")
	}
	c.nextBlock()
	c.ledger.setMarket(spikeRate, 1)
	if c.wantConfirmed(1, 2); c.children() != 2 {
		t.Errorf("it took %d children", c.children())
	}
}

func TestASmallRiseThatLastsGetsAChild(t *testing.T) {
	c := newMined(t, 1e8, 1e8)
	c.ledger.setMarket(100, 1)
	c.nextBlock()
	c.sendEach(1, 1, 100_000)
	c.ledger.setMarket(120, 1)
	for range 5 {
		c.nextBlock()
	}
	if c.children() > 0 {
		t.Error("it did not wait for fees to fall back")
	}
	c.wantConfirmed(1, 2)
}

// Each step outruns the last child. One coin makes a full cluster, which has room for few children.
func TestEveryPaymentConfirmsAfterASpikeThatComesInSteps(t *testing.T) {
	t.Parallel()
	for _, steps := range [][]bitcoin.Amount{{4, 8, 16, 32, 64, 128, spikeRate}, {10, 10, 40, spikeRate}} {
		for _, coins := range []int{1, 100} {
			t.Run(fmt.Sprint(steps, " from ", coins), func(t *testing.T) {
				c := newMined(t, 1e8, slices.Repeat([]bitcoin.Amount{1e9}, coins)...)
				c.sendEach(22, 1, 100_000)
				for _, rate := range steps {
					c.ledger.setMarket(rate, 1)
					c.nextBlock()
				}
				c.wantConfirmed(22, 9)
			})
		}
	}
}

// evictedWithChild returns a group whose one payment and its child have fallen below the nodes' floor. They take a
// package of only two generations, and no child is ever replaced.
func evictedWithChild(t *testing.T, coins int) *calm {
	c := newMined(t, 1e8, slices.Repeat([]bitcoin.Amount{1e8}, coins)...)
	c.sendEach(1, 1, 100_000)
	c.ledger.setMarket(20, 1)
	c.nextBlock()
	c.nextBlock()
	c.ledger.setMarket(spikeRate, 100)
	return c
}

func TestAPaymentThatIsEvictedWithItsChildConfirms(t *testing.T) {
	c := evictedWithChild(t, 1)
	c.wantConfirmed(1, 9)
	c.sendEach(1, 1, 9e7) // which needs the change that went to the first child
	c.wantConfirmed(2, 4)
}

// With ample coins, it has no second output of change.
func TestAPaymentWithOneChangeThatIsEvictedWithItsChildConfirms(t *testing.T) {
	knownbug.Expect(t, "0 of 1 requests are confirmed")
	evictedWithChild(t, 100).wantConfirmed(1, 9)
}

func TestAChildAddsAMinedCoinToSmallChange(t *testing.T) {
	c := newMined(t, 1e8, 102_000, 1e7)
	c.sendEach(1, 1, 100_000)
	c.ledger.setMarket(spikeRate, 100)
	if c.wantConfirmed(1, 3); len(c.ledger.accepted[len(c.ledger.accepted)-1].Inputs) != 2 {
		t.Error("the child has one input")
	}
}

func TestChildrenKeepToTheirBudgetUntilItsWindowPasses(t *testing.T) {
	c := newMined(t, 400_000, slices.Repeat([]bitcoin.Amount{1e8}, 30)...) // a child costs about 160,000
	c.sendEach(4, 4, 100_000)
	c.ledger.setMarket(spikeRate, 1)
	for range charter.ChildWindow + 1 {
		c.nextBlock()
	}
	if c.children() != 2 {
		t.Errorf("%d children were paid for", c.children())
	}
	c.wantConfirmed(4, 2)
}

// In both cases the first payment's only change is spent by then, so a descendant's child must pay for it. The smaller
// second payment hangs on a fan-out, whose pieces can't pay for a child until that is mined.
func TestAPaymentThatAReorganisationUnminesGetsAChild(t *testing.T) {
	t.Parallel()
	for amount, blocks := range map[bitcoin.Amount]int{50_000: 2, 10_000: 3} {
		t.Run(fmt.Sprint(amount), func(t *testing.T) {
			c := newMined(t, 1e8, 550_000)
			c.sendEach(1, 1, amount)
			c.nextBlock()
			c.sendEach(1, 1, amount)
			c.ledger.replaceBlocks()
			c.ledger.setMarket(spikeRate, 1)
			c.wantConfirmed(2, blocks)
		})
	}
}

func TestAPayeeThatFillsItsClusterHoldsUpNoOtherPayment(t *testing.T) {
	c := newMined(t, 1e8, 1e9, 1e8)
	c.sendEach(1, 1, 2e8)
	c.ledger.pinned = map[bitcoin.TxID]bool{c.ledger.mempool[0].ID(): true}
	c.ledger.setMarket(10, 1)
	c.play(time.Second)
	c.sendEach(1, 1, 7.8e8) // which needs all the change that is pinned
	c.nextBlock()
	c.nextBlock()
	c.sendEach(60, 1, 100_000)
	c.wantConfirmed(60, 4)
	c.sendEach(1, 1, 100_000)
	c.wantConfirmed(61, 1)
	c.ledger.pinned = nil
	c.wantConfirmed(63, 3)
}

func TestAPayeeThatFillsItsClusterHoldsUpNoPaymentChainedThere(t *testing.T) {
	knownbug.Expect(t, "0 of 1 requests are confirmed")
	c := newMined(t, 1e8, 1e8)
	c.sendEach(2, 1, 100_000)
	c.ledger.pinned = map[bitcoin.TxID]bool{c.ledger.mempool[0].ID(): true}
	c.ledger.setMarket(10, 1)
	c.wantConfirmed(1, 9)
}

// newMerging returns a group with one large coin, and a merge of its small ones that a spike has caught.
func newMerging(t *testing.T) *calm {
	c := newMined(t, charter.DefaultChildBudget, 1e9)
	policy := c.group.Charter.Policy
	policy.MaxCoins, policy.MergeFeeRate = 8, 2
	c.enact(charter.Change{Action: charter.SetPolicy, Policy: &policy})
	c.ledger.deposit(c.mint(100, 1e6, 1e6))
	c.nextBlock()
	if len(c.ledger.mempool) == 0 || c.ledger.mined() != 0 {
		t.Fatalf("no merge waits for a block\n%s", c.describe())
	}
	c.ledger.setMarket(spikeRate, 1)
	c.nextBlock()
	c.nextBlock()
	return c
}

func (c *calm) enact(change charter.Change) {
	c.t.Helper()
	change.Version = c.rules().Version
	if !c.retryUntil(func() bool {
		c.putToOperators(change)
		return c.rules().Version > change.Version
	}) {
		c.t.Fatalf("%v is not enacted (%v)", change.Action, c.Err)
	}
}

// The child would take most of a day's budget.
func TestAStuckMergeGetsAChildOnlyWhenARequestNeedsIt(t *testing.T) {
	c := newMerging(t)
	c.sendEach(40, 40, 1e6)
	if c.wantConfirmed(40, 3); c.children() > 0 {
		t.Error("the merge got a child for requests that waited only for a block")
	}
	c.sendEach(1, 1, 1e9)
	c.wantConfirmed(41, 6)
}

func TestAStuckMergeKeepsNoFundsFromASweep(t *testing.T) {
	c := newMerging(t)
	c.enact(charter.Change{Action: charter.Close})
	c.enact(charter.Change{Action: charter.Sweep, Successor: bitcoin.FormatAddress(bitcoin.Regtest, successorScript)})
	for range 3 * minedDepth {
		c.nextBlock()
	}
	if !c.allSwept() {
		t.Errorf("%d coins are left", len(c.ledger.unspent))
	}
}

func TestASweepConfirmsDuringASpike(t *testing.T) {
	knownbug.Expect(t, "the coin is not swept")
	c := newMined(t, 1e8, 1e8)
	c.enact(charter.Change{Action: charter.Close})
	c.enact(charter.Change{Action: charter.Sweep, Successor: bitcoin.FormatAddress(bitcoin.Regtest, successorScript)})
	c.play(10 * time.Second)
	c.ledger.setMarket(spikeRate, 1)
	for range 12 {
		c.nextBlock()
	}
	if !c.allSwept() {
		t.Error("the coin is not swept")
	}
}

func TestSeedsWithMiners(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := range uint64(8) {
		result := Run(firstMined+seed, nil)
		if maps.Copy(reached, result.Reached); result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
		}
	}
	for _, f := range minerFaults {
		if reached["fault: "+f.name] == 0 {
			t.Errorf("no seed had the fault %q", f.name)
		}
	}
}

func TestABacklogOfEmptyBlocksWaitsForNoIdleDelay(t *testing.T) {
	c := newMined(t, 0, 1e8)
	c.limits.FeedEntries, c.idleDelay = 2, replica.MaxIdleDelay
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for range 60 {
		c.ledger.mine()
	}
	for member := range 7 {
		c.bringUp(member)
	}
	if c.play(5 * time.Second); c.nodes[0].process.replica.Treasury().Position()+2 < uint64(len(c.ledger.feed)) { // the last two are no backlog
		t.Error(c.describe())
	}
}

func TestABacklogOfMoreBlocksThanASignerKeepsTakesSeconds(t *testing.T) {
	c := newMined(t, 0, 1e8)
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for range c.limits.FeedEntries + 1000 {
		c.ledger.mine()
	}
	c.bringUp(0, 1, 2, 3, 4)
	if c.play(10 * time.Second); c.nodes[0].process.replica.Treasury().Position() < uint64(len(c.ledger.feed)) {
		t.Error(c.describe())
	}
}

// The ledger fails a child that pays for the first one twice.
func TestAChildPaysOnceForAnEarlierChildAmongItsAncestors(t *testing.T) {
	c := newMined(t, 1e8, 580_000)
	c.sendEach(1, 1, 50_000)
	c.ledger.setMarket(10, 1)
	for range 3 {
		c.nextBlock()
	}
	c.sendEach(1, 1, 50_000)
	c.ledger.replaceBlocks()
	c.ledger.setMarket(spikeRate, 1)
	c.wantConfirmed(2, 2)
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

// wantChild raises the market's rate, and mines until a child pays for what is stuck.
func (c *calm) wantChild(rate bitcoin.Amount) {
	c.t.Helper()
	stuck := len(c.ledger.mempool)
	c.ledger.setMarket(rate, 1)
	for blocks := 0; c.children() == 0; blocks++ {
		if blocks == 12 {
			c.t.Fatalf("none of %d stuck transactions got a child, and %d are left", stuck, len(c.ledger.mempool))
		}
		c.nextBlock()
	}
}

// The child costs under a million satoshis, which takes about ten coins.
func TestAPaymentFromSmallCoinsGetsAChild(t *testing.T) {
	c := newMined(t, 1e8, slices.Repeat([]bitcoin.Amount{100_000}, 300)...)
	c.sendEach(1, 1, 2_500_000)
	c.wantChild(100)
}

// Together, the two chains pass the limit on a cluster.
func TestChainsThatAReorganisationJoinsGetAChild(t *testing.T) {
	t.Parallel()
	for _, chains := range [][2]int{{15, 15}, {22, 22}, {21, 3}, {3, 21}} {
		t.Run(fmt.Sprint(chains), func(t *testing.T) {
			newMined(t, 1e8, 2e8).wantJoinedChainsPaid(chains[0], chains[1])
		})
	}
}

// wantJoinedChainsPaid has a block with one chain of payments undone, once a second chain hangs from that, and then raises fees.
func (c *calm) wantJoinedChainsPaid(first, second int) {
	c.t.Helper()
	c.sendEach(first, 1, 1_000_000)
	c.nextBlock()
	c.sendEach(second, 1, 1_000_000)
	c.ledger.replaceBlocks()
	c.wantChild(50)
	c.wantConfirmed(first+second, 30)
}

// The first chain may count as mined for a moment after the second is overdue. A child for each of those would pass the 64 that nodes take.
func TestChildrenKeepJoinedChainsWithinTheNodesLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newMinedFrom(t, seed, 1e8, 2e8).wantJoinedChainsPaid(22, 22)
		})
	}
}

func TestChainsThatAReorganisationJoinsPastTheNodesLimitGetAChild(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `none of \d+ stuck transactions got a child, and [1-9]`)
	c := newCalm(t, 1, 0, func(c *charter.Charter) {
		c.Chain = bitcoinChain(minedDepth, coreClusterCount)
		c.Policy.SetChildBudget(1e8)
	})
	c.ledger.interval = 1000 * time.Hour
	c.ledger.deposit(c.mint(1, 2e8, 2e8))
	c.ledger.setMarket(2, 1)
	for range 2 {
		c.nextBlock()
		c.sendEach(40, 1, 1_000_000)
	}
	c.ledger.replaceBlocks()
	c.wantChild(50)
}

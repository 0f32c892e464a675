package main

import (
	"slices"
	"time"
)

// A chain is what the miner's steps have made so far, and since when.
type chain struct {
	blocks  [][]string                 // their txids
	offers  map[string]*entry          // the customers' transactions
	reached map[string][]time.Duration // when a step began that gave a txid its first, second and further confirmation
	lost    map[string]time.Duration   // when one began that first replaced it, or undid its block

	replaced, reorganised int
}

func newChain() chain {
	return chain{offers: map[string]*entry{}, reached: map[string][]time.Duration{}, lost: map[string]time.Duration{}}
}

// add takes the steps in their order.
func (c *chain) add(e *entry) {
	lose := func(txid string) {
		if _, before := c.lost[txid]; !before {
			c.lost[txid] = e.Call
		}
	}
	if e.Kind == kindOffered {
		c.offers[e.Deposits[0].TxID] = e
		if e.Note != "" {
			c.replaced++
			lose(e.Note)
		}
		return
	}
	if undone := c.blocks[e.After:]; len(undone) > 0 {
		c.reorganised++
		for _, txid := range slices.Concat(undone...) {
			lose(txid)
		}
	}
	c.blocks = append(c.blocks[:e.After], e.Blocks...)
	for i, block := range c.blocks {
		for _, txid := range block {
			for len(c.reached[txid]) < min(len(c.blocks)-i, depth+1) {
				c.reached[txid] = append(c.reached[txid], e.Call)
			}
		}
	}
}

// settled is the position of the last block that is deep enough.
func (c *chain) settled() uint64 { return uint64(max(0, len(c.blocks)-depth+1)) }

// couldHave reports whether a transaction can have had so many confirmations by a moment. It counts only to one past the depth.
func (c *chain) couldHave(txid string, confirmations int, by time.Duration) bool {
	n := min(confirmations, depth+1)
	return n == 0 || n > 0 && n <= len(c.reached[txid]) && c.reached[txid][n-1] < by
}

// confirmations is what a transaction has now.
func (c *chain) confirmations(txid string) int {
	i := slices.IndexFunc(c.blocks, func(block []string) bool { return slices.Contains(block, txid) })
	if i < 0 {
		return 0
	}
	return len(c.blocks) - i
}

package charter

import (
	"fmt"
	"strconv"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

const (
	// DefaultConfirmations is the usual depth at which a Bitcoin payment counts as final.
	DefaultConfirmations = 6

	// DefaultClusterCount and DefaultClusterVSize are within what every release of Bitcoin Core relays.
	DefaultClusterCount, DefaultClusterVSize = 25, 101_000

	minClusterCount, maxClusterCount = 2, 1000 // a payment and its child must fit
	maxClusterVSize                  = 1_000_000
	maxConfirmations                 = 1000
	maxStartHeight                   = 1 << 30
	firstBitcoinPlan                 = 5 // the first that records when each range of addresses was ordered
)

// Chain puts a group on the real chain of its network. The zero value means the simulated ledger.
type Chain struct {
	// StartHeight and StartHash name the first block that is scanned. The group never sees an earlier payment.
	StartHeight uint32
	StartHash   [32]byte // in the order in which nodes print it
	// Confirmations is how many blocks, its own included, make a transaction confirmed.
	Confirmations uint32
	// ClusterCount and ClusterVSize bound each set of unmined transactions that spend one another's outputs.
	ClusterCount, ClusterVSize uint32
}

// OnBitcoin reports whether the group follows Bitcoin nodes, and not the simulated ledger.
func (c *Charter) OnBitcoin() bool { return c.Chain != Chain{} }

// ParseChain reads a starting block, written as HEIGHT:HASH.
func ParseChain(start string, confirmations uint32) (Chain, error) {
	height, hash, _ := strings.Cut(start, ":")
	n, err := strconv.ParseUint(height, 10, 32)
	chain := Chain{StartHeight: uint32(n), Confirmations: confirmations, ClusterCount: DefaultClusterCount, ClusterVSize: DefaultClusterVSize}
	if err != nil || decodeHex(chain.StartHash[:], []byte(hash)) != nil || chain.StartHash == [32]byte{} {
		return Chain{}, fmt.Errorf("%.100q is not a block's height, a colon, and the 64 hex digits of its hash", start)
	}
	return chain, nil
}

func (c Chain) String() string {
	if c == (Chain{}) {
		return "the simulated one"
	}
	return fmt.Sprintf("Bitcoin, from block %d (%x), confirmed at depth %d, in clusters of up to %d transactions and %d vbytes",
		c.StartHeight, c.StartHash, c.Confirmations, c.ClusterCount, c.ClusterVSize)
}

func (c Chain) append(dst []byte) []byte {
	dst = codec.AppendUvarint(codec.AppendBytes(dst, "bitcoin"), uint64(c.StartHeight))
	dst = codec.AppendUvarint(append(dst, c.StartHash[:]...), uint64(c.Confirmations))
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(c.ClusterCount)), uint64(c.ClusterVSize))
}

func (c *Charter) checkChain() error {
	switch chain := c.Chain; {
	case c.PlanVersion < firstBitcoinPlan && c.Policy.ExtraChildBudget != 0:
		return badKey("policy.child_fee_budget", "needs a plan_version of %d or later", firstBitcoinPlan)
	case !c.OnBitcoin():
	case c.PlanVersion < firstBitcoinPlan:
		return badKey("plan_version", "a group on Bitcoin begins under version %d or later", firstBitcoinPlan)
	case c.Opening != Opening{}:
		return badKey("opening", "a group on Bitcoin has none: every coin from the starting block on arrives as a deposit")
	case chain.StartHash == [32]byte{}:
		return badKey("bitcoin.start_hash", "missing: want the hash of the block at start_height")
	case chain.StartHeight > maxStartHeight:
		return badKey("bitcoin.start_height", "must be at most %d", maxStartHeight)
	case chain.Confirmations < 1 || chain.Confirmations > maxConfirmations:
		return badKey("bitcoin.confirmations", "must be from 1 to %d, not %d", maxConfirmations, chain.Confirmations)
	case chain.ClusterCount < minClusterCount || chain.ClusterCount > maxClusterCount:
		return badKey("bitcoin.cluster_count", "must be from %d to %d, not %d", minClusterCount, maxClusterCount, chain.ClusterCount)
	case chain.ClusterVSize < c.leastClusterVSize() || chain.ClusterVSize > maxClusterVSize:
		return badKey("bitcoin.cluster_vsize", "must be from %d, which the group's largest transaction needs, to %d", c.leastClusterVSize(), maxClusterVSize)
	}
	return nil
}

// leastClusterVSize bounds a template with the most inputs and payees. It needs no wallet, which may yet be invalid.
func (c *Charter) leastClusterVSize() uint32 {
	const inputs, output, signature, key = 128, 9 + bitcoin.MaxScript, 74, 34
	input := 64 + (c.Threshold*signature+c.Size()*key)/4
	return uint32(min(inputs*input+MaxShare*output, DefaultClusterVSize))
}

type chainTable struct {
	StartHeight   uint32 `toml:"start_height" comment:"The first block that is scanned for payments to the group."`
	StartHash     hex32  `toml:"start_hash"`
	Confirmations uint32 `toml:"confirmations" comment:"A transaction is confirmed at this depth. A reorganisation that deep halts the signers."`
	ClusterCount  uint32 `toml:"cluster_count" comment:"The most unmined transactions that may hang together, and their most vbytes."`
	ClusterVSize  uint32 `toml:"cluster_vsize"`
}

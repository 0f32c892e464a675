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

	maxConfirmations = 1000
	maxStartHeight   = 1 << 30
	firstBitcoinPlan = 5 // the first that records when each range of addresses was ordered
)

// Chain puts a group on the real chain of its network. The zero value means the simulated ledger.
type Chain struct {
	// StartHeight and StartHash name the first block that is scanned. The group never sees an earlier payment.
	StartHeight uint32
	StartHash   [32]byte // in the order in which nodes print it
	// Confirmations is how many blocks, its own included, make a transaction confirmed.
	Confirmations uint32
}

// OnBitcoin reports whether the group follows Bitcoin nodes, and not the simulated ledger.
func (c *Charter) OnBitcoin() bool { return c.Chain != Chain{} }

// ParseChain reads a starting block, written as HEIGHT:HASH.
func ParseChain(start string, confirmations uint32) (Chain, error) {
	height, hash, _ := strings.Cut(start, ":")
	n, err := strconv.ParseUint(height, 10, 32)
	chain := Chain{StartHeight: uint32(n), Confirmations: confirmations}
	if err != nil || decodeHex(chain.StartHash[:], []byte(hash)) != nil || chain.StartHash == [32]byte{} {
		return Chain{}, fmt.Errorf("%.100q is not a block's height, a colon, and the 64 hex digits of its hash", start)
	}
	return chain, nil
}

func (c Chain) String() string {
	if c == (Chain{}) {
		return "the simulated one"
	}
	return fmt.Sprintf("Bitcoin, from block %d (%x), confirmed at depth %d", c.StartHeight, c.StartHash, c.Confirmations)
}

func (c Chain) append(dst []byte) []byte {
	dst = codec.AppendUvarint(codec.AppendBytes(dst, "bitcoin"), uint64(c.StartHeight))
	return codec.AppendUvarint(append(dst, c.StartHash[:]...), uint64(c.Confirmations))
}

func (c *Charter) checkChain() error {
	switch chain := c.Chain; {
	case !c.OnBitcoin():
	case c.Network == bitcoin.Mainnet:
		return badKey("bitcoin", "mainnet is refused: the plan can't yet keep to nodes' relay limits, or speed up a stuck payment")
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
	}
	return nil
}

type chainTable struct {
	StartHeight   uint32 `toml:"start_height" comment:"The first block that is scanned for payments to the group."`
	StartHash     hex32  `toml:"start_hash"`
	Confirmations uint32 `toml:"confirmations" comment:"A transaction is confirmed at this depth. A reorganisation that deep halts the signers."`
}

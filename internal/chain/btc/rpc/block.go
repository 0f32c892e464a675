package rpc

import (
	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// isWhole reports whether a block has the transactions and witnesses that its header commits to. A node checked that
// when the block came, and its disk may have changed since.
func isWhole(raw *wire.MsgBlock) bool {
	block := btcutil.NewBlock(raw)
	txs := block.Transactions()
	ids := make(map[chainhash.Hash]bool, len(txs)) // repeating the last ones leaves the merkle root as it is
	for _, tx := range txs {
		ids[*tx.Hash()] = true
	}
	return len(txs) > 0 && len(ids) == len(txs) &&
		blockchain.CalcMerkleRoot(txs, false) == raw.Header.MerkleRoot && blockchain.ValidateWitnessCommitment(block) == nil
}

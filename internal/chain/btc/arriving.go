package btc

import (
	"context"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/rpc"
)

// Arriving passes each the payments to watched addresses that the node has, and that were not confirmed at the call.
// It reads the whole mempool, so it is not for signers.
func (n *Node) Arriving(ctx context.Context, each func(to bitcoin.Place, amount bitcoin.Amount)) error {
	v, err := n.fresh(ctx, isLevel)
	if err != nil {
		return err
	}
	seen := map[bitcoin.TxID]bool{}
	return n.eachUnconfirmed(ctx, v.head.Height, func(txs []*wire.MsgTx) error {
		for _, tx := range txs {
			if tx == nil || seen[bitcoin.TxID(tx.TxHash())] {
				continue
			}
			seen[bitcoin.TxID(tx.TxHash())] = true
			for _, out := range tx.TxOut {
				if owner, watched, err := n.index.OwnerOf(out.PkScript); err != nil {
					return n.mend(v, err)
				} else if watched {
					each(bitcoin.Place{Treasury: owner.Treasury, Index: owner.Address}, bitcoin.Amount(out.Value))
				}
			}
		}
		return nil
	})
}

// eachUnconfirmed reads the mempool before the blocks above a height, so it misses no transaction that is mined meanwhile.
// One that has left the mempool is nil there.
func (n *Node) eachUnconfirmed(ctx context.Context, confirmed int64, each func([]*wire.MsgTx) error) error {
	ids, err := n.rpc.Mempool(ctx)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(ids, txsInCall) {
		txs, err := n.rpc.Transactions(ctx, some)
		if err == nil {
			err = each(txs)
		}
		if err != nil {
			return err
		}
	}
	at, err := n.rpc.Tip(ctx, rpc.Block{})
	for err == nil && at.Height > confirmed {
		var block *wire.MsgBlock
		if block, err = n.rpc.Block(ctx, at); err == nil {
			at, err = rpc.Block{Height: at.Height - 1, Hash: block.Header.PrevBlock}, each(block.Transactions)
		}
	}
	return err
}

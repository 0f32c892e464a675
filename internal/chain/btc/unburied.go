package btc

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
	"quorate/internal/chain/btc/rpc"
)

// unburied finds the group's spends that are in no entry yet: in the blocks above the index, and in the mempool (mempool.go).
type unburied struct {
	rpc   *rpc.Client
	index *index.Index
	keys  keyring
	open  int // the wallets below this one are closed

	blocks  map[chainhash.Hash]shallowBlock // from the index's head up to tip
	tip     rpc.Block
	mempool mempool

	arrivals arrivals

	candidates map[bitcoin.TxID]*candidate
	judgedAt   index.Head              // the head that their verdicts hold for
	fresh      []bitcoin.TxID          // the candidates that have come since, which may be others' parents
	held       map[bitcoin.TxID]*spend // the last result of pending; nil if that is out of date
	mined      []bitcoin.TxID          // those of held that are in blocks, sorted
	unmined    []*candidate            // the templates that are in no block, whether or not the node holds them
}

type shallowBlock struct {
	parent     chainhash.Hash
	candidates []bitcoin.TxID
	paying     []bitcoin.TxID // see [unburied.sight]
}

// candidate is a transaction with a wallet's key in a witness. Every spend of the group's coins is one. Anybody
// can make others, so only its outpoints decide.
type candidate struct {
	id       bitcoin.TxID
	tx       *wire.MsgTx
	template bool // by the signer's word
	judged   bool
	partial  bool   // some input was not found to be the group's
	spend    *spend // nil unless it spends the group's coins
	depth    int    // above that of each of its parents

	offers
}

// spend is one of the group's. It never changes.
type spend struct {
	tx *wire.MsgTx
	index.Spent
}

func newUnburied(node *rpc.Client, ix *index.Index, keys keyring) *unburied {
	u := &unburied{rpc: node, index: ix, keys: keys, candidates: map[bitcoin.TxID]*candidate{}}
	u.mempool.has = map[bitcoin.TxID]standing{}
	u.arrivals.txs, u.arrivals.unwatched = map[bitcoin.TxID]*arriving{}, map[bitcoin.TxID]bool{}
	u.load()
	return u
}

// note keeps a transaction if it is a candidate.
func (u *unburied) note(tx *wire.MsgTx) (id bitcoin.TxID, kept bool) {
	if !u.keys.inWitness(tx) {
		return id, false
	}
	if id = bitcoin.TxID(tx.TxHash()); u.candidates[id] == nil {
		u.candidates[id], u.fresh = &candidate{id: id, tx: tx, offers: offers{height: u.tip.Height}}, append(u.fresh, id)
	}
	u.held = nil
	return id, true
}

// accept takes transactions that the node has accepted, so that they show before the mempool is next listed.
func (u *unburied) accept(txs []*wire.MsgTx) (accepted []*candidate) {
	for _, tx := range txs {
		if id, kept := u.sight(tx); kept && u.mempool.has[id] == 0 {
			u.arrivals.txs[id].early = true
		}
		if id, kept := u.note(tx); kept {
			u.mempool.has[id], accepted = read, append(accepted, u.candidates[id])
		}
	}
	return accepted
}

// recognise marks candidates as the group's templates.
func (u *unburied) recognise(templates []bitcoin.TxID) {
	for _, id := range templates {
		if c := u.candidates[id]; c != nil && !c.template {
			c.template, u.held = true, nil
		}
	}
}

// readBlocks brings the blocks up to date.
func (u *unburied) readBlocks(ctx context.Context, tip rpc.Block) error {
	u.followWatch()
	if tip == u.tip && int64(len(u.blocks)) == tip.Height-u.index.Head().Height {
		return nil
	}
	head, at, blocks := u.index.Head(), tip, map[chainhash.Hash]shallowBlock{}
	for at.Height > head.Height {
		b, known := u.blocks[at.Hash]
		if !known {
			block, err := u.rpc.Block(ctx, at)
			if err != nil {
				return err
			}
			b.parent, b.paying = block.Header.PrevBlock, u.sightBlock(block)
			for _, tx := range block.Transactions {
				if id, kept := u.note(tx); kept {
					b.candidates = append(b.candidates, id)
				}
			}
		}
		blocks[at.Hash] = b
		at = rpc.Block{Height: at.Height - 1, Hash: b.parent}
	}
	if _, kept := blocks[u.tip.Hash]; !kept && u.tip.Height > head.Height {
		u.mempool.doubt() // what a reorganisation has put back there would pass for dropped
	}
	u.blocks, u.tip, u.held = blocks, tip, nil
	return nil
}

// pending returns the spends that the node holds.
func (u *unburied) pending() (held map[bitcoin.TxID]*spend, err error) {
	if head := u.index.Head(); head != u.judgedAt {
		u.judgedAt = head
		u.withdrawVerdicts()
	} else if len(u.fresh) > 0 {
		u.reopenDescendants()
	}
	if u.held == nil {
		u.held, err = u.sort()
	}
	return u.held, err
}

func (u *unburied) withdrawVerdicts() {
	for _, c := range u.candidates {
		c.judged = false
	}
	u.fresh, u.held = nil, nil
}

// reopenDescendants withdraws the verdicts that the fresh candidates can change. A stranger's candidates are always
// partial, and judging all of them again would cost seconds for each of the group's payments.
func (u *unburied) reopenDescendants() {
	children := map[bitcoin.TxID][]bitcoin.TxID{}
	for id, c := range u.candidates {
		if !c.judged || !c.partial {
			continue
		}
		for _, in := range c.tx.TxIn {
			if parent := index.OutpointOf(in).TxID; u.candidates[parent] != nil {
				children[parent] = append(children[parent], id)
			}
		}
	}
	for i := 0; i < len(u.fresh); i++ {
		for _, id := range children[u.fresh[i]] {
			if c := u.candidates[id]; c.judged {
				c.judged, u.fresh = false, append(u.fresh, id)
			}
		}
	}
	u.fresh, u.held = nil, nil
}

// sort returns the spends that the node holds. It forgets what is gone and was no spend.
func (u *unburied) sort() (map[bitcoin.TxID]*spend, error) {
	mined := map[bitcoin.TxID]bool{}
	for _, b := range u.blocks {
		for _, id := range b.candidates {
			mined[id] = true
		}
	}
	held := make(map[bitcoin.TxID]*spend, len(u.candidates))
	u.unmined = nil
	for id, c := range u.candidates {
		if err := u.judge(c); err != nil {
			return nil, err
		}
		switch present := mined[id] || u.mempool.has[id] != 0; {
		case c.spend != nil && present:
			held[id] = c.spend
		case c.spend == nil && !present:
			delete(u.candidates, id)
		}
		if c.spend != nil && c.template && !mined[id] {
			u.unmined = append(u.unmined, c)
		}
	}
	maps.DeleteFunc(mined, func(id bitcoin.TxID, _ bool) bool { return held[id] == nil })
	u.mined = slices.SortedFunc(maps.Keys(mined), func(a, b bitcoin.TxID) int { return bytes.Compare(a[:], b[:]) })
	return held, nil
}

// judge decides whether a candidate spends the group's unspent coins. One that is in an entry no longer does.
func (u *unburied) judge(c *candidate) error {
	if c.judged {
		return nil
	}
	var spent index.Spent
	c.partial = false
	spender := index.Spender{Tx: c.tx}
	for i, in := range c.tx.TxIn {
		at := index.OutpointOf(in)
		coin, ours, err := u.index.Coin(&spender, i)
		if parent := u.candidates[at.TxID]; parent != nil && !ours && err == nil {
			coin, ours, err = u.outputOf(parent, at.Index)
			c.depth = max(c.depth, parent.depth+1)
		}
		if err != nil {
			return err
		}
		if ours {
			spent.Add(coin)
		} else {
			c.partial = true
		}
	}
	c.judged, c.spend = true, nil
	if spent.Amount > 0 && !spent.Abandoned(u.open) {
		c.spend = &spend{c.tx, spent}
	}
	return nil
}

// outputOf returns an output of a candidate, if that is a spend and pays a watched address with it.
func (u *unburied) outputOf(c *candidate, output uint32) (coin index.Coin, ours bool, err error) {
	if err := u.judge(c); err != nil || c.spend == nil || int(output) >= len(c.tx.TxOut) {
		return coin, false, err
	}
	coin.Amount = bitcoin.Amount(c.tx.TxOut[output].Value)
	coin.Owner, ours, err = u.index.OwnerOf(c.tx.TxOut[output].PkScript)
	return coin, ours, err
}

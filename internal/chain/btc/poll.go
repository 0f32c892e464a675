package btc

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"sort"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
)

const (
	// pollEvery is the pause between polls that nobody has asked for, and the longest that one goes on scanning.
	pollEvery = 200 * time.Millisecond
	// feeTarget is the blocks within which the advised fee rate should confirm.
	feeTarget = 2
	// maxUnscanned is how far the index may trail the buried blocks, for the later ones to be searched for spends.
	maxUnscanned = 12
)

// errMoved means that the node's tip moved during a poll, which then counts for nothing.
var errMoved = errors.New("the node's chain changed while it was read")

// fork is the first height at which the node has another block than the index.
type fork struct {
	height       int64
	scanned, now chainhash.Hash
}

func (f *fork) Error() string {
	return fmt.Sprintf("the confirmed block at height %d was %s, and the node now has %s", f.height, f.scanned, f.now)
}

// poller is the state of the one goroutine that polls the node and changes the index.
type poller struct {
	*Node
	unburied *unburied
	resender errand[resent]
	compared comparison
	era      int
	tip      rpc.Block // the index is on its chain; zero until the node has been checked, and after any error
	adviser  adviser
	shown    bool // some poll has succeeded
}

func (p *poller) run() {
	for p.ctx.Err() == nil {
		w := p.takeWishes()
		v := &view{outdated: make(chan struct{}), reads: w.reads, era: w.era, order: w.order}
		more, err := p.poll(w, v)
		if err != nil {
			p.tip = rpc.Block{}
		}
		if _, forked := errors.AsType[*fork](err); forked && !p.cfg.Paced && !p.shown || errors.Is(err, index.ErrOutgrown) {
			_ = p.rebuild(v, err) // an earlier command or a narrower search left the index, and nothing rests on it
			continue
		}
		if !errors.Is(err, errMoved) {
			v.err, p.shown = p.mend(v, err), p.shown || err == nil
			p.publish(v)
		}
		if !more {
			p.rest()
		}
	}
	if u := p.unburied; u != nil {
		u.saveLast()
	}
}

func (p *poller) rest() {
	select {
	case <-p.wake:
	case <-p.ctx.Done():
	case <-time.After(pollEvery):
	}
}

// poll fills in a view, and reports whether there is more to do at once.
func (p *poller) poll(w wishes, v *view) (more bool, err error) {
	if err := p.prepare(w); err != nil {
		return false, err
	}
	v.head = p.index.Head()        // a fork is judged by it
	info, err := p.rpc.Info(p.ctx) // first, so that the tip has every block that this counts
	if err == nil {
		err = p.readTip(info)
	}
	if err != nil {
		return false, err
	}
	buried := p.tip.Height + 1 - int64(p.cfg.Charter.Chain.Confirmations)
	if more, err = p.advance(w.order, buried); err != nil {
		return false, err
	}
	if info.Syncing { // only now, since a node may prune blocks while it syncs
		return more, fmt.Errorf("%w: it is still syncing, has no peer, or has had no block for a day, and has reached height %d", ledger.ErrBehind, p.tip.Height)
	}
	if err := p.compared.run(p.index, w.order); err != nil {
		return false, err
	}
	if !more {
		if more, err = p.prepareWallet(w, v); err != nil {
			return false, err
		}
	}
	p.adviser.refresh(p.Node)
	v.head, v.tip, v.fees, v.dispute = p.index.Head(), p.tip.Height, p.adviser.fees, p.compared.dispute
	v.unscanned, v.scanned = buried-v.head.Height, true
	if err := cmp.Or(p.findSpends(v, w.streams > 0), p.adviser.unknown); err != nil {
		return false, err
	}
	v.level = info.Missing <= 0 && v.unscanned <= 0 && v.head.Watches(w.order) && v.accounted
	return more, nil
}

// findSpends adds to a view the spends that are in no entry.
func (p *poller) findSpends(v *view, followed bool) (err error) {
	u := p.unburied
	if v.searched() {
		if err := u.readBlocks(p.ctx, p.tip); err != nil {
			return err
		}
		if err := u.readMempool(p.Node); err != nil {
			return err
		}
		v.accounted = u.mempool.accounted()
	}
	if err := p.resend(followed); err != nil {
		return err
	}
	v.pending, err = u.pending()
	v.mined = u.mined
	if err == nil && v.searched() {
		v.preview, err = u.preview(v.pending)
	}
	return err
}

func (p *poller) prepare(w wishes) error {
	p.compared.add(w.applied)
	if p.index == nil {
		if err := p.openIndex(); err != nil {
			return fmt.Errorf("%w: %v", ledger.ErrUnfit, err)
		}
		p.unburied = newUnburied(p.rpc, p.index, keyring{p.cfg.Charter.Members[0].Wallet}.with(w.wallets()...))
	}
	p.unburied.rekey(p.unburied.keys.with(w.wallets()...))
	p.unburied.closeBelow(w.order.Open())
	p.unburied.recognise(w.templates)
	if p.unburied.accept(w.accepted); !p.cfg.Paced && w.reads > p.latest().reads {
		p.unburied.mempool.doubt() // a command asks seldom, and acts on the answer
	}
	if w.era > p.era {
		open := p.index.Reopen
		if w.afresh > p.era {
			open = p.index.Reset
		}
		if err := open(); err != nil {
			return fmt.Errorf("%w: %v", ledger.ErrUnfit, err)
		}
		p.era, p.tip = w.era, rpc.Block{}
	}
	return nil
}

// readTip reads the node's tip, and checks that the index is on its chain.
func (p *poller) readTip(info rpc.Info) error {
	tip, err := p.rpc.Tip(p.ctx, p.tip)
	if err != nil || tip == p.tip {
		return err
	}
	if p.tip == (rpc.Block{}) || tip.Height < p.tip.Height {
		p.unburied.mempool.doubt()
		if err := p.checkNode(p.ctx, info, tip, p.index.Head().Height+1); err != nil {
			return err
		}
	}
	if err := p.checkBranch(tip); err != nil {
		return err
	}
	p.tip = tip
	p.adviser.askAt = time.Time{}
	return nil
}

func (n *Node) start() int64 { return int64(n.cfg.Charter.Chain.StartHeight) }

func (n *Node) isStart(hash chainhash.Hash) bool {
	return hash.String() == hex.EncodeToString(n.cfg.Charter.Chain.StartHash[:])
}

// checkNode fails unless the node is on the charter's chain, and has the blocks from next on.
func (n *Node) checkNode(ctx context.Context, info rpc.Info, tip rpc.Block, next int64) error {
	c := n.cfg.Charter
	switch {
	case info.Network == bitcoin.Mainnet && c.Network == bitcoin.Mainnet && !n.cfg.Endpoint.Mainnet:
		return n.rpc.Unfit("is on mainnet, and Quorate was never tried with Bitcoin Core or on a public network; " +
			"to accept that risk, set mainnet_though_core_was_never_tried = true in [bitcoin]")
	case info.Network != c.Network:
		return n.rpc.Unfit("is on the network %q, and the charter is for %s", info.Network, c.Network)
	case info.Oldest > next:
		return n.rpc.Pruned(next)
	case tip.Height < n.start():
		return fmt.Errorf("%w: it is at height %d, and the charter starts at %d", ledger.ErrBehind, tip.Height, n.start())
	}
	hash, err := n.rpc.HashAt(ctx, n.start())
	if err == nil && !n.isStart(hash) {
		return n.rpc.Unfit("is on another chain: its block at height %d is %s, and the charter starts at %x", n.start(), hash, c.Chain.StartHash)
	}
	return err
}

// checkBranch fails with a *fork if the node has replaced a block that was scanned. A shorter chain only lags.
func (p *poller) checkBranch(tip rpc.Block) (err error) {
	var lowest *fork
	differs := func(height int64) bool {
		scanned, indexErr := p.index.BlockAt(height)
		now, nodeErr := p.rpc.HashAt(p.ctx, height)
		if err = cmp.Or(err, indexErr, nodeErr); scanned != now {
			lowest = &fork{height, scanned, now}
		}
		return scanned != now
	}
	scanned := p.index.Head().Height
	if last := min(scanned, tip.Height); last >= p.start() && differs(last) && err == nil {
		sort.Search(int(last-p.start()), func(i int) bool { return differs(p.start() + int64(i)) })
		return cmp.Or[error](err, lowest)
	}
	if err == nil && tip.Height < scanned {
		return fmt.Errorf("%w: it is at height %d, and block %d is confirmed", ledger.ErrBehind, tip.Height, scanned)
	}
	return err
}

// advance takes the index as far as it can go within a poll, and reports whether it could go further.
func (p *poller) advance(order index.Order, buried int64) (more bool, err error) {
	before, began := p.index.Head(), time.Now()
	for more = true; more && err == nil && time.Since(began) < pollEvery; {
		more, err = p.index.Step(order, buried, p.nextBlock)
	}
	if height := p.index.Head().Height; err == nil && height > before.Height && height >= buried {
		err = p.index.Sync()
	}
	return more, err
}

func (p *poller) nextBlock(height int64) (*wire.MsgBlock, error) {
	hash, err := p.rpc.HashAt(p.ctx, height)
	if err != nil {
		return nil, err
	}
	block, err := p.rpc.Block(p.ctx, rpc.Block{Height: height, Hash: hash})
	if err == nil && !p.isStart(hash) && block.Header.PrevBlock != p.index.Head().Block {
		return nil, errMoved
	}
	if err == nil {
		p.unburied.arrivals.bury(block)
	}
	return block, err
}

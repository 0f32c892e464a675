// Package btc is the ledger on a real Bitcoin node, for one group.
//
// One goroutine polls the node (poll.go). It gives the blocks at the charter's depth to package index, which derives
// the feed, and looks for the group's spends in the later blocks and the mempool (unburied.go, mempool.go). It publishes what it
// found as a [view], from which streams (follow.go) and other calls (calls.go) are answered.
// What the following of the chain doesn't need is done beside the polls (errand.go), such as sending templates again (resend.go).
// On the way it notes the deposits that are not deep enough yet (arrivals.go).
// A signer's index is held against what its group has applied (compare.go).
//
// Nothing above the charter's depth is stored, so a shallower reorganisation undoes nothing.
package btc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

// Config describes a [Node].
type Config struct {
	Charter *charter.Charter
	// Wallets are the group's after the charter's, as in [ledger.Range]. A paced node takes them from the plan instead.
	Wallets  []string
	Closures []charter.Closure // likewise
	Endpoint rpc.Endpoint
	Pool     *rpc.Pool // shares connections among a process's groups; may be nil
	// Dir is the index's own folder. Unless the node is paced, it makes do with a temporary one if this is empty or in use.
	Dir string
	FS  vfs.FS // the system's, if nil
	// Paced is for a signer, whose feed must be its group's: see [ledger.Paced]. Any other node waits for no order, so it
	// finds the same events, but numbers them in its own way. The two kinds must not share a folder.
	Paced bool
}

// Node is a [ledger.Node].
type Node struct {
	cfg       Config
	rpc       *rpc.Client
	sender    *sender
	index     *index.Index // from the first view that has got as far as the node
	temporary string       // its folder, if Close must remove that

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	begin   sync.Once
	polling sync.WaitGroup
	wake    chan struct{}

	mu     sync.Mutex
	view   *view
	wishes wishes
}

// wishes are what callers want of the next poll.
type wishes struct {
	order     index.Order
	expected  string           // see [Node.Expect]
	accepted  []*wire.MsgTx    // by the node, since the last poll
	templates []bitcoin.TxID   // likewise: see [Node.Recognise]
	applied   []ledger.Summary // likewise: see [Node.Compare]
	streams   int              // that are open
	reads     uint64           // counts the fresh reads that were asked for
	era       int              // if it is above the index's, that is to be opened again
	afresh    int              // likewise, to be thrown away
}

// view is the outcome of one poll. It never changes.
type view struct {
	outdated chan struct{} // closed once there is a later one

	reads   uint64 // the fresh reads that it answers
	era     int    // counts the times that the index was opened again
	err     error  // why the poll failed; the rest is then of no use, except as scanned says
	scanned bool   // the poll got as far as the spends in no entry, so the entries are of use

	order     index.Order
	head      index.Head
	tip       int64
	level     bool                    // the node has every block that it knows of, the index every buried one and every range, and all is accounted
	unscanned int64                   // buried blocks that the index lacks
	pending   map[bitcoin.TxID]*spend // the group's spends that the node holds, and that are in no entry
	accounted bool                    // pending has all of them that the mempool had when it was last listed
	mined     []bitcoin.TxID          // those of them that are in its blocks, sorted
	fees      rpc.Fees                // its floor is 0 until the node has been asked
	dispute   string
	preview   *ledger.Unburied // nil until it is complete
	prepared  string           // the expected wallet, if the index has all its addresses
}

// searched reports whether pending has all spends of the index's coins, up to the tip.
func (v *view) searched() bool { return v.unscanned <= maxUnscanned }

var errNotPolled = fmt.Errorf("%w: the node has not been asked yet", ledger.ErrNoAnswer)

// Open returns a node that opens its index, and begins to poll, at the first call.
func Open(cfg Config) (*Node, error) {
	client, err := cmp.Or(cfg.Pool, new(rpc.Pool)).Client(cfg.Endpoint)
	if err != nil {
		return nil, err
	}
	cfg.FS = cmp.Or(cfg.FS, vfs.Default)
	n := &Node{cfg: cfg, rpc: client, sender: &sender{rpc: client}, wake: make(chan struct{}, 1), view: &view{outdated: make(chan struct{}), err: errNotPolled}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.wishes.order.Unpaced = !cfg.Paced
	n.wishes.order.Add(ledger.Range{Addresses: cfg.Charter.Policy.Addresses})
	for _, wallet := range cfg.Wallets {
		n.wishes.order.Add(ledger.Range{Wallet: wallet})
	}
	for _, c := range cfg.Closures {
		n.wishes.order.Add(ledger.Range{Closes: c.Below, From: c.From})
	}
	return n, nil
}

// fitsIndex reports whether the index that an earlier command left knew the same wallets. If it lacked one, it has taken its
// spends for strangers'. If it lacked a closure, it has taken strangers' spends for the group's.
func (n *Node) fitsIndex() bool {
	open := 0
	for _, c := range n.cfg.Closures {
		open = c.Below
	}
	return slices.Equal(n.index.Wallets(), n.cfg.Wallets) && n.index.Head().Open == open
}

func (n *Node) openIndex() (err error) {
	if n.cfg.Dir != "" {
		n.index, err = index.Open(n.cfg.FS, n.cfg.Dir, n.cfg.Charter)
	}
	if !n.cfg.Paced && n.index != nil && !n.fitsIndex() && n.index.Reset() != nil {
		_ = n.index.Close()
		n.index = nil
	}
	switch {
	case n.cfg.Paced:
	case n.index != nil:
		n.index.ForgetOrder()
	default:
		if n.temporary, err = os.MkdirTemp("", "quorate-index-"); err == nil {
			n.index, err = index.Open(n.cfg.FS, n.temporary, n.cfg.Charter)
		}
	}
	return err
}

// Close stops polling, and closes the index. Every later call fails.
func (n *Node) Close() {
	n.cancel()
	n.begin.Do(func() {})
	n.polling.Wait()
	n.rpc.Close()
	if n.index != nil {
		_ = n.index.Close() // what it has not stored is derived again
	}
	_ = os.RemoveAll(n.temporary) // the system does, otherwise
}

// note changes the wishes, for whenever the next poll is.
func (n *Node) note(change func(*wishes)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(&n.wishes)
}

// wish changes the wishes, and has the node polled soon.
func (n *Node) wish(change func(*wishes)) {
	n.note(change)
	n.pollSoon()
}

func (n *Node) pollSoon() {
	select {
	case n.wake <- struct{}{}:
	default:
	}
}

func (n *Node) takeWishes() wishes {
	n.mu.Lock()
	defer n.mu.Unlock()
	w := n.wishes
	n.wishes.accepted, n.wishes.templates, n.wishes.applied = nil, nil, nil
	return w
}

func (n *Node) publish(v *view) {
	n.mu.Lock()
	defer n.mu.Unlock()
	close(n.view.outdated)
	n.view = v
}

func (n *Node) latest() *view {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.view
}

// fresh returns the view of a poll that began after the call: the first that fails, or that is enough.
func (n *Node) fresh(ctx context.Context, enough func(*view) bool) (*view, error) {
	var read uint64
	n.wish(func(w *wishes) { w.reads++; read = w.reads })
	n.begin.Do(func() { n.polling.Go((&poller{Node: n}).run) })
	for {
		v := n.latest()
		if v.reads >= read && (v.err != nil || enough(v)) {
			return v, v.err
		}
		if err := n.outlast(ctx, v); err != nil {
			return v, err
		}
	}
}

func anyView(*view) bool   { return true }
func isLevel(v *view) bool { return v.level }

// outlast waits for the view after v.
func (n *Node) outlast(ctx context.Context, v *view) error {
	select {
	case <-v.outdated:
		return nil
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	return fmt.Errorf("%w: %w", ledger.ErrNoAnswer, errors.Join(ctx.Err(), n.ctx.Err()))
}

// rebuild has the index that a view was made from thrown away, and returns an error that says why.
func (n *Node) rebuild(v *view, cause error) error {
	n.wish(func(w *wishes) { w.era, w.afresh = max(w.era, v.era+1), max(w.afresh, v.era+1) })
	return fmt.Errorf("%w: the chain is being scanned again, because %v", ledger.ErrBehind, cause)
}

// mend passes an error on. If the index is to blame, it is opened or derived again.
func (n *Node) mend(v *view, err error) error {
	switch {
	case errors.Is(err, index.ErrOtherOrder), errors.Is(err, index.ErrDamaged), errors.Is(err, errMisread):
		return n.rebuild(v, err)
	case errors.Is(err, index.ErrDisk):
		n.note(func(w *wishes) { w.era = max(w.era, v.era+1) }) // the next poll can wait: the disk may stay full
		return fmt.Errorf("%w: %v", ledger.ErrUnfit, err)
	}
	return err
}

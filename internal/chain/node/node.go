// Package node is the simulated ledger: one durable process that stands in for a chain.
//
// All state is divided by address, into accounts. A transaction enters an account's mempool in
// submit.go, is put in a block in block.go, made durable in writer.go, and confirmed in show.go.
// Followers get the news through feed.go, and a payment to another address leaves through
// outbox.go, for the node that routes.go names. server.go is the HTTP face of it all.
//
// A group's further addresses belong to the account of its charter's. Its signers have them watched in
// watch.go, addresses.go finds them, and collect.go fetches what was paid to them earlier or on other nodes.
// stranded.go has a start offer those coins again, and lists them for an audit.
//
// The unspent coins are in memory (coins.go), and a start reads them from disk (load.go). The
// history is only on disk (disk.go), where archive.go finds any txid in it.
//
// Invariants:
//   - Only the writer's goroutine makes blocks, with one write and one sync for all accounts.
//   - Nothing is shown as confirmed, or sent to another node, before that sync has returned and
//     its delay is over.
//   - Each confirmed P2WSH output is in an outbox or an account, and can be spent on one node only.
//   - An account's lock may be held while the node's is taken, never the other way round.
//   - A value in the history that is damaged in both copies (copies.go) fails only the calls that read it.
//     Any other disk error stops the node.
//   - A restart loses the mempool and nothing else.
package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/room"
	"quorate/internal/base/store"
	"quorate/internal/chain/verify"
)

// The defaults of [Config].
const (
	DefaultBlockInterval = 2 * time.Millisecond
	DefaultFeeRate       = 2
)

const (
	// MinFeeRate is the lowest fee that the node accepts, in satoshis for each vbyte.
	MinFeeRate = 1

	maxMempoolBytes = 512 << 20
	cacheBytes      = 32 << 20
)

// Config sets up a node. Only Dir is required.
type Config struct {
	Dir           string
	BlockInterval time.Duration  // the least time from one of an address's blocks to the next
	Delay         time.Duration  // how long a transaction or deposit waits before it can confirm
	FeeRate       bitcoin.Amount // what the feed advises
	KeepWitnesses bool           // store whole transactions, at about five times the size

	MinFree int64               // bytes; with less, the disk is full. 0 stands for the default.
	room    func() room.Reading // nil if there always is

	Key        ed25519.PrivateKey  // turns on TLS, which listening beyond loopback needs
	FaucetKeys []ed25519.PublicKey // who, besides ledger nodes, may mint beyond loopback
	Log        *slog.Logger
}

// Node is a running ledger. It makes blocks from [Open] until [Node.Close].
type Node struct {
	Config
	kv        store.KV
	closeDisk func() error
	tables    *verify.Tables
	archive   *archive
	outbox    *outbox
	cores     chan struct{} // holds a token for each call that is having its turn

	ctx     context.Context // ends when the node closes or fails, with that cause
	stop    context.CancelCauseFunc
	workers sync.WaitGroup

	routes       atomic.Pointer[routes]
	mempoolBytes atomic.Int64
	callers      budget
	holders      holders
	deliveries   deliveries
	runID        uint64
	addresses    addressBook
	watching     watching
	collector    *collector     // of its own unclaimed coins
	claims       sync.Map       // the group of each script that is being claimed
	unsettled    rate.Sometimes // logs it
	damaged      rate.Sometimes

	// placing is held to change where an address lives. It is read-held to admit spends, and by the
	// writer for each write. It is taken before any other lock.
	placing sync.RWMutex

	mu sync.RWMutex
	roster
	busy map[*account]bool // those that may have something to put in a block
	wake bell
}

var errClosed = errors.New("the node is shutting down")

// Open loads the ledger in c.Dir, or creates an empty one. It rebuilds damaged files, if that loses nothing.
func Open(c Config) (*Node, error) {
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	n, err := openFolder(c)
	if !errors.Is(err, store.ErrCorrupt) {
		return n, err
	}
	if err := copiesOf(c).repair(err); err != nil {
		return nil, err
	}
	return openFolder(c)
}

func openFolder(c Config) (*Node, error) {
	kv, closeBoth, err := copiesOf(c).open()
	if err != nil {
		return nil, err
	}
	n, err := start(c, kv)
	if err != nil {
		_ = closeBoth()
		return nil, fmt.Errorf("open %s: %w", c.Dir, err)
	}
	n.closeDisk = func() error {
		err := closeBoth()
		if cause := context.Cause(n.ctx); errors.Is(cause, store.ErrCorrupt) { // the next start might not read that part
			return errors.Join(err, copiesOf(c).repair(cause))
		}
		return err
	}
	return n, nil
}

func start(c Config, kv store.KV) (*Node, error) {
	c.BlockInterval = cmp.Or(c.BlockInterval, DefaultBlockInterval)
	c.FeeRate = cmp.Or(c.FeeRate, DefaultFeeRate)
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	n := &Node{Config: c, kv: kv, closeDisk: kv.Sync, tables: verify.NewTables(), busy: map[*account]bool{}, wake: newBell(), runID: rand.Uint64()}
	n.cores = make(chan struct{}, runtime.GOMAXPROCS(0))
	n.routes.Store(&routes{})
	n.callers.size, n.unsettled.Interval, n.damaged.Interval = maxCallerBytes, time.Minute, time.Minute
	err := upgrade(kv, c.Log)
	if err != nil {
		return nil, err
	}
	n.watching.votes, n.watching.taking, n.collector = map[string][]*vote{}, map[string]bool{}, n.newCollector("", ownKeeper{n})
	var loading errgroup.Group
	loading.Go(func() error { return n.addresses.load(kv) })
	if err := errors.Join(n.loadRoster(), n.deliveries.load(kv), loading.Wait()); err != nil {
		return nil, err
	}
	if n.archive, err = openArchive(kv); err != nil {
		return nil, err
	}
	// What a killed run wrote last may be readable and yet not durable.
	if err := kv.Sync(); err != nil {
		return nil, err
	}
	if err := awaitHorizon(kv); err != nil {
		return nil, err
	}
	if n.outbox, err = loadOutbox(n); err != nil {
		return nil, err
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	if err := n.logStrays(); err != nil {
		return nil, err
	}
	n.archive.keepFilters(c)
	n.workers.Go(n.writeBlocks)
	n.workers.Go(func() { n.collector.run(n.ctx) })
	return n, nil
}

// spawn starts a worker, unless the node is closing.
func (n *Node) spawn(work func()) {
	n.outbox.mu.Lock()
	defer n.outbox.mu.Unlock()
	if n.ctx.Err() == nil {
		n.workers.Go(work)
	}
}

// Close stops the node and releases its folder.
func (n *Node) Close() error {
	n.outbox.mu.Lock() // no worker starts from here on
	n.stop(errClosed)
	n.outbox.mu.Unlock()
	n.workers.Wait()
	n.routes.Load().close()
	return errors.Join(n.archive.closeFilters(), n.closeDisk())
}

// checkSpace fails while the disk is full. The node then mints and watches nothing new. It still takes
// transactions and transfers, so that what signers have acknowledged is paid with the space that is left.
func (n *Node) checkSpace() error {
	if r := n.space(); r.Level == room.Full {
		return errors.New("the ledger node has no room: " + r.Warning())
	}
	return nil
}

func (n *Node) space() (r room.Reading) {
	if n.room != nil {
		r = n.room()
	}
	return r
}

// fatal stops the node if err, which comes from the disk, is not nil. It returns err.
func (n *Node) fatal(err error) error {
	if err != nil {
		n.stop(fmt.Errorf("the ledger's disk failed: %w", err))
	}
	return err
}

// unreadable takes the error of a call's read, and returns it. A bad value fails only that call: its other
// copy is bad too, so a restart would mend nothing. Damaged tables stop the node, which then rebuilds them.
func (n *Node) unreadable(err error) error {
	if !store.IsBadValue(err) {
		return n.fatal(err)
	}
	n.damaged.Do(func() { n.Log.Error("the history is damaged, and calls that need that part fail", "error", err) })
	return fmt.Errorf("this part of the ledger's history is damaged: %w", err)
}

// commit makes a batch durable, files the txids of its entries, and sends off its transfers.
func (n *Node) commit(batch *store.Batch, f *filing) error {
	n.outbox.seal(batch)
	n.outbox.log(batch)
	if err := n.archive.write(batch, f); err != nil {
		return n.fatal(err)
	}
	if err := n.kv.Sync(); err != nil {
		return n.fatal(err)
	}
	n.outbox.release()
	return nil
}

// bell wakes one goroutine. Ringing it twice is the same as once.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (s bell) ring() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// beacon wakes all who wait for it.
type beacon struct {
	mu     sync.Mutex
	raised chan struct{}
}

// next returns a channel that the next raise closes.
func (s *beacon) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raised == nil {
		s.raised = make(chan struct{})
	}
	return s.raised
}

func (s *beacon) raise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raised != nil {
		close(s.raised)
		s.raised = nil
	}
}

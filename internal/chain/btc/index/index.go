package index

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

const cacheBytes, memtableBytes = 48 << 20, 8 << 20

var errClosed = errors.New("the index is closed")

// Index is one group's. One goroutine may change it, while any others read it.
type Index struct {
	dir string
	group

	mu   sync.RWMutex // held to read db, and exclusively to replace it
	db   *pebble.DB
	head Head
}

// group is what the index needs of a charter.
type group struct {
	deriver     *bitcoin.Deriver
	script      []byte // of the charter's address
	predecessor []byte // its script, if there is one
	start       int64
}

// Head is how far an index has got.
type Head struct {
	ledger.Point
	Height int64          // of the last block scanned; at first, of the one before the start
	Block  chainhash.Hash // zero until one is scanned
	// Guessed says that the group's keys have spent from an address that was not watched, which counted as treasury 0's.
	Guessed bool

	ticked bool  // the last entry is a tick, whose round is not complete
	basis  Basis // of the last round that has gone past its tick
	ranges int   // those whose addresses are all watched
}

// Open opens or makes a group's index in dir.
func Open(dir string, c *charter.Charter) (*Index, error) {
	before, _ := bitcoin.ParseAddress(c.Network, c.Predecessor.Address) // it fails only if there is none
	ix := &Index{dir: dir, group: group{c.Deriver(), c.Wallet().Script(), before, int64(c.Chain.StartHeight)}}
	err := ix.open()
	if IsDamage(err) {
		err = ix.Reset()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the index in %s: %w", dir, err), ix.Close())
	}
	return ix, nil
}

// IsDamage reports whether an error means that the files hold what the index never wrote.
func IsDamage(err error) bool { return pebble.IsCorruptionError(err) }

// quiet drops Pebble's routine messages.
type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func (ix *Index) open() (err error) {
	options := &pebble.Options{
		CacheSize: cacheBytes, MemTableSize: memtableBytes, MaxOpenFiles: 128, Logger: quiet{pebble.DefaultLogger},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		EventListener:      &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // the read fails, not the process
	}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // nearly every look-up is of a stranger's coin or script
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if ix.db, err = pebble.Open(ix.dir, options); err != nil {
		return err
	}
	ix.head = Head{Height: ix.start - 1}
	_, err = get(ix.db, headKey, ix.head.read)
	return err
}

// Reset throws all of the index away.
func (ix *Index) Reset() error {
	_ = ix.Close() // whatever it could not store is about to go
	ix.mu.Lock()
	defer ix.mu.Unlock()
	if err := os.RemoveAll(ix.dir); err != nil {
		return err
	}
	return ix.open()
}

// Close closes the files.
func (ix *Index) Close() (err error) {
	ix.mu.Lock()
	defer ix.mu.Unlock()
	if ix.db != nil {
		err, ix.db = ix.db.Close(), nil
	}
	return err
}

// Sync makes the steps so far durable. A crash may undo later ones, which only costs their time.
func (ix *Index) Sync() error { return ix.db.LogData(nil, pebble.Sync) }

// ForgetOrder prepares an index that was just opened for an unpaced order, which need not begin as the last one did.
func (ix *Index) ForgetOrder() { ix.head.basis, ix.head.ranges = Basis{}, 0 }

// Head is for the goroutine that changes the index.
func (ix *Index) Head() Head { return ix.head }

// Watches reports whether every range of an order has taken effect.
func (h Head) Watches(o Order) bool { return h.ranges >= len(o.ranges) }

// Step takes the feed one bounded and atomic step on, or reports false if it must wait for a block or for the order.
// Blocks up to the height buried may be scanned. fetch must return the one that follows [Head.Block].
func (ix *Index) Step(o Order, buried int64, fetch func(height int64) (*wire.MsgBlock, error)) (bool, error) {
	if ok, err := o.supports(ix.head.basis); !ok {
		return false, err
	}
	basis, decided := o.basisAt(ix.head.Position)
	hasBlock := ix.head.Height < buried
	switch head := ix.head; {
	case head.ranges < head.basis.Ranges:
		return true, ix.write(head.basis, func(s *step) { s.widen(o.ranges) })
	case !head.ticked && (hasBlock || !head.Watches(o)):
		return true, ix.write(head.basis, (*step).tick)
	case !head.ticked || !decided:
		return false, nil
	case basis.Ranges > head.ranges:
		return true, ix.write(basis, func(s *step) { s.widen(o.ranges) })
	case !hasBlock:
		return false, nil
	}
	block, err := fetch(ix.head.Height + 1)
	if err != nil {
		return false, err
	}
	return true, ix.write(basis, func(s *step) { s.scan(block) })
}

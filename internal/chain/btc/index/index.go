package index

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

const cacheBytes, memtableBytes = 48 << 20, 8 << 20

var (
	// ErrDamaged means that the files lack what the index wrote. It calls for [Index.Reset].
	ErrDamaged = errors.New("the index is damaged")
	// ErrDisk means that the system refused an operation, as on a full disk. It calls for [Index.Reopen].
	ErrDisk = errors.New("the index can't use its disk")
	// ErrOutgrown means that an unpaced order has added an address whose spends were booked to no treasury. It calls for [Index.Reset].
	ErrOutgrown = errors.New("the index was derived without an address that has been spent from")

	errClosed = errors.New("the index is closed")
)

// Index is one group's. One goroutine may change it, while any others read it.
type Index struct {
	fs  vfs.FS
	dir string
	// group is for the goroutine that changes the index. It grows from founded.
	group
	founded group

	mu      sync.RWMutex // held to read db, and exclusively to replace it
	db      *pebble.DB
	lock    io.Closer
	failure func() error // see [store.Shield]
	head    Head
	steps   uint64 // see stamps.go
}

// group is what the index needs of a charter, and the wallets that have come since.
type group struct {
	deriver   *bitcoin.Deriver
	scripts   [][]byte // of each wallet's keys with no marker; the first is the charter's address
	ancestors [][]byte // their scripts
	start     int64
	wallets   []wallet
	draft     draft
}

// Head is how far an index has got.
type Head struct {
	ledger.Point
	Height int64          // of the last block scanned; at first, of the one before the start
	Block  chainhash.Hash // zero until one is scanned
	Open   int            // the ranges that it has taken close the wallets below this one

	unwatched bool  // the group's keys have spent from an address that was not watched
	basis     Basis // of the last step
	ranges    int   // those whose addresses are all watched
	begun     int   // wallets, after the charter's
}

// Open opens or makes a group's index in dir.
func Open(fs vfs.FS, dir string, c *charter.Charter) (*Index, error) {
	ix := &Index{fs: fs, dir: dir, founded: group{
		deriver: c.Deriver(), scripts: [][]byte{c.Wallet().Script()}, ancestors: c.Ancestors(), start: int64(c.Chain.StartHeight),
	}}
	if err := ix.Reopen(); err != nil {
		return nil, errors.Join(fmt.Errorf("the index in %s: %w", dir, err), ix.Close())
	}
	return ix, nil
}

// Reopen goes on from what is on the disk, as after a crash. If that can't be read, it is thrown away.
func (ix *Index) Reopen() error {
	if err := ix.open(false); !errors.Is(err, ErrDamaged) {
		return err
	}
	return ix.Reset()
}

// Reset throws all of the index away.
func (ix *Index) Reset() error { return ix.open(true) }

func (ix *Index) open(afresh bool) (err error) {
	_ = ix.Close() // what it could not store is derived again
	ix.mu.Lock()
	defer ix.mu.Unlock()
	if err := ix.fs.MkdirAll(ix.dir, 0o700); err != nil {
		return err
	}
	if ix.lock, err = ix.fs.Lock(ix.fs.PathJoin(ix.dir, "LOCK")); err != nil {
		return err
	}
	// Without its manifest, Pebble would begin a new database, and replay the old one's last log into it.
	// That has the head, and none of the addresses. If Peek fails, so does Open.
	if found, err := pebble.Peek(ix.dir, ix.fs); afresh || err == nil && !found.Exists {
		if err := ix.empty(); err != nil {
			return err
		}
	}
	options := &pebble.Options{CacheSize: cacheBytes, MemTableSize: memtableBytes, MaxOpenFiles: 128, FormatMajorVersion: pebble.FormatTableFormatV6}
	options.L0StopWritesThreshold = 1000 // in effect never: see [Index.awaitCompactions]
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // nearly every look-up is of a stranger's coin or script
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	ix.group = ix.founded
	ix.failure, ix.head = store.Shield(options, ix.fs), Head{Height: ix.start - 1}
	if ix.db, err = pebble.Open(ix.dir, options); err != nil {
		return ix.blame(err)
	}
	hasHead, err := get(ix.db, headKey, ix.head.read)
	if err == nil {
		ix.steps, err = countSteps(ix.db, hasHead)
	}
	if err == nil {
		err = ix.loadWallets(ix.db, ix.head.begun)
	}
	return ix.blame(err)
}

// empty removes the manifest's marker first, so that what a kill leaves can't pass for a database.
func (ix *Index) empty() error {
	names, err := ix.fs.List(ix.dir)
	markers := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, "marker.manifest.") })
	for _, name := range append(markers, names...) {
		if name != "LOCK" && err == nil {
			err = ix.fs.RemoveAll(ix.fs.PathJoin(ix.dir, name))
		}
	}
	return err
}

// blame turns the outcome of an operation on the files into nil, [ErrDisk] or [ErrDamaged]. Pebble marks only some
// damage as such, so everything is damage that is not the system's own complaint.
func (ix *Index) blame(err error) error {
	if err = cmp.Or(ix.failure(), err); err == nil {
		return nil
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT && errno != syscall.EIO {
		return fmt.Errorf("%w: %v", ErrDisk, err)
	}
	return fmt.Errorf("%w: %v", ErrDamaged, err)
}

// Close closes the files.
func (ix *Index) Close() (err error) {
	ix.mu.Lock()
	defer ix.mu.Unlock()
	if ix.db != nil {
		err, ix.db = ix.db.Close(), nil
	}
	if ix.lock != nil {
		err, ix.lock = errors.Join(err, ix.lock.Close()), nil
	}
	return err
}

// Sync makes the steps so far durable. A crash may undo later ones, which only costs their time.
func (ix *Index) Sync() error { return ix.blame(ix.db.LogData(nil, pebble.Sync)) }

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
	head, next := ix.head, ix.head.Height+1
	if o.beginsBy(head.ranges, next) {
		r := o.ranges[head.ranges]
		return true, ix.write(o.basis(int64(r.From), head.ranges+1, true), func(s *step) {
			switch {
			case r.Wallet != "":
				s.begin(r.Wallet)
			case r.Closes > 0:
				s.ranges, s.Open = s.ranges+1, r.Closes
			default:
				s.widen(r, o.Unpaced)
			}
		})
	}
	if next > buried || !o.allows(next) {
		return false, nil
	}
	block, err := fetch(next)
	if err != nil {
		return false, err
	}
	return true, ix.write(o.basis(next+1, head.ranges, false), func(s *step) { s.scan(block, o.openAt(next)) })
}

package index

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
)

// step is one atomic change of the index. It reads its own writes, and keeps the first error until the end.
type step struct {
	Head
	group
	number   uint64 // of the steps before
	batch    *pebble.Batch
	err      error
	outgrown bool // see [ErrOutgrown]

	addresses *pebble.Iterator // their scripts, during a scan

	spends   []bitcoin.TxID // of the entry that is being filled
	deposits []Coin         // with the lookalikes
	unlisted int            // its abandoned spends
}

func (ix *Index) write(basis Basis, fill func(*step)) error {
	ix.awaitCompactions()
	s := &step{Head: ix.head, group: ix.group, number: ix.steps, batch: ix.db.NewIndexedBatch()}
	s.basis = basis
	if fill(s); s.outgrown {
		return errors.Join(ErrOutgrown, s.batch.Close())
	}
	s.set(stampKey(ix.steps), nil)
	if s.set(headKey, s.encode()); s.err == nil {
		s.err = s.batch.Commit(pebble.NoSync)
	}
	if s.err = ix.blame(s.err); s.err == nil {
		ix.head, ix.group, ix.steps = s.Head, s.group, ix.steps+1
	}
	return errors.Join(s.err, s.batch.Close())
}

// awaitCompactions keeps millions of new addresses from leaving a backlog that slows the next blocks.
// Pebble's own wait would never end once the disk has failed.
func (ix *Index) awaitCompactions() {
	const mostSublevels = 8
	for ix.failure() == nil && ix.db.Metrics().Levels[0].Sublevels > mostSublevels {
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *step) note(err error)        { s.err = cmp.Or(s.err, err) }
func (s *step) set(key, value []byte) { s.note(s.batch.Set(key, value, nil)) }
func (s *step) delete(key []byte)     { s.note(s.batch.Delete(key, nil)) }

func (s *step) get(key []byte, read func(*codec.Reader)) bool {
	found, err := get(s.batch, key, read)
	s.note(err)
	return found
}

// take is get, and deletes what it finds.
func (s *step) take(key []byte, read func(*codec.Reader)) bool {
	found := s.get(key, read)
	if found {
		s.delete(key)
	}
	return found
}

func (s *step) book(treasury uint32, change func(*account)) {
	var a account
	s.get(accountKey(treasury), a.read)
	change(&a)
	s.set(accountKey(treasury), a.encode())
}

func (s *step) events() int { return len(s.spends) + s.unlisted + len(s.deposits) }

// room returns the position of the entry that takes the next event.
func (s *step) room() uint64 {
	if s.events() == ledger.MaxEntryEvents {
		s.endEntry(s.nextHash())
	}
	return s.Position + 1
}

func (s *step) nextHash() [32]byte {
	return sha256.Sum256(append(appendEvents(nil, s.spends, s.deposits), s.Hash[:]...))
}

// endEvents ends an entry that belongs to no block, unless it is empty.
func (s *step) endEvents() {
	if s.events() > 0 {
		s.endEntry(s.nextHash())
	}
}

func (s *step) endEntry(hash [32]byte) {
	s.Point = ledger.Point{Position: s.Position + 1, Hash: hash}
	header := s.basis.append(append(numbers(uint64(max(s.Height, 0))), hash[:]...))
	var deposits, lookalikes []Coin
	for _, c := range s.deposits {
		if c.lookalike {
			lookalikes = append(lookalikes, c)
		} else {
			deposits = append(deposits, c)
		}
	}
	header = appendCoins(codec.AppendInt(header, len(lookalikes)), lookalikes)
	s.set(entryKey(s.Position), appendEvents(header, s.spends, deposits))
	s.spends, s.deposits, s.unlisted = nil, nil, 0
}

// deposit makes an output a treasury's coin, and tells the feed. A lookalike only takes its place there.
func (s *step) deposit(c Coin) {
	position := s.room()
	if s.deposits = append(s.deposits, c); c.lookalike {
		return
	}
	s.keep(c, position)
	s.book(c.Treasury, func(a *account) { a.Received += c.Amount })
}

func (s *step) keep(c Coin, position uint64) {
	s.set(coinKey(c.Outpoint), c.appendValue(numbers(position)))
	s.book(c.Treasury, func(a *account) { a.Unspent, a.Coins = a.Unspent+c.Amount, a.Coins+1 })
}

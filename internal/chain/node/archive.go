package node

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/core/treasury/paged"
)

// archive finds the entry of any txid in the node's history, on disk. It numbers the txids of all
// accounts as they are written: an index leads from a hash to a number, and a key to the entry.
//
// A transaction whose inputs are unspent has not confirmed, so the usual spend doesn't ask it.
type archive struct {
	kv           store.KV
	closeFilters func() error

	mu     sync.Mutex // held until what was added can be read
	pages  *paged.Store
	index  *ids.Index
	count  uint64
	failed error // a write that broke off has left the index ahead of the disk
}

// filing is the txids of entries that are about to be written.
type filing struct {
	hashes  []uint64
	entries []filed
}

type filed struct {
	account  uint32
	position uint64
	end      int // of its hashes
}

func (f *filing) add(account uint32, position uint64, spends []bitcoin.TxID, deposits []bitcoin.Coin) {
	for _, id := range spends {
		f.hashes = append(f.hashes, archiveHash(account, id))
	}
	for group := range byTxID(deposits) {
		f.hashes = append(f.hashes, archiveHash(account, group[0].TxID))
	}
	f.entries = append(f.entries, filed{account, position, len(f.hashes)})
}

// archiveHash spreads even txids that were made up for the faucet.
func archiveHash(account uint32, id bitcoin.TxID) uint64 {
	var room [len(id) + 4]byte
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(append(room[:0], id[:]...), account))
	return binary.BigEndian.Uint64(sum[:])
}

func openArchive(kv store.KV) (_ *archive, err error) {
	defer paged.Catch(&err)
	x := &archive{kv: kv, pages: paged.New(kv)}
	count, err := kv.Get([]byte{countSpace})
	if err != nil {
		return nil, err
	}
	x.count, _ = binary.Uvarint(count)
	x.index = ids.Open(x.pages, indexSpace, x.count)
	return x, nil
}

// keepFilters lets the index keep its older filters in a file, if the node has a folder.
func (x *archive) keepFilters(c Config) {
	if x.closeFilters = func() error { return nil }; c.Dir != "" {
		filters := ids.NewBudget(ids.DefaultBudget).NewCache(store.DiskDir(c.Dir), nil, x.kv, c.Log)
		x.index.Use(filters)
		x.closeFilters = filters.Close
	}
}

// expect starts the reads that finding some lots will need, so that they overlap.
func (x *archive) expect(account uint32, lots []lot) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.index.OnDisk() {
		var hashes []uint64
		for _, l := range lots {
			hashes = append(hashes, archiveHash(account, l.key))
		}
		x.index.Expect(hashes...)
	}
}

// write writes a batch that has f's entries, together with their txids.
func (x *archive) write(batch *store.Batch, f *filing) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.failed == nil {
		x.failed = x.file(batch, f)
	}
	return x.failed
}

func (x *archive) file(batch *store.Batch, f *filing) (err error) {
	defer paged.Catch(&err)
	for _, hash := range f.hashes {
		x.index.Add(hash)
	}
	x.index.Save()
	for _, e := range f.entries {
		batch.Set(numberKey(x.count+uint64(e.end)-1), binary.AppendUvarint(codec.AppendInt(nil, int(e.account)), e.position))
	}
	x.count += uint64(len(f.hashes))
	batch.Set([]byte{countSpace}, binary.AppendUvarint(nil, x.count))
	return x.pages.Flush(batch)
}

// find returns the position of an entry up to head that has the txid, or 0. If it can't read the entry
// that the index names, it returns that position with the error.
func (x *archive) find(account uint32, head uint64, id bitcoin.TxID) (position uint64, spend bool, err error) {
	numbers, err := x.candidates(archiveHash(account, id))
	if err != nil {
		return 0, false, err
	}
	for _, number := range numbers {
		e, err := x.entryOf(number)
		if err != nil {
			return 0, false, err
		}
		if e.account != account || e.position > head {
			continue
		}
		entry, err := loadEntry(x.kv, account, e.position)
		if err != nil {
			return e.position, false, err
		}
		spend := slices.Contains(entry.Spends, id)
		if spend || slices.ContainsFunc(entry.Deposits, func(c bitcoin.Coin) bool { return c.TxID == id || entry.Labels != nil && singleKey(c.Outpoint) == id }) {
			return e.position, spend, nil
		}
		if _, abandoned, err := findSpend(x.kv, account, e.position, id); abandoned || err != nil {
			return e.position, abandoned, err
		}
	}
	return 0, false, nil
}

// knows reports whether an entry up to head has the txid. For a damaged entry it takes the index's word,
// which is 64 bits of a hash.
func (x *archive) knows(account uint32, head uint64, id bitcoin.TxID) (bool, error) {
	position, _, err := x.find(account, head, id)
	if _, damaged := errors.AsType[*store.BadValue](err); damaged && position > 0 {
		return true, nil
	}
	return position > 0, err
}

func (x *archive) candidates(hash uint64) (numbers []uint64, err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.failed != nil {
		return nil, x.failed
	}
	defer paged.Catch(&err)
	x.index.Find(hash, func(number uint64) bool {
		numbers = append(numbers, number)
		return false
	})
	return numbers, nil
}

// entryOf returns the entry that has the txid of this number.
func (x *archive) entryOf(number uint64) (e filed, err error) {
	var found []byte
	err = x.kv.Scan(numberKey(number), numberKey(math.MaxUint64), func(_, value []byte) bool {
		found = slices.Clone(value)
		return false
	})
	r := codec.NewReader(found)
	e.account, e.position = uint32(r.Int(math.MaxUint32)), r.Uvarint()
	if err == nil && r.Close() != nil {
		err = fmt.Errorf("%w: txid %d has no entry", store.ErrCorrupt, number)
	}
	return e, err
}

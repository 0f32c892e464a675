package node

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/bitcoin"
	"quorate/internal/ledger"
	"quorate/internal/ledger/verify"
	"quorate/internal/store"
)

// account is all that the node holds for one address.
type account struct {
	number uint32 // stands for the script in keys; 0 if the address is not registered, and so is empty
	script []byte
	wallet atomic.Pointer[verify.Wallet] // known from the first witness

	mu        sync.Mutex
	totals    ledger.Totals // as of the last durable block
	hash      [32]byte      // of the entry at totals.Head
	records   map[bitcoin.TxID]*record
	judging   map[bitcoin.TxID]chan struct{} // see judgeInTurn
	mempool   []*spend                       // in order of arrival, until their block is durable
	announced int                            // how many of those the followers have heard of
	deposits  []*deposit
	followers map[*follower]bool
}

func newAccount(number uint32, script []byte) *account {
	return &account{
		number:    number,
		script:    slices.Clone(script),
		records:   map[bitcoin.TxID]*record{},
		judging:   map[bitcoin.TxID]chan struct{}{},
		followers: map[*follower]bool{},
	}
}

// record is the outputs of one transaction that pay the account and are not spent for good. On
// disk it outlives them, as the proof that the transaction is confirmed.
//
// It is in account.records exactly while it is pinned, and then that copy is the true one. So
// memory follows the mempool, and not the size of the pool.
type record struct {
	id       bitcoin.TxID
	position uint64 // 0 until it is in a block
	coins    []coin // by rising index
	accepted bool   // false while the transaction's signatures are being checked
	changed  bool   // the block being made will store it
	pins     int
}

type coin struct {
	index  uint32
	state  coinState
	amount bitcoin.Amount
}

type coinState uint8

const (
	unspent coinState = iota
	claimed           // by a transaction in the mempool
	spent
)

// coin returns the output with this index, or nil.
func (r *record) coin(index uint32) *coin {
	i, ok := slices.BinarySearchFunc(r.coins, index, func(c coin, index uint32) int { return cmp.Compare(c.index, index) })
	if !ok {
		return nil
	}
	return &r.coins[i]
}

// record returns the record of id from memory or disk, or nil. The caller holds a.mu.
func (a *account) record(kv store.Reader, id bitcoin.TxID) (*record, error) {
	if r := a.records[id]; r != nil {
		return r, nil
	}
	return loadRecord(kv, a.number, id)
}

func (a *account) pin(r *record) {
	if r.pins++; r.pins == 1 {
		a.records[r.id] = r
	}
}

func (a *account) unpin(r *record) {
	if r.pins--; r.pins == 0 {
		delete(a.records, r.id)
	}
}

// state returns the account's totals.
func (a *account) state() ledger.Totals {
	a.mu.Lock()
	defer a.mu.Unlock()
	totals := a.totals
	totals.Mempool = len(a.mempool)
	return totals
}

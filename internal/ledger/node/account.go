package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/ledger"
	"quorate/internal/ledger/verify"
)

// account is all that the node holds for one address.
type account struct {
	number uint32 // stands for the script in keys; 0 if the address is not registered, and so is empty
	script []byte
	wallet atomic.Pointer[verify.Wallet] // known from the first witness

	mu       sync.Mutex
	totals   ledger.Totals // as of the last block shown
	coins    coinSet
	judging  map[bitcoin.TxID]chan struct{} // see judgeInTurn
	mempool  []*spend                       // in order of arrival, until their block is shown
	deposits []*deposit                     // until they are in a block
	tip      tip
	audience
}

func newAccount(number uint32, script []byte) *account {
	return &account{
		number:   number,
		script:   slices.Clone(script),
		coins:    coinSet{records: map[bitcoin.TxID]record{}},
		judging:  map[bitcoin.TxID]chan struct{}{},
		audience: audience{followers: map[*follower]bool{}},
	}
}

// tip is where an account's last block ends, whether or not that is shown yet.
type tip struct {
	at     time.Time // when it is shown
	totals ledger.Totals
	hash   [32]byte // of the entry at totals.Head
	spends int      // how many of the mempool's are in blocks
}

// confirmed reports whether r's entry has been shown. The caller holds a.mu.
func (a *account) confirmed(r record) bool {
	return r.position > 0 && uint64(r.position) <= a.totals.Head
}

// spendable returns the number of a coin that exists and that nothing spends. The caller holds a.mu.
func (a *account) spendable(o bitcoin.Outpoint) (number uint32, confirmed, found bool) {
	r := a.coins.records[o.TxID]
	number, found = a.coins.find(r, o.Index)
	confirmed = a.confirmed(r)
	return number, confirmed, found && (confirmed || !r.deposit) && !a.coins.taken.Test(uint(number))
}

// state returns the account's totals.
func (a *account) state() ledger.Totals {
	a.mu.Lock()
	defer a.mu.Unlock()
	totals := a.totals
	totals.Mempool = len(a.mempool)
	return totals
}

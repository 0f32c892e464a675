package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/fading"
	"quorate/internal/chain/verify"
	"quorate/internal/core/ledger"

	"golang.org/x/time/rate"
)

// account is all that the node holds for one address, and for those that its group watches.
type account struct {
	number  uint32 // stands for the script in keys
	script  []byte
	name    string                                            // the same
	wallets [bitcoin.MaxWallets]atomic.Pointer[verify.Wallet] // each is known from its first witness

	holders    int // the node's lock guards it
	loading    sync.Once
	unreadable error
	claimed    atomic.Bool // what the outbox had for it when it came into memory has arrived

	admitting  *rate.Limiter // deposited coins
	depositing sync.Mutex    // held from asking whether a deposit is new until it is queued

	mu        sync.Mutex
	totals    ledger.Totals // as of the last block shown
	books     map[uint32]*book
	coins     coinSet
	pending   map[bitcoin.TxID]*spend        // the mempool, and nil for the key of each deposit that is not shown yet
	judging   map[bitcoin.TxID]chan struct{} // see judgeInTurn
	mempool   []*spend                       // in order of arrival, until their block is shown
	abandoned int                            // how many of those no follower hears of
	deposits  []*deposit                     // until they are in a block
	queued    bitcoin.Amount                 // in those
	tip       tip
	audience
}

func newAccount(number uint32, script []byte) *account {
	return &account{
		number:    number,
		name:      string(script),
		script:    slices.Clone(script),
		admitting: rate.NewLimiter(sharedDepositRate, depositPart),
		books:     map[uint32]*book{},
		pending:   map[bitcoin.TxID]*spend{},
		judging:   map[bitcoin.TxID]chan struct{}{},
		audience:  audience{followers: map[*follower]bool{}},
	}
}

// tip is where an account's last block ends, whether or not that is shown yet.
type tip struct {
	at     time.Time // when it is shown
	totals ledger.Totals
	hash   [32]byte     // of the entry at totals.Head
	spends int          // how many of the mempool's are in blocks
	recent fading.Count // spends
}

// holds reports whether a txid is known without asking the archive. One leaves memory only after
// its entry is shown. The caller holds a.mu.
func (a *account) holds(id bitcoin.TxID) bool {
	_, pending := a.pending[id]
	return pending || a.coins.has(id)
}

// state returns the account's totals.
func (a *account) state() ledger.Totals {
	a.mu.Lock()
	defer a.mu.Unlock()
	totals := a.totals
	totals.Mempool = len(a.mempool) - a.abandoned
	return totals
}

package node

// Any P2WSH address can be asked about, so memory holds only some accounts: those in use, the large
// ones, and a bounded number of others. The rest are read when a call wants them. An account is on
// disk from its first entry on, so asking about an empty one leaves nothing behind.

import (
	"cmp"
	"encoding/binary"
	"runtime"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/store"
)

const (
	// maxIdleAccounts is about how many small accounts stay in memory while nothing uses them.
	maxIdleAccounts = 4096
	// smallAccount is the most coins of an account that is quick to read again.
	smallAccount = pageSlots
)

// roster is the accounts that are in memory. The node's lock guards it.
type roster struct {
	accounts map[string]*account // by script
	trimAt   int                 // how many there may be before the idle ones go
	last     uint32              // the highest number that an account has had
	spare    []uint32            // numbers under which nothing was stored
}

// loadRoster checks every stored account, and keeps those that belong in memory.
func (n *Node) loadRoster() error {
	n.accounts, n.trimAt = map[string]*account{}, 2*maxIdleAccounts
	retired, err := n.kv.Get([]byte{retiredSpace})
	if err != nil {
		return err
	}
	last, _ := binary.Uvarint(retired)
	var opening errgroup.Group
	opening.SetLimit(runtime.GOMAXPROCS(0))
	err = eachAccount(n.kv, func(a *account) error {
		if last = max(last, uint64(a.number)); a.totals.Coins > smallAccount || len(n.accounts) < maxIdleAccounts {
			a.loading.Do(func() {})
			n.accounts[string(a.script)] = a
		}
		opening.Go(func() error { return openAccount(n.kv, a) })
		return nil
	})
	if n.last = uint32(last); err != nil {
		_ = opening.Wait()
		return err
	}
	return opening.Wait()
}

// openAccount reads the rest of an account whose totals are loaded.
func openAccount(kv store.Reader, a *account) (err error) {
	a.tip.totals = a.totals
	if a.tip.hash, err = loadHash(kv, a.number, a.totals.Head); err != nil {
		return err
	}
	return cmp.Or(loadBooks(kv, a), loadCoins(kv, a))
}

// find returns the account of script if it is in memory, or nil.
func (n *Node) find(script []byte) *account {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.accounts[string(script)]
}

// hold returns the account of script, which stays in memory until it is let go.
func (n *Node) hold(script []byte) (*account, error) {
	n.mu.Lock()
	a := n.accounts[string(script)]
	if a == nil {
		a = newAccount(0, script)
		n.accounts[string(script)] = a
	}
	a.holders++
	idle := n.surplus()
	n.mu.Unlock()
	for _, other := range idle {
		n.drop(other, func() bool { return other.totals.Coins <= smallAccount })
	}
	a.loading.Do(func() { a.unreadable = n.fatal(n.read(a)) })
	return a, a.unreadable
}

// letGo undoes one hold.
func (n *Node) letGo(a *account) {
	n.mu.Lock()
	a.holders--
	last := a.holders == 0
	n.mu.Unlock()
	if last {
		n.drop(a, func() bool { return a.totals.Head == 0 })
	}
}

// read fills in an account from the disk, or numbers a new one.
func (n *Node) read(a *account) error {
	value, err := n.kv.Get(accountKey(a.script))
	if err != nil {
		return err
	}
	if value != nil {
		if err := a.decode(value); err != nil {
			return err
		}
		return openAccount(n.kv, a)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if spare := len(n.spare) - 1; spare >= 0 {
		a.number, n.spare = n.spare[spare], n.spare[:spare]
	} else {
		n.last++
		a.number = n.last
	}
	return nil
}

// surplus returns the accounts that nobody holds, if there are too many in memory.
func (r *roster) surplus() (idle []*account) {
	if len(r.accounts) < r.trimAt {
		return nil
	}
	for _, a := range r.accounts {
		if a.holders == 0 {
			idle = append(idle, a)
		}
	}
	r.trimAt = len(r.accounts) + maxIdleAccounts
	return idle
}

// drop takes an account out of memory if nobody holds it, nothing of it waits for a block, and
// wanted agrees. It calls wanted under both locks, and reports whether the account is out.
func (n *Node) drop(a *account, wanted func() bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.accounts[string(a.script)] != a {
		return true
	}
	if a.holders > 0 || len(a.pending)+len(a.deposits) > 0 || !wanted() {
		return false
	}
	delete(n.accounts, string(a.script))
	n.trimAt = min(n.trimAt, len(n.accounts)+2*maxIdleAccounts)
	if a.totals.Head == 0 {
		n.spare = append(n.spare, a.number)
	}
	return true
}

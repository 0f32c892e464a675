package treasury

import (
	"cmp"
	"maps"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
)

// So many accounts stay in memory, besides those that are unsaved, and so many addresses in their policies' different
// lists. Each of those takes about 200 bytes.
const cachedAccounts, cachedAddresses = 1 << 14, 1 << 19

// accounts is the cache of the treasuries' heads. What it holds changes nothing that an epoch derives.
type accounts struct {
	cached  map[uint32]*cachedAccount
	limit   int
	scratch []byte
	trimAt  int              // a trim costs a pass over the cache and the flights, so it waits for this size
	unsaved []*cachedAccount // those that differ from their stored heads, and so must stay
	roused  [quietEpochs]int // by epoch, wrapping around: how many it woke that no other of these counts
	woken   []Line           // see [Treasury.WokenLines]

	lists       *rules.Lists
	trimListsAt int // like trimAt

	// The templates in flight of the accounts that are not cached. An account counts those when it is loaded, so it
	// must be loaded before any of their marks change.
	parked map[uint32][]uint64
}

type cachedAccount struct {
	*paged.Box[account]
	number  uint32
	used    uint64 // the last epoch that woke it, or after which it was read
	counted uint64 // the last epoch that counted it in roused
	unsaved bool
}

func newAccounts() accounts {
	return accounts{
		cached: map[uint32]*cachedAccount{}, limit: cachedAccounts, parked: map[uint32][]uint64{},
		lists: new(rules.Lists),
	}
}

func accountKey(n uint32) paged.Key { return paged.Key{Space: spaceAccounts, Page: uint64(n)} }

// first returns the charter's own treasury, for reading. It is always in memory.
func (t *Treasury) first() *account { return t.accounts.cached[0].Peek() }

// peek returns an account for a read between epochs. An epoch must use [Treasury.wake]: its changes are marked
// unsaved only at its end, so a trim before that would drop them.
func (t *Treasury) peek(n uint32) *account {
	invariant.Assert(!t.applying, "no epoch or trial trims the cache of accounts")
	t.trimAccounts()
	box := t.boxOf(n)
	box.used = t.group().epoch
	return box.Peek()
}

// ownerOf is [Treasury.peek] for a requester's treasury.
func (t *Treasury) ownerOf(requester int) *account { return t.peek(rules.TreasuryOf(requester)) }

func (t *Treasury) boxOf(n uint32) *cachedAccount {
	c := &t.accounts
	found := c.cached[n]
	if found == nil {
		found = &cachedAccount{Box: t.loadAccount(n), number: n}
		c.cached[n] = found
	}
	return found
}

func (t *Treasury) loadAccount(n uint32) *paged.Box[account] {
	invariant.Assert(n < t.Treasuries(), "only a treasury that exists is loaded")
	box := paged.NewBox[account](t.store)
	t.store.Aside(func() {
		a := box.Get()
		t.store.Read(accountKey(n), func(page *codec.Reader) { a.load(t.store, t.group(), n, page, t.accounts.lists) })
		a.rules.CountPauses(&a.roster.pauses, t.pausesBefore(n))
		for _, template := range t.accounts.parked[n] {
			a.resume(template, a.flights.get(template))
		}
		delete(t.accounts.parked, n)
	})
	return box
}

// quietEpochs is after how many an account is saved. A request wakes its account three times, fewer epochs apart.
const quietEpochs = 8

// saveQuiet follows an epoch. It saves the accounts that have gone quiet, so that a flush, which holds up every
// treasury, finds few. A busy account is left to the flush.
func (t *Treasury) saveQuiet() {
	c, epoch := &t.accounts, t.group().epoch
	c.roused[epoch%quietEpochs] = 0
	c.woken = make([]Line, 0, len(t.awake))
	for _, a := range t.awake {
		box := c.cached[a.number]
		if box.counted == 0 || box.counted+quietEpochs <= epoch {
			c.roused[epoch%quietEpochs]++
			box.counted = epoch
		}
		box.used = epoch
		c.woken = append(c.woken, Account{a, t.group()}.Line())
		c.markUnsaved(box)
	}
	clear(t.awake)
	if epoch > quietEpochs && t.saveUsedBy(epoch-quietEpochs) {
		t.store.Spill()
	}
}

// WokenLines returns those of the treasuries that the last epoch woke. No other treasury has changed.
func (t *Treasury) WokenLines() []Line { return t.accounts.woken }

// markUnsaved passes over the first account, which every flush saves.
func (c *accounts) markUnsaved(box *cachedAccount) {
	if !box.unsaved && box.number > 0 {
		box.unsaved, c.unsaved = true, append(c.unsaved, box)
	}
}

// saveAccounts writes all heads that may have changed. Founding changes the first without an epoch.
func (t *Treasury) saveAccounts() {
	t.saveAccount(t.first())
	t.saveUsedBy(t.group().epoch)
	t.accounts.trimAt = 0
}

// saveUsedBy saves the accounts that were last used by an epoch or before, and reports whether there were any.
func (t *Treasury) saveUsedBy(epoch uint64) bool {
	c := &t.accounts
	before := len(c.unsaved)
	c.unsaved = slices.DeleteFunc(c.unsaved, func(box *cachedAccount) bool {
		if box.unsaved = box.used > epoch; !box.unsaved {
			box.warm()
			t.saveAccount(box.Peek())
		}
		return !box.unsaved
	})
	return len(c.unsaved) < before
}

func (t *Treasury) saveAccount(a *account) {
	c := &t.accounts
	c.scratch = a.save(c.scratch[:0])
	t.store.Set(accountKey(a.number), slices.Clone(c.scratch))
}

// trimAccounts drops the unchanged accounts that were used longest ago, if there are too many.
func (t *Treasury) trimAccounts() {
	c := &t.accounts
	if len(c.cached) <= max(c.limit, c.trimAt) && c.lists.Size() <= max(cachedAddresses, c.trimListsAt) {
		return
	}
	t.store.Spoil() // redoing the last trial could change an account that is gone
	unchanged := slices.DeleteFunc(slices.Collect(maps.Values(c.cached)), func(a *cachedAccount) bool {
		return a.number == 0 || a.unsaved
	})
	slices.SortFunc(unchanged, func(a, b *cachedAccount) int { return cmp.Compare(b.used, a.used) })
	*c.lists = rules.Lists{}
	for i, a := range unchanged {
		if i < c.limit-c.limit/4 && c.lists.Size() < cachedAddresses-cachedAddresses/4 {
			c.lists.Add(&a.Peek().rules)
		} else {
			delete(c.cached, a.number)
		}
	}
	for _, a := range c.unsaved {
		c.lists.Add(&a.Peek().rules)
	}
	c.trimAt, c.trimListsAt = len(c.cached)+c.limit/4, c.lists.Size()+cachedAddresses/4
	t.parkFlights()
}

func (t *Treasury) parkFlights() {
	c := &t.accounts
	clear(c.parked)
	for n := range t.InFlight() {
		if owner := t.group().flights.get(n).Treasury; c.cached[owner] == nil {
			c.parked[owner] = append(c.parked[owner], n)
		}
	}
}

// InMemory reports whether [Treasury.Account] would read nothing from the disk.
func (t *Treasury) InMemory(n uint32) bool { return t.accounts.cached[n] != nil }

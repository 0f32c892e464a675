package treasury

import (
	"cmp"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
)

// So many accounts stay in memory, besides those that are unsaved. Their rules may take so many bytes, unless
// [Treasury.CacheRules] allows more: policies, lists of addresses, volume windows and votes.
const cachedAccounts, cachedRuleBytes = 1 << 14, 128 << 20

// accounts is the cache of the treasuries' heads. What it holds changes nothing that an epoch derives.
type accounts struct {
	slots    []slot // by number, up to the highest that was ever loaded
	cached   int    // how many have a box
	limit    int
	trimAt   int               // a trim costs a pass over the cache and the flights, so it waits for this size
	roused   [activeEpochs]int // by epoch, wrapping around: how many it woke that no other of these counts
	warmings uint64            // see [Treasury.warm]
	woken    []Line            // see [Treasury.WokenLines]
	unsaved

	lists       *rules.Lists // what their rules share
	bytes       int          // what they don't: the sum of the slots'
	byteLimit   int          // of both
	trimBytesAt int          // like trimAt

	// The templates in flight of the accounts that are not cached. An account counts those when it is loaded, so it
	// must be loaded before any of their marks change.
	parked map[uint32][]uint64
}

// A slot is what the cache knows of an account without touching it, since that is seldom in the processor's cache.
type slot struct {
	box     *paged.Box[account] // or nil
	used    uint64              // the last epoch that woke it, or after which it was read
	warmed  uint64              // [accounts.warmings] when it was last fetched whole
	counted uint64              // the last epoch that counted it in roused
	change  uint64              // the number of its last entry in [unsaved.changes], or 0 if it is saved
	bytes   int                 // its [rules.Book.Size], when it was last loaded or saved
}

func newAccounts() accounts {
	return accounts{limit: cachedAccounts, byteLimit: cachedRuleBytes, parked: map[uint32][]uint64{}, lists: new(rules.Lists)}
}

// CacheRules lets the rules of the treasuries in memory take so many bytes, if that is more than they may by default.
func (t *Treasury) CacheRules(bytes int) { t.accounts.byteLimit = max(bytes, cachedRuleBytes) }

// weigh brings a cached account's bytes up to date.
func (c *accounts) weigh(n uint32) {
	s := &c.slots[n]
	c.bytes -= s.bytes
	s.bytes = s.box.Peek().rules.Size()
	c.bytes += s.bytes
}

func (c *accounts) size() int { return c.bytes + c.lists.Size() }

// find returns an account for reading, or nil if it is not cached.
func (c *accounts) find(n uint32) *account {
	if int(n) >= len(c.slots) || c.slots[n].box == nil {
		return nil
	}
	return c.slots[n].box.Peek()
}

func (c *accounts) add(n uint32, box *paged.Box[account]) {
	c.slots = append(c.slots, make([]slot, max(int(n)+1-len(c.slots), 0))...)
	c.slots[n] = slot{box: box}
	c.cached++
}

func accountKey(n uint32) paged.Key { return paged.Key{Space: spaceAccounts, Page: uint64(n)} }

// first returns the charter's own treasury, for reading. It is always in memory.
func (t *Treasury) first() *account { return t.accounts.slots[0].box.Peek() }

// peek returns an account for a read between epochs. An epoch must use [Treasury.wake] or [Treasury.tell]: its changes
// are marked unsaved only at its end, so a trim before that would drop them.
func (t *Treasury) peek(n uint32) *account {
	invariant.Assert(!t.applying, "no epoch or trial trims the cache of accounts")
	t.trimAccounts()
	box := t.boxOf(n)
	t.accounts.slots[n].used = t.group().epoch
	return box.Peek()
}

// ownerOf is [Treasury.peek] for a requester's treasury.
func (t *Treasury) ownerOf(requester int) *account { return t.peek(rules.TreasuryOf(requester)) }

func (t *Treasury) boxOf(n uint32) *paged.Box[account] {
	c := &t.accounts
	if c.find(n) == nil {
		c.add(n, t.loadAccount(n))
		c.weigh(n)
	}
	return c.slots[n].box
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

// activeEpochs is for how many an account counts as active. A request changes its account three times, fewer epochs apart.
const activeEpochs = 8

// noteWoken follows an epoch.
func (t *Treasury) noteWoken() {
	c, epoch := &t.accounts, t.group().epoch
	c.roused[epoch%activeEpochs] = 0
	c.woken, t.rested = t.rested, nil
	for _, line := range c.woken {
		if s := &c.slots[line.Treasury]; s.counted == 0 || s.counted+activeEpochs <= epoch {
			c.roused[epoch%activeEpochs]++
			s.counted = epoch
		}
	}
	c.markUnsaved(epoch, c.woken)
	clear(t.awake)
}

// WokenLines returns those of the treasuries that the last epoch woke or told news. No other treasury has changed. Of one
// treasury's lines, the last counts.
func (t *Treasury) WokenLines() []Line { return t.accounts.woken }

// trimAccounts drops the unchanged accounts that were used longest ago, if there are too many or they are too large.
func (t *Treasury) trimAccounts() {
	c := &t.accounts
	if c.cached <= max(c.limit, c.trimAt) && c.size() <= max(c.byteLimit, c.trimBytesAt) {
		return
	}
	t.store.Spoil() // redoing the last trial could change an account that is gone
	var unchanged, changed []*slot
	for n := 1; n < len(c.slots); n++ {
		if s := &c.slots[n]; s.change != 0 {
			changed = append(changed, s)
		} else if s.box != nil {
			unchanged = append(unchanged, s)
		}
	}
	slices.SortFunc(unchanged, func(a, b *slot) int { return cmp.Compare(b.used, a.used) })
	*c.lists, c.bytes = rules.Lists{}, c.slots[0].bytes
	keep := func(s *slot) {
		c.lists.Add(&s.box.Peek().rules)
		c.bytes += s.bytes
	}
	for i, s := range unchanged {
		if i < c.limit-c.limit/4 && c.size() < c.byteLimit-c.byteLimit/4 {
			keep(s)
		} else {
			*s = slot{}
			c.cached--
		}
	}
	for _, s := range changed {
		keep(s)
	}
	c.trimAt, c.trimBytesAt = c.cached+c.limit/4, c.size()+c.byteLimit/4
	t.parkFlights()
}

func (t *Treasury) parkFlights() {
	c := &t.accounts
	clear(c.parked)
	for n := range t.InFlight() {
		if owner := t.group().flights.get(n).Treasury; c.find(owner) == nil {
			c.parked[owner] = append(c.parked[owner], n)
		}
	}
}

// InMemory reports whether [Treasury.Account] would read nothing from the disk.
func (t *Treasury) InMemory(n uint32) bool { return t.accounts.find(n) != nil }

package treasury

import "slices"

// An account's head is stored once for each checkpoint, however often it was saved before. So a save that is followed by
// another change is wasted, while one that is left to the flush holds up every treasury. An account is saved once it has been
// quiet for a number of epochs. That leaves the flush about as much work as a few epochs have, at any load.

const quietEpochs = 64

// saveEvery is after how many epochs the quiet accounts are saved. That hashes all pages that have changed, and those of
// a busy treasury change in every epoch.
const saveEvery = 16

// unsaved has the accounts that differ from their stored heads, and so must stay in memory.
type unsaved struct {
	changes []change // oldest first; only the last that names an account counts for it
	noted   uint64   // how many there have ever been
	count   int      // of the accounts
	savedAt uint64   // the epoch of the last look for quiet ones
	scratch []byte
}

// A change is an epoch, and the accounts that it woke.
type change struct {
	epoch uint64
	woken []Line
}

// markUnsaved passes over the first account, which every flush saves.
func (c *accounts) markUnsaved(epoch uint64, woken []Line) {
	if len(woken) == 0 || len(woken) == 1 && woken[0].Treasury == 0 {
		return
	}
	c.changes = append(c.changes, change{epoch, woken})
	c.noted++
	for _, line := range woken {
		if line.Treasury == 0 {
			continue
		}
		s := &c.slots[line.Treasury]
		if s.change == 0 {
			c.count++
		}
		s.change = c.noted
	}
}

// takeUnsaved returns the accounts of the oldest changes, for as long as those are due. The caller must save them.
func (c *accounts) takeUnsaved(due func(epoch uint64) bool) (numbers []uint32) {
	for len(c.changes) > 0 && due(c.changes[0].epoch) {
		oldest := &c.changes[0]
		if n := oldest.woken[0].Treasury; c.slots[n].change == c.noted-uint64(len(c.changes))+1 {
			c.slots[n].change = 0
			c.count--
			numbers = append(numbers, n)
		}
		oldest.woken = oldest.woken[1:]
		if len(oldest.woken) == 0 {
			*oldest, c.changes = change{}, c.changes[1:]
		}
	}
	return numbers
}

// crowded reports whether over half of the accounts that the cache may have are unsaved, or whether it is past its bytes.
func (c *accounts) crowded() bool { return c.count > c.limit/2 || c.size() > c.byteLimit }

// saveQuiet follows an epoch. If the cache is crowded, it saves the accounts that are no longer active too. That bounds the memory
// and the flush.
func (t *Treasury) saveQuiet() {
	c, now := &t.accounts, t.group().epoch
	if now < c.savedAt+saveEvery && !c.crowded() {
		return
	}
	c.savedAt = now
	quiet := c.takeUnsaved(func(epoch uint64) bool {
		return epoch+quietEpochs <= now || epoch+activeEpochs <= now && c.crowded()
	})
	if len(quiet) > 0 {
		t.saveEach(quiet)
		t.store.Spill()
	}
}

// saveAccounts writes all heads that may have changed. Founding changes the first without an epoch.
func (t *Treasury) saveAccounts() {
	c := &t.accounts
	t.saveAccount(t.first())
	t.saveEach(c.takeUnsaved(func(uint64) bool { return true }))
	c.changes, c.trimAt, c.trimBytesAt = nil, 0, 0
}

func (t *Treasury) saveEach(numbers []uint32) {
	slices.Sort(numbers)
	for some := range slices.Chunk(numbers, warmGroup) {
		t.accounts.warmForSaving(some)
		for _, n := range some {
			t.saveAccount(t.accounts.find(n))
		}
	}
}

func (t *Treasury) saveAccount(a *account) {
	c := &t.accounts
	c.scratch = a.save(c.scratch[:0])
	t.store.Set(accountKey(a.number), slices.Clone(c.scratch))
	c.weigh(a.number)
}

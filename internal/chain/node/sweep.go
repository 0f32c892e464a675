package node

// A coin set is on disk as its pages and a log of spends, both written with the blocks that change
// them. Spends pay for a sweep, which goes round the pages and rewrites them without their spent
// coins. When it has been round, the log from before it set out is needless. So memory, the log
// and a start are in proportion to the unspent coins, and no write has much more to do than another.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"quorate/internal/base/store"
)

// The sweep's work is counted in the coins that it keeps.
const (
	spendCredit = 2  // so a round takes half as many spends as there are coins
	writeCredit = 16 // bounds the log's keys when blocks are small
	pageCost    = 64
	roundCost   = pageSlots // so that a small account doesn't go round at each write

	// maxParts is how many keys a page can have on disk before it is written whole.
	maxParts = 32
)

// sweep is a round that is under way, or none if next is end.
type sweep struct {
	next, end uint32 // the numbers of the pages that are left
	head      uint64 // what was shown when it set out
	credit    int    // not stored
}

// saver adds the changes of one account's coins to a batch.
type saver struct {
	*coinSet
	account uint32
	batch   *store.Batch
	scratch []byte
}

// saveCoins goes with the blocks up to the tip. It lets go of the account after each page of the sweep.
func (a *account) saveCoins(batch *store.Batch) {
	s := saver{coinSet: &a.coins, account: a.number, batch: batch}
	a.mu.Lock()
	s.saveChanges(a.tip.totals.Head)
	a.mu.Unlock()
	for s.sweep.credit > 0 { // only the writer uses s.sweep
		a.mu.Lock()
		s.advance(a.totals.Head)
		a.mu.Unlock()
	}
}

func (s *saver) saveChanges(tip uint64) {
	for _, p := range s.pages[len(s.pages)-s.unsaved:] {
		s.savePage(p)
	}
	s.unsaved = 0
	if len(s.spends) == 0 {
		return
	}
	log := make([]byte, 0, 5*len(s.spends))
	for _, at := range s.spends {
		log = binary.AppendUvarint(log, uint64(at.page)<<16|uint64(at.slot))
	}
	s.batch.Set(positionKey(spendSpace, s.account, tip), log)
	s.sweep.credit += writeCredit + spendCredit*len(s.spends)
	s.spends = s.spends[:0]
}

func (s *saver) savePage(p *page) {
	if p.parts == maxParts {
		p.saved = 0
	}
	if p.saved == 0 {
		s.dropParts(p, 1)
		p.parts = 0
	}
	s.scratch = p.appendPart(slices.Grow(s.scratch[:0], 48*(len(p.records)-p.saved)))
	s.batch.Set(partKey(s.account, p.number, p.parts), s.scratch)
	p.saved, p.parts = len(p.records), p.parts+1
}

func (s *saver) dropParts(p *page, from int) {
	for part := from; part < p.parts; part++ {
		s.batch.Delete(partKey(s.account, p.number, part))
	}
}

// advance sweeps one page. All spends up to head are marked.
func (s *saver) advance(head uint64) {
	w := &s.sweep
	if w.next == w.end {
		w.next, w.end, w.head = 0, s.pages[len(s.pages)-1].number+1, head
	}
	// There is such a page: the one before w.end goes only when the sweep has passed it.
	i, _ := slices.BinarySearchFunc(s.pages, w.next, func(p *page, number uint32) int { return cmp.Compare(p.number, number) })
	w.next = s.pages[i].number + 1
	w.credit -= pageCost + s.clean(i)
	if w.next == w.end {
		s.batch.DeleteRange(positionKey(spendSpace, s.account, 0), positionKey(spendSpace, s.account, w.head+1))
		w.credit = min(w.credit, 0) - roundCost
	}
	state := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(w.next)), uint64(w.end))
	s.batch.Set(positionKey(sweepSpace, s.account, 0), binary.AppendUvarint(state, w.head))
}

// clean rids page i of its spent coins, and returns how many coins are left.
func (s *saver) clean(i int) int {
	old := s.pages[i]
	if old.spent.None() && len(old.coins) > 0 {
		return len(old.coins)
	}
	p, kept := old.compacted(), 0
	for j := range old.records {
		id := &old.records[j].id
		switch {
		case !old.leads(j):
		case kept == len(p.records) || p.records[kept].id != *id:
			s.finder.remove(id)
		default:
			s.finder.move(id, location{p.number, uint32(kept)})
			for kept < len(p.records) && p.records[kept].id == *id {
				kept++
			}
		}
	}
	if len(p.coins) == 0 && i < len(s.pages)-1 {
		s.dropParts(p, 0)
		s.pages = slices.Delete(s.pages, i, i+1)
		delete(s.numbered, p.number)
		return 0
	}
	s.pages[i], s.numbered[p.number] = p, p
	s.savePage(p)
	return len(p.coins)
}

package cosign

import (
	"quorate/internal/base/invariant"
)

const entriesInPage = 32

// entries holds the unsettled templates by number. Numbers come in runs, so pages make a search far
// cheaper than a map of single ones. The zero value is empty.
type entries struct {
	pages map[uint64]*entryPage

	found    *entryPage // by the last search, unless it has left pages since
	foundKey uint64
}

type entryPage struct {
	entries [entriesInPage]entry
	held    uint32 // a set
}

// page returns that of a template, or nil.
func (es *entries) page(number uint64) *entryPage {
	if key := number / entriesInPage; es.found == nil || es.foundKey != key {
		es.found, es.foundKey = es.pages[key], key
	}
	return es.found
}

// get returns nil if the template is not held.
func (es *entries) get(number uint64) *entry {
	p := es.page(number)
	if p == nil || p.held>>(number%entriesInPage)&1 == 0 {
		return nil
	}
	return &p.entries[number%entriesInPage]
}

// add takes a number that was never held before.
func (es *entries) add(e entry) *entry {
	if es.pages == nil {
		es.pages = map[uint64]*entryPage{}
	}
	p := es.page(e.number)
	if p == nil {
		p = new(entryPage)
		es.pages[e.number/entriesInPage] = p
	}
	i := e.number % entriesInPage
	p.entries[i], p.held = e, p.held|1<<i
	return &p.entries[i]
}

// remove marks an entry as done. It stays readable for the batches and queues that point to it.
func (es *entries) remove(e *entry) {
	invariant.Assert(es.get(e.number) == e, "only an entry that is held is removed")
	p := es.page(e.number)
	e.done, p.held = true, p.held&^(1<<(e.number%entriesInPage))
	if p.held == 0 {
		delete(es.pages, e.number/entriesInPage)
		es.found = nil
	}
}

func (es *entries) empty() bool { return len(es.pages) == 0 }

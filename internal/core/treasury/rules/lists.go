package rules

import (
	"hash/maphash"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// Lists lets books share their policies' lists of addresses, and their [terms]. Thousands of treasuries may deny the same thousands.
// It is only a cache, and its zero value is empty.
type Lists struct {
	byHash map[uint64]*list
	terms  map[[32]byte]*terms
	size   int
}

// A list is never changed.
type list struct {
	hash      uint64
	addresses []string
	scripts   map[string]bool
}

var listSeed = maphash.MakeSeed()

// Size returns about how many bytes of memory it holds.
func (ls *Lists) Size() int { return ls.size }

// Add enters those of a book's lists that it lacks.
func (ls *Lists) Add(b *Book) {
	for _, l := range b.listed {
		ls.add(l)
	}
	if b.terms != nil {
		ls.addTerms(b.terms)
	}
}

func (ls *Lists) addTerms(t *terms) {
	if ls.terms == nil {
		ls.terms = map[[32]byte]*terms{}
	}
	if ls.terms[t.digest] != t {
		ls.terms[t.digest], ls.size = t, ls.size+t.book.termsSize()
	}
}

func (ls *Lists) add(l *list) {
	if ls.byHash == nil {
		ls.byHash = map[uint64]*list{}
	}
	if ls.byHash[l.hash] != l {
		ls.byHash[l.hash], ls.size = l, ls.size+addressBytes*len(l.addresses)
	}
}

func (ls *Lists) get(network bitcoin.Network, addresses []string) *list {
	var hash uint64
	for _, address := range addresses {
		hash = 31*hash + maphash.String(listSeed, address)
	}
	if l := ls.byHash[hash]; l != nil && slices.Equal(l.addresses, addresses) {
		return l
	}
	l := &list{hash, addresses, make(map[string]bool, len(addresses))}
	for _, address := range addresses {
		script, err := bitcoin.ParseAddress(network, address)
		if err != nil {
			paged.Corrupt("the policy was checked, yet lists %q: %v", address, err)
		}
		l.scripts[string(script)] = true
	}
	ls.add(l)
	return l
}

// copyOf returns an equal policy, whose lists [Book.scripts] may replace.
func copyOf(p *charter.Policy) *charter.Policy {
	own := *p
	own.Requesters = slices.Clone(p.Requesters)
	return &own
}

// scripts returns those of a list in the book's new policy, and replaces the list with its shared equal.
func (b *Book) scripts(addresses *[]string) map[string]bool {
	if len(*addresses) == 0 {
		return nil
	}
	shared := b.lists
	if shared == nil {
		shared = new(Lists)
	}
	l := shared.get(b.charter.Network, *addresses)
	*addresses, b.listed = l.addresses, append(b.listed, l)
	return l.scripts
}

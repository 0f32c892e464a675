package treasury

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/paged"
)

// A wallet's addresses are listed in a hash table that gains one page at a time (linear hashing). So a look-up reads one small
// page, however many addresses the group has, and no step rewrites more than two.

const (
	listEntry = 12 // bytes from the start of a script's hash
	listFill  = 64 // entries in a page, on average
	hashStart = 2  // in a P2WSH script
)

// addressLists has the number of entries in each wallet's list. No entry is ever removed.
type addressLists [bitcoin.MaxWallets]uint32

func entryOf(script []byte) []byte { return script[hashStart:][:listEntry] }

func listKey(wallet int, page uint32) paged.Key {
	return paged.Key{Space: spaceRoster, Part: partBarred, Page: uint64(wallet)<<32 | uint64(page)}
}

func (l *addressLists) pages(wallet int) uint32 { return 1 + l[wallet]/listFill }

// parentOf returns the page that has a page's entries until that exists.
func parentOf(page uint32) uint32 { return page &^ (1 << (bits.Len32(page) - 1)) }

func (l *addressLists) keyOf(wallet int, entry []byte) paged.Key {
	pages := l.pages(wallet)
	page := binary.BigEndian.Uint32(entry) % (1 << bits.Len32(pages))
	if page >= pages {
		page = parentOf(page)
	}
	return listKey(wallet, page)
}

func hasEntry(page, entry []byte) bool {
	for other := range slices.Chunk(page, listEntry) {
		if bytes.Equal(other, entry) {
			return true
		}
	}
	return false
}

// has takes a P2WSH script.
func (l *addressLists) has(s *paged.Store, wallet int, script []byte) bool {
	entry := entryOf(script)
	return hasEntry(s.Find(l.keyOf(wallet, entry)), entry)
}

// add does nothing if the script is listed already, as after a vote that was repealed.
func (l *addressLists) add(s *paged.Store, wallet int, script []byte) {
	entry := entryOf(script)
	key := l.keyOf(wallet, entry)
	page := s.Find(key)
	if hasEntry(page, entry) {
		return
	}
	s.Set(key, slices.Concat(page, entry))
	l[wallet]++
	if l[wallet]%listFill == 0 {
		l.split(s, wallet)
	}
}

// split fills a list's new last page.
func (l *addressLists) split(s *paged.Store, wallet int) {
	last := l.pages(wallet) - 1
	from, to := listKey(wallet, parentOf(last)), listKey(wallet, last)
	var stay, move []byte
	for entry := range slices.Chunk(s.Find(from), listEntry) {
		if l.keyOf(wallet, entry) == to {
			move = append(move, entry...)
		} else {
			stay = append(stay, entry...)
		}
	}
	s.Set(from, stay)
	s.Set(to, move)
}

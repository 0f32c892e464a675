// Package access says which key may act in which treasury of a group, without a visit to the signer's loop.
//
// [Keys] mirrors the policies that the plan has in force. A [Scope] is what one reader may see, and a [Share] is
// whose room a call takes. Nothing that signers must agree on rests on this package: the plan checks every key again.
package access

import (
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/base/invariant"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// Key is a requester's Ed25519 public key.
type Key = [32]byte

// Keys indexes the treasuries' policies by key. The zero value has no treasuries. It is safe for concurrent use,
// and a nil Keys reads as an empty one.
type Keys struct {
	mu         sync.RWMutex
	listings   index // of requesters
	readers    index
	dropped    index // the treasuries that have listed a key as either, and no longer do
	ownOnly    index // those that list it as a requester, and not as a reader
	nameless   index // those that list it as a reader, and never have as a requester
	former     index // the names of keys that have left the requesters; some may have returned
	treasuries []entry
	approving  map[Key]int // in how many treasuries; none has 0
	coverage   map[Key]request.Coverage
	digests    map[Key]uint64

	plan         atomic.Int64
	groupVersion atomic.Uint64
	groupPauses  atomic.Uint64 // each raises every treasury's version
}

// Listing is a key's place in one treasury's policy.
type Listing struct {
	Treasury  uint32
	Requester string // qualified
}

type entry struct {
	version                  uint64 // less groupPauses, wrapping around
	keys, approvers, readers keyList
}

// Set takes the rules that a treasury has now. A new treasury must have the next number.
func (k *Keys) Set(treasury uint32, version uint64, policy *charter.Policy) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.listings == nil {
		k.listings, k.readers, k.dropped, k.ownOnly, k.nameless, k.former = index{}, index{}, index{}, index{}, index{}, index{}
		k.approving, k.coverage, k.digests = map[Key]int{}, map[Key]request.Coverage{}, map[Key]uint64{}
	}
	invariant.Assert(int(treasury) <= len(k.treasuries), "treasuries are numbered without gaps")
	if int(treasury) == len(k.treasuries) {
		k.treasuries = append(k.treasuries, entry{})
	}
	old, now := k.treasuries[treasury], entryOf(version-k.groupPauses.Load(), policy)
	k.treasuries[treasury] = now
	k.countApprovers(now.approvers, +1)
	k.countApprovers(old.approvers, -1)
	oldKeys, oldReaders, keys, readers := old.keys.keys(), old.readers.keys(), now.keys.keys(), now.readers.keys()
	k.toggleCoverage(treasury, oldKeys, oldReaders)
	k.toggleCoverage(treasury, keys, readers)
	concerned := slices.Concat(oldKeys, oldReaders, keys, readers)
	k.restate(treasury, concerned, func() {
		for _, r := range policy.Requesters {
			k.listings.list(Key(r.Key), treasury, r.Name)
		}
		for _, key := range oldKeys {
			if !slices.Contains(keys, key) {
				k.former.list(key, treasury, k.named(key, treasury))
				k.listings.unlist(key, treasury)
			}
		}
		for _, key := range oldReaders {
			k.readers.unlist(key, treasury)
		}
		for _, key := range readers {
			k.readers.list(key, treasury, "")
		}
		for _, key := range concerned {
			k.noteListed(key, treasury)
		}
	})
}

func entryOf(version uint64, policy *charter.Policy) entry {
	var keys, approvers, readers []Key
	for _, r := range policy.Requesters {
		keys = append(keys, Key(r.Key))
	}
	for _, a := range policy.Approvers {
		approvers = append(approvers, Key(a.Key))
	}
	for _, r := range policy.AllReaders() {
		if key := Key(r.Key); !slices.Contains(readers, key) {
			readers = append(readers, key)
		}
	}
	return entry{version, listOf(keys), listOf(approvers), listOf(readers)}
}

func (k *Keys) countApprovers(approvers keyList, sign int) {
	for _, key := range approvers.keys() {
		if k.approving[key] += sign; k.approving[key] == 0 {
			delete(k.approving, key)
		}
	}
}

// read calls use under the lock, unless k is nil.
func (k *Keys) read(use func()) {
	if k != nil {
		k.mu.RLock()
		defer k.mu.RUnlock()
		use()
	}
}

// Treasuries returns how many the group has.
func (k *Keys) Treasuries() (n uint32) {
	k.read(func() { n = uint32(len(k.treasuries)) })
	return n
}

// Has reports whether a number is a treasury's, or [request.All]. Every group has treasury 0.
func (k *Keys) Has(treasury uint32) bool {
	return treasury == 0 || treasury == request.All || treasury < k.Treasuries()
}

// Plan returns the version of the plan that ran the last epoch.
func (k *Keys) Plan() int { return int(k.plan.Load()) }

// RulesVersion returns the version of the rules of a treasury or of [charter.Group], or 0 if there is no such treasury.
func (k *Keys) RulesVersion(treasury uint32) (version uint64) {
	k.read(func() {
		if treasury == charter.Group {
			version = k.groupVersion.Load()
		} else if int(treasury) < len(k.treasuries) {
			version = k.treasuries[treasury].version + k.groupPauses.Load()
		}
	})
	return version
}

// Requester returns the qualified name that a treasury's policy gives a key, or "".
func (k *Keys) Requester(key Key, treasury uint32) string {
	return qualify(treasury, k.name(key, treasury))
}

// name is [Keys.Requester] without the qualifying, which takes memory.
func (k *Keys) name(key Key, treasury uint32) (name string) {
	k.read(func() { name = k.listings[key].name(treasury) })
	return name
}

// Listed reports whether any treasury lists the key.
func (k *Keys) Listed(key Key) (listed bool) {
	k.read(func() { listed = k.listings[key] != nil })
	return listed
}

// Approves reports whether any treasury has the key among its approvers.
func (k *Keys) Approves(key Key) (approves bool) {
	k.read(func() { approves = k.approving[key] > 0 })
	return approves
}

// Listings returns up to limit of a key's listings, from a treasury on.
func (k *Keys) Listings(key Key, from uint32, limit int) (page []Listing) {
	k.read(func() {
		for _, n := range treasuriesAmong(from, limit, k.listings[key]) {
			page = append(page, Listing{n, qualify(n, k.listings[key].name(n))})
		}
	})
	return page
}

// Reads reports whether a key may read every request of a treasury, or for [request.All] of any.
func (k *Keys) Reads(key Key, treasury uint32) (reads bool) {
	k.read(func() { reads = k.readers[key].has(treasury) || treasury == request.All && k.readers[key] != nil })
	return reads
}

// Readable returns up to limit of the treasuries, from one on, that list a key as a requester or a reader.
func (k *Keys) Readable(key Key, from uint32, limit int) (numbers []uint32) {
	k.read(func() { numbers = treasuriesAmong(from, limit, k.listings[key], k.readers[key]) })
	return numbers
}

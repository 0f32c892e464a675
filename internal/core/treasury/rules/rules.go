// Package rules keeps what a treasury's operators have decided: the policy in force, whether
// payouts are paused, and the approvals that have not yet made a change.
//
// Start with [Book.Approve] and [Book.Forbids]. Times are the treasury's, in Unix milliseconds.
package rules

import (
	"maps"
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// Book is the rules of one treasury. The whole group has one too, with an empty policy, for its own votes.
type Book struct {
	// Every epoch that wakes the treasury reads these: see warm.go.
	policy  *charter.Policy `state:"shared"`
	paused  bool
	members []member // nil until one has approved something
	quotas  []quota  // none is empty
	due     due
	closure closure `state:"shared"`
	volume  volume

	store    *paged.Store
	space    byte
	treasury uint32           // or [charter.Group]
	charter  *charter.Charter `state:"shared"`

	version uint64
	names   []string `state:"shared"` // every requester there has ever been; records hold an index
	keys    keys     `state:"shared"`
	dirty   bool     // the three above, the policy and the pause

	pauses *uint64 `state:"shared"` // see [Book.CountPauses]; nil counts none
	born   uint64  // how many of those came before the treasury

	oldNames int // how many names there were when plan 3 began, or at a later founding

	qualified   []string          `state:"shared"` // the first few names, across the group
	numbers     map[string]int    `state:"shared"` // names, inverted; nil while they are few
	allow, deny map[string]bool   `state:"shared"` // by script
	lapsed      map[[32]byte]bool `state:"shared"` // the bound keys that the policy lacks
	intact      []bool            `state:"shared"` // by name: it is in the policy, and has lost no key
	exempt      map[string]bool   `state:"shared"` // by script
	limits      map[int]limits    `state:"shared"` // by place in names
	lists       *Lists            `state:"shared"` // or nil
	terms       *terms            `state:"shared"` // or nil, if it shares none
	listed      []*list           `state:"shared"` // the policy's
	quotasPaged bool
}

// New returns the rules that a charter founds treasury 0 with, stored in the given key space.
func New(s *paged.Store, space byte, c *charter.Charter) *Book {
	return Create(s, space, c, 0, &c.Policy)
}

// Create returns the first rules of any treasury.
func Create(s *paged.Store, space byte, c *charter.Charter, treasury uint32, p *charter.Policy) *Book {
	b := blank(s, space, c, treasury)
	b.keys.bound = map[[32]byte]binding{}
	b.setPolicy(p)
	for key, bound := range b.keys.bound {
		b.keys.bound[key] = binding{bound.name, true}
	}
	b.oldNames, b.dirty = len(b.names), true
	return b
}

func blank(s *paged.Store, space byte, c *charter.Charter, treasury uint32) *Book {
	return &Book{store: s, space: space, treasury: treasury, charter: c}
}

// Version returns what an approval must name to count: [Book.Changes], plus the pauses of [Book.CountPauses].
func (b *Book) Version() uint64 {
	if b.pauses == nil {
		return b.version
	}
	return b.version + *b.pauses - b.born
}

// CountPauses has the version rise with the group's count of its pauses, which was born at the treasury's creation.
func (b *Book) CountPauses(pauses *uint64, born uint64) { b.pauses, b.born = pauses, born }

// Changes returns how many of the book's own changes have had their approvals.
func (b *Book) Changes() uint64 { return b.version }

// Paused reports whether payouts are paused.
func (b *Book) Paused() bool { return b.paused }

// Policy returns the policy in force. It is never changed, only replaced.
func (b *Book) Policy() *charter.Policy { return b.policy }

// A requester's number across the group has its treasury's above this many bits. So a record names its
// treasury with no table, and equal ids in two treasuries differ in the id index.
const nameBits = 32

// MaxRequester bounds those numbers.
const MaxRequester = charter.MaxTreasuries<<nameBits - 1

// TreasuryOf returns the treasury that a requester belongs to.
func TreasuryOf(requester int) uint32 { return uint32(requester >> nameBits) }

// Number returns the number, across the group, of a past or present requester.
func (b *Book) Number(name string) (int, bool) {
	n, ok := b.find(name)
	return int(b.treasury)<<nameBits | n, ok
}

// Name undoes Number.
func (b *Book) Name(requester int) string { return b.names[b.place(requester)] }

// BoundName returns the requester's name that a key has for ever, or "" if no policy has listed it.
func (b *Book) BoundName(key [32]byte) string {
	if bound, known := b.keys.bound[key]; known {
		return b.names[bound.name]
	}
	return ""
}

// Qualified is [Book.Name] as [request.Qualify] writes it.
func (b *Book) Qualified(requester int) string {
	n := b.place(requester)
	if n < len(b.qualified) {
		return b.qualified[n]
	}
	return request.Qualify(b.treasury, b.names[n])
}

func (b *Book) qualifyFirst() {
	for n := len(b.qualified); n < min(len(b.names), fewNames); n++ {
		b.qualified = append(b.qualified, request.Qualify(b.treasury, b.names[n]))
	}
}

func (b *Book) place(requester int) int {
	n := requester & (1<<nameBits - 1)
	if n >= len(b.names) || TreasuryOf(requester) != b.treasury {
		paged.Corrupt("a record names requester %#x, and treasury %d has %d", requester, b.treasury, len(b.names))
	}
	return n
}

// LimitGrace keeps a time that has gone back from prolonging a vote to pause.
func (b *Book) LimitGrace(now int64) {
	for i := range b.members {
		if m := &b.members[i]; m.grace > now+pauseGrace {
			m.grace, m.dirty = now+pauseGrace, true
		}
	}
}

// InGrace reports whether a vote to pause counts only by its grace, which [Book.LimitGrace] must then watch.
func (b *Book) InGrace(now int64) bool {
	return slices.ContainsFunc(b.members, func(m member) bool { return m.grace > now })
}

// setPolicy replaces the maps that it adds to. They can be large, so trials share them.
func (b *Book) setPolicy(p *charter.Policy) {
	b.numbers, b.keys.bound, b.terms = maps.Clone(b.numbers), maps.Clone(b.keys.bound), nil
	b.policy, b.listed = copyOf(p), nil
	b.allow, b.deny = b.scripts(&b.policy.Allow), b.scripts(&b.policy.Deny)
	for _, r := range p.Requesters {
		b.addName(r.Name)
	}
	b.bindKeys()
	b.indexKeys()
	b.indexLimits()
}

func (b *Book) addName(name string) {
	if _, known := b.find(name); known {
		return
	}
	if b.terms != nil {
		b.numbers, b.terms = maps.Clone(b.numbers), nil
	}
	b.names = append(b.names, name)
	b.qualifyFirst()
	if b.numbers == nil && len(b.names) > fewNames {
		b.numbers = map[string]int{}
	}
	for n := len(b.numbers); b.numbers != nil && n < len(b.names); n++ {
		b.numbers[b.names[n]] = n
	}
}

// fewNames are searched in turn. A signer holds thousands of books, and each map lengthens every collection.
const fewNames = 4

// find returns a name's place in names, or 0.
func (b *Book) find(name string) (n int, ok bool) {
	if b.numbers != nil {
		n, ok = b.numbers[name]
		return n, ok
	}
	n = slices.Index(b.names, name)
	return max(n, 0), n >= 0
}

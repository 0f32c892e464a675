// Package rules keeps what a treasury's operators have decided: the policy in force, whether
// payouts are paused, and the approvals that have not yet made a change.
//
// Start with [Book.Approve] and [Book.Forbids]. Times are the treasury's, in Unix milliseconds.
package rules

import (
	"encoding/binary"
	"maps"
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// Book is the rules of one treasury.
type Book struct {
	store   *paged.Store
	space   byte
	charter *charter.Charter `state:"shared"`

	version uint64
	paused  bool
	policy  *charter.Policy `state:"shared"`
	names   []string        `state:"shared"` // every requester there has ever been; records hold an index
	keys    keys            `state:"shared"`
	dirty   bool            // the five above

	closure closure `state:"shared"`
	due     due

	oldNames int // how many names there were when plan 3 began, or at a later founding

	numbers     map[string]int    `state:"shared"` // names, inverted
	allow, deny map[string]bool   `state:"shared"` // by script
	listed      map[[32]byte]bool `state:"shared"` // the policy's keys
	intact      map[int]bool      `state:"shared"` // its requesters that have lost no key
	members     []member
	volume      volume
}

// New returns the rules that a treasury is founded with, stored in the given key space.
func New(s *paged.Store, space byte, c *charter.Charter) *Book {
	b := &Book{store: s, space: space, charter: c, numbers: map[string]int{}, members: make([]member, c.Size())}
	b.keys.bound = map[[32]byte]binding{}
	b.setPolicy(&c.Policy)
	for key, bound := range b.keys.bound {
		b.keys.bound[key] = binding{bound.name, true}
	}
	b.oldNames, b.dirty = len(b.names), true
	for i := range b.members {
		b.members[i].dirty = true
	}
	return b
}

// Version returns how many changes have taken effect.
func (b *Book) Version() uint64 { return b.version }

// Paused reports whether payouts are paused.
func (b *Book) Paused() bool { return b.paused }

// Policy returns the policy in force. It is never changed, only replaced.
func (b *Book) Policy() *charter.Policy { return b.policy }

// Number returns the number of a past or present requester.
func (b *Book) Number(requester string) (int, bool) {
	n, ok := b.numbers[requester]
	return n, ok
}

// Name undoes Number.
func (b *Book) Name(requester int) string {
	if requester >= len(b.names) {
		paged.Corrupt("a record names requester %d of %d", requester, len(b.names))
	}
	return b.names[requester]
}

// Forbids returns why the policy never allows a withdrawal, or "" if only its volume limit could object.
func (b *Book) Forbids(w *request.Withdrawal) request.Code {
	switch p := b.policy; {
	case b.deny[string(w.Script)] || len(b.allow) > 0 && !b.allow[string(w.Script)]:
		return request.CodeAddressDenied
	case p.MaxAmount > 0 && w.Amount > p.MaxAmount:
		return request.CodeAmountLimit
	case w.Amount < p.MinAmount:
		return request.CodeAmountTooSmall
	}
	return ""
}

// LimitGrace keeps a time that has gone back from prolonging a vote to pause.
func (b *Book) LimitGrace(now int64) {
	for i := range b.members {
		if m := &b.members[i]; m.grace > now+pauseGrace {
			m.grace, m.dirty = now+pauseGrace, true
		}
	}
}

// setPolicy replaces the maps that it adds to. They can be large, so trials share them.
func (b *Book) setPolicy(p *charter.Policy) {
	b.numbers, b.keys.bound = maps.Clone(b.numbers), maps.Clone(b.keys.bound)
	b.policy, b.allow, b.deny = p, b.scripts(p.Allow), b.scripts(p.Deny)
	for _, r := range p.Requesters {
		b.addName(r.Name)
	}
	b.keys.bind(p, b.numbers)
	b.indexKeys()
}

func (b *Book) addName(name string) {
	if _, known := b.numbers[name]; !known {
		b.numbers[name] = len(b.names)
		b.names = append(b.names, name)
	}
}

func (b *Book) scripts(addresses []string) map[string]bool {
	set := make(map[string]bool, len(addresses))
	for _, address := range addresses {
		script, err := bitcoin.ParseAddress(b.charter.Network, address)
		if err != nil {
			paged.Corrupt("the policy was checked, yet lists %q: %v", address, err)
		}
		set[string(script)] = true
	}
	return set
}

// Save writes the pages that have changed, and appends what [Book.Load] needs to dst.
// A policy can be large, so the one in force and each member's approvals have their own page.
func (b *Book) Save(dst []byte) []byte {
	if b.dirty {
		page := codec.AppendInt(codec.AppendBool(binary.AppendUvarint(nil, b.version), b.paused), len(b.names))
		for _, name := range b.names {
			page = codec.AppendBytes(page, name)
		}
		page = b.policy.Append(page)
		page = b.keys.append(page, len(b.names))
		b.store.Set(paged.Key{Space: b.space}, page)
		b.store.Set(b.oldNamesKey(), codec.AppendInt(nil, b.oldNames))
		b.dirty = false
	}
	for i := range b.members {
		if m := &b.members[i]; m.dirty {
			b.store.Set(b.memberKey(i), m.append(nil))
			m.dirty = false
		}
	}
	b.saveClocks()
	dst = b.volume.append(dst)
	dst = b.volume.appendUndated(dst)
	return dst
}

// Load resumes a new Book from what Save wrote.
func (b *Book) Load(r *codec.Reader) {
	var policy *charter.Policy
	b.store.Read(paged.Key{Space: b.space}, func(r *codec.Reader) {
		b.version, b.paused, b.dirty = r.Uvarint(), r.Bool(), false
		b.names, b.numbers = nil, map[string]int{} // a successor's don't begin with its charter's
		for range r.Count(math.MaxInt, 1) {
			b.addName(string(r.Bytes(charter.MaxName)))
		}
		policy = charter.ReadPolicy(r)
		b.keys.read(r, len(b.names))
	})
	b.setPolicy(policy)
	b.loadOldNames()
	b.loadClosure()
	b.loadDue()
	for i := range b.members {
		b.store.Read(b.memberKey(i), b.members[i].read)
	}
	b.volume.read(r)
	b.loadClocks()
	b.volume.readUndated(r)
}

func (b *Book) memberKey(i int) paged.Key { return paged.Key{Space: b.space, Part: 1, Page: uint64(i)} }

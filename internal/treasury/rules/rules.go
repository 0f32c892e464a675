// Package rules keeps what a treasury's operators have decided: the policy in force, whether
// payouts are paused, and the approvals that have not yet made a change.
//
// Start with [Book.Approve] and [Book.Refuses]. Times are the treasury's, in Unix milliseconds.
package rules

import (
	"encoding/binary"
	"math"
	"slices"

	"quorate/internal/bitcoin"
	"quorate/internal/charter"
	"quorate/internal/codec"
	"quorate/internal/request"
	"quorate/internal/treasury/paged"
)

// Book is the rules of one treasury.
type Book struct {
	store   *paged.Store
	space   byte
	charter *charter.Charter

	version uint64
	paused  bool
	policy  *charter.Policy
	names   []string // every requester there has ever been; records hold an index
	dirty   bool     // the four above

	numbers     map[string]int  // names, inverted
	allow, deny map[string]bool // by script
	members     []member
	volume      volume
}

// New returns the rules that a treasury is founded with, stored in the given key space.
func New(s *paged.Store, space byte, c *charter.Charter) *Book {
	b := &Book{store: s, space: space, charter: c, numbers: map[string]int{}, members: make([]member, c.Size())}
	b.setPolicy(&c.Policy)
	b.dirty = true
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

// Refuses returns why the policy forbids a withdrawal at this time, or "" if it doesn't.
func (b *Book) Refuses(w *request.Withdrawal, now int64) request.Code {
	switch p := b.policy; {
	case b.deny[string(w.Script)] || len(b.allow) > 0 && !b.allow[string(w.Script)]:
		return request.CodeAddressDenied
	case p.MaxAmount > 0 && w.Amount > p.MaxAmount:
		return request.CodeAmountLimit
	case p.VolumeLimit > 0 && b.volume.within(now, p.VolumeWindow.Milliseconds())+w.Amount > p.VolumeLimit:
		return request.CodeVolumeLimit
	}
	return ""
}

// Admit counts a withdrawal towards the volume limit, if there is one.
func (b *Book) Admit(amount bitcoin.Amount, now int64) {
	if b.policy.VolumeLimit > 0 {
		b.volume.add(amount, now, b.policy.VolumeWindow.Milliseconds())
	}
}

func (b *Book) setPolicy(p *charter.Policy) {
	b.policy, b.allow, b.deny = p, b.scripts(p.Allow), b.scripts(p.Deny)
	for _, r := range p.Requesters {
		b.addName(r.Name)
	}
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
		b.store.Set(paged.Key{Space: b.space}, b.policy.Append(page))
		b.dirty = false
	}
	for i := range b.members {
		if m := &b.members[i]; m.dirty {
			b.store.Set(b.memberKey(i), m.append(nil))
			m.dirty = false
		}
	}
	return b.volume.append(dst)
}

// Load resumes a new Book from what Save wrote.
func (b *Book) Load(r *codec.Reader) {
	var policy *charter.Policy
	b.store.Read(paged.Key{Space: b.space}, func(r *codec.Reader) {
		b.version, b.paused, b.dirty = r.Uvarint(), r.Bool(), false
		for range r.Count(math.MaxInt, 1) {
			b.addName(string(r.Bytes(charter.MaxName)))
		}
		policy = charter.ReadPolicy(r)
	})
	b.setPolicy(policy)
	for i := range b.members {
		b.store.Read(b.memberKey(i), b.members[i].read)
	}
	b.volume.read(r)
}

func (b *Book) memberKey(i int) paged.Key { return paged.Key{Space: b.space, Part: 1, Page: uint64(i)} }

// Pending is a change that some members have approved, but too few.
type Pending struct {
	Change  charter.Change
	Members []int
}

// Pending returns the changes with approvals that have not expired.
func (b *Book) Pending(now int64) []Pending {
	var list []Pending
	var seen [][32]byte
	for _, m := range b.members {
		for _, a := range m.approvals {
			if a.expires > now && !slices.Contains(seen, a.digest) {
				seen, list = append(seen, a.digest), append(list, Pending{a.change, b.approvers(a.digest, now)})
			}
		}
	}
	return list
}

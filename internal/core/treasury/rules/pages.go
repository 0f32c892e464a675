package rules

import (
	"encoding/binary"
	"math"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A policy can be large, so the one in force and each member's approvals have their own page. A treasury's number
// comes last in their keys, so a checkpoint's segment holds many treasuries.
//
// Only the policy's page always exists. The treasury's head says whether any other may, so that loading the
// usual treasury doesn't search the disk for a dozen pages that it lacks.

// Save writes the pages that have changed, and appends what [Load] needs to dst.
func (b *Book) Save(dst []byte) []byte {
	if b.dirty {
		b.store.Set(b.key(0), b.appendPolicyPage(nil))
		if b.dirty = false; b.treasury == 0 {
			b.store.Set(b.oldNamesKey(), codec.AppendInt(nil, b.oldNames))
		}
	}
	b.saveClocks()
	b.saveQuotas()
	others := b.volume.timed || b.quotasPaged || b.Closed() || b.due.since != 0
	for i := range b.members {
		m := &b.members[i]
		used := len(m.approvals) > 0 || m.grace != 0
		if m.dirty && used {
			b.store.Set(b.memberKey(i), m.append(nil))
		} else if m.dirty {
			b.store.Delete(b.memberKey(i))
		}
		m.dirty, others = false, others || used
	}
	return codec.AppendBool(b.volume.appendUndated(b.volume.append(dst)), others)
}

// Load resumes a treasury's book from what Save wrote. It shares lists, unless those are nil.
func Load(s *paged.Store, space byte, c *charter.Charter, treasury uint32, head *codec.Reader, lists *Lists) *Book {
	b := blank(s, space, c, treasury)
	b.lists = lists
	b.loadTerms()
	if treasury == 0 {
		b.loadOldNames()
	}
	b.volume.read(head)
	b.volume.readUndated(head)
	if !head.Bool() {
		return b
	}
	b.loadClosure()
	b.loadDue()
	b.loadClocks()
	b.loadQuotas()
	for i := range b.charter.Size() {
		if page := s.Find(b.memberKey(i)); page != nil {
			paged.Decode(b.memberKey(i), page, b.member(i).read)
		}
	}
	return b
}

// Saved returns the policy and the version with which a treasury's book was last saved. It reads one page.
func Saved(s *paged.Store, space byte, c *charter.Charter, treasury uint32) (*charter.Policy, uint64) {
	b := blank(s, space, c, treasury)
	policy := b.readPolicyPage()
	return policy, b.version
}

func (b *Book) appendPolicyPage(page []byte) []byte {
	page = codec.AppendInt(codec.AppendBool(binary.AppendUvarint(page, b.version), b.paused), len(b.names))
	for _, name := range b.names {
		page = codec.AppendBytes(page, name)
	}
	return b.keys.append(b.policy.Append(page), len(b.names))
}

func (b *Book) readPolicyPage() (policy *charter.Policy) {
	b.store.Read(b.key(0), func(r *codec.Reader) {
		b.version, b.paused = r.Uvarint(), r.Bool()
		for range r.Count(math.MaxInt, 1) {
			b.addName(string(r.Bytes(charter.MaxName)))
		}
		policy = charter.ReadPolicy(r)
		b.keys.read(r, len(b.names))
	})
	return policy
}

func (b *Book) key(part uint16) paged.Key {
	return paged.Key{Space: b.space, Part: part, Page: uint64(b.treasury)}
}

func (b *Book) memberKey(i int) paged.Key {
	return paged.Key{Space: b.space, Part: 1, Page: uint64(b.treasury)*charter.MaxSize + uint64(i)}
}

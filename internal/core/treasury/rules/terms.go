package rules

import (
	"crypto/sha256"
	"slices"
	"unsafe"

	"quorate/internal/base/codec"
)

// terms is a policy with the names and keys that came before it, and all that a book works out from those. Thousands
// of treasuries may have the same, with hundreds of requesters. It is never changed.
type terms struct {
	digest [32]byte // of their part of the policy's page
	book   Book     // has only what [Book.copyTerms] copies
}

// About how many bytes of memory a book takes for each of these.
const (
	termsBytes   = 1024
	personBytes  = 400 // a requester's name or key, an approver or a reader
	addressBytes = 200
)

// loadTerms reads the policy's page, and shares what it can with the books of the same [Lists].
func (b *Book) loadTerms() {
	if b.lists == nil {
		b.setPolicy(b.readPolicyPage())
		return
	}
	page := b.store.Get(b.key(0))
	r := codec.NewReader(page)
	b.version, b.paused = r.Uvarint(), r.Bool()
	digest := sha256.Sum256(page[len(page)-r.Len():])
	t := b.lists.terms[digest]
	if t == nil {
		b.setPolicy(b.readPolicyPage())
		t = &terms{digest: digest}
		t.book.copyTerms(b)
		b.lists.addTerms(t)
	}
	b.copyTerms(&t.book)
	b.terms = t
	b.qualifyFirst()
}

func (b *Book) copyTerms(from *Book) {
	b.policy, b.names, b.numbers, b.keys = from.policy, slices.Clip(from.names), from.numbers, from.keys
	b.allow, b.deny, b.exempt, b.listed = from.allow, from.deny, from.exempt, from.listed
	b.lapsed, b.intact, b.limits = from.lapsed, from.intact, from.limits
}

func (b *Book) termsSize() int {
	return termsBytes + personBytes*(max(len(b.names), len(b.keys.bound))+len(b.policy.Approvers)+len(b.policy.Readers))
}

// Size returns about how many bytes of memory the book holds, besides itself and what it shares through [Lists].
func (b *Book) Size() (bytes int) {
	if b.terms == nil {
		bytes = b.termsSize()
	}
	bytes += b.volume.size()
	for i := range b.quotas {
		bytes += int(unsafe.Sizeof(quota{})) + b.quotas[i].size() + 8*len(b.quotas[i].epochs)
	}
	for i := range b.members {
		for j := range b.members[i].approvals {
			bytes += b.members[i].approvals[j].size()
		}
	}
	return bytes
}

// size takes the newest slice for typical.
func (v *volume) size() int {
	bytes := cap(v.slices)*int(unsafe.Sizeof(slice{})) + cap(v.undated)*int(unsafe.Sizeof(undated{}))
	if n := len(v.slices); n > 0 {
		bytes += n * 8 * len(v.slices[n-1].Clocks)
	}
	return bytes
}

func (a *approval) size() int {
	bytes := int(unsafe.Sizeof(*a))
	if p := a.change.Policy; p != nil {
		addresses := len(p.Allow) + len(p.Deny) + len(p.Exempt)
		for i := range p.Requesters {
			addresses += len(p.Requesters[i].Limits.Allow)
		}
		bytes += personBytes/2*(len(p.Requesters)+len(p.Approvers)+len(p.Readers)) + addressBytes/2*addresses
	}
	return bytes
}

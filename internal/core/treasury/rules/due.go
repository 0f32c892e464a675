package rules

import (
	"encoding/binary"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// due is a change that has its approvals, and has yet to take effect. The zero value is none.
type due struct {
	digest [32]byte
	since  uint64 // an epoch
}

// MakeDue reports whether a change is due from this epoch on: no other is, and its approvals count at a time.
func (b *Book) MakeDue(change charter.Change, epoch uint64, at int64) bool {
	digest := change.Digest()
	if b.due.since != 0 || !b.carried(change, digest, at) {
		return false
	}
	b.due = due{digest, epoch}
	b.store.Set(b.dueKey(), binary.AppendUvarint(digest[:], epoch))
	return true
}

// DueSince returns the epoch of [Book.MakeDue], or 0 if no change is due.
func (b *Book) DueSince() uint64 { return b.due.since }

// TakeDue returns the change that was due, and whether its approvals still count at a time.
func (b *Book) TakeDue(at int64) (change charter.Change, carried bool) {
	digest, pending := b.due.digest, b.Pending(at)
	b.dropDue()
	i := slices.IndexFunc(pending, func(p Pending) bool { return p.Change.Digest() == digest })
	if i < 0 {
		return change, false
	}
	return pending[i].Change, b.carried(pending[i].Change, digest, at)
}

func (b *Book) dropDue() {
	if b.due.since != 0 {
		b.due = due{}
		b.store.Delete(b.dueKey())
	}
}

func (b *Book) loadDue() {
	b.store.ReadIfAny(b.dueKey(), func(r *codec.Reader) {
		r.Fill(b.due.digest[:])
		b.due.since = r.Uvarint()
	})
}

func (b *Book) dueKey() paged.Key { return b.key(5) }

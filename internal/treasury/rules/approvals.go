package rules

import (
	"cmp"
	"encoding/binary"
	"slices"

	"quorate/internal/charter"
	"quorate/internal/codec"
)

// MaxPending is how many approvals of one member are kept. Beyond it, the first to expire goes.
// Were it the oldest, anyone could push out a member's approval by repeating its earlier ones.
const MaxPending = 4

type approval struct {
	change  charter.Change
	digest  [32]byte
	expires int64
}

// member holds one member's approvals of changes to the present version, the last to expire first.
type member struct {
	approvals []approval
	dirty     bool
}

// Approve counts an approval that has passed [charter.Charter.VerifyApproval], and reports whether
// it made its change take effect. That raises the version, which voids every other approval so far.
func (b *Book) Approve(a *charter.Approval, now int64) bool {
	change, expires := a.Change, a.Expires.UnixMilli()
	pointless := change.Action == charter.Pause && b.paused || change.Action == charter.Resume && !b.paused
	if change.Version != b.version || expires <= now || pointless {
		return false
	}
	digest := change.Digest()
	b.members[a.Member].add(approval{change, digest, expires})
	if len(b.approvers(digest, now)) < b.charter.Needs(change.Action) {
		return false
	}
	if change.Action == charter.SetPolicy {
		b.setPolicy(change.Policy)
	} else {
		b.paused = change.Action == charter.Pause
	}
	b.version, b.dirty = b.version+1, true
	for i := range b.members {
		b.members[i] = member{dirty: true}
	}
	return true
}

func (b *Book) approvers(digest [32]byte, now int64) (members []int) {
	for i, m := range b.members {
		if slices.ContainsFunc(m.approvals, func(a approval) bool { return a.digest == digest && a.expires > now }) {
			members = append(members, i)
		}
	}
	return members
}

func (m *member) add(a approval) {
	if i := slices.IndexFunc(m.approvals, func(held approval) bool { return held.digest == a.digest }); i < 0 {
		m.approvals = append(m.approvals, a)
	} else if a.expires > m.approvals[i].expires {
		m.approvals[i] = a
	} else {
		return
	}
	slices.SortStableFunc(m.approvals, func(a, b approval) int { return cmp.Compare(b.expires, a.expires) })
	m.approvals, m.dirty = m.approvals[:min(len(m.approvals), MaxPending)], true
}

func (m *member) append(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(m.approvals))
	for _, a := range m.approvals {
		dst = binary.AppendUvarint(a.change.Append(dst), uint64(a.expires))
	}
	return dst
}

func (m *member) read(r *codec.Reader) {
	*m = member{}
	for range r.Count(MaxPending, 1) {
		if change := charter.ReadChange(r); r.Err() == nil {
			m.approvals = append(m.approvals, approval{change, change.Digest(), int64(r.Uvarint())})
		}
	}
}

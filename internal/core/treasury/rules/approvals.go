package rules

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

// MaxPending is how many policies one member's approvals are kept for. Beyond it, the first to
// expire goes. Were it the oldest, anyone could push out an approval by repeating earlier ones.
// Votes to pause or resume have as many places again, of their own.
const MaxPending = 4

const (
	// An approval that expires later than this may have been dated by a wrong clock. It counts, but is
	// the first to give way, or four such would keep a member from approving anything else.
	horizon = int64(31 * 24 * time.Hour / time.Millisecond)
	// A pause must work even if the group's time is wrong. So a vote whose date doesn't count, and
	// that is not a replay, counts for this long.
	pauseGrace = int64(24 * time.Hour / time.Millisecond)
)

type approval struct {
	change  charter.Change `state:"shared"`
	digest  [32]byte
	expires int64
}

// member holds one member's approvals of changes to the present version. Those that have expired
// stay until their place is needed: the time may return, and they show a replay for what it is.
type member struct {
	approvals []approval
	grace     int64 // until then its vote to pause counts, whatever its date
	dirty     bool
}

// member returns one to change.
func (b *Book) member(i int) *member {
	if b.members == nil {
		b.members = make([]member, b.charter.Size())
	}
	return &b.members[i]
}

// Approve counts an approval that has passed [charter.Charter.VerifyApproval], and reports whether
// its change now has enough.
func (b *Book) Approve(a *charter.Approval, now int64) bool {
	if !b.applies(a, now) {
		return false
	}
	change, digest := a.Change, a.Change.Digest()
	after, changed := b.with(a, digest, now)
	if changed {
		*b.member(a.Member) = after
	}
	return b.carried(change, digest, now)
}

// Enact makes a change take effect. That raises the version, which voids every other approval so far.
func (b *Book) Enact(change charter.Change) {
	b.dropDue()
	switch change.Action {
	case charter.SetPolicy:
		b.setPolicy(change.Policy)
	case charter.Close, charter.Sweep, charter.Retire, charter.Pause, charter.Resume:
		b.Follow(change)
	}
	b.VoidApprovals()
}

// VoidApprovals raises the version, so that no approval so far counts.
func (b *Book) VoidApprovals() {
	b.version, b.dirty = b.version+1, true
	for i := range b.members {
		b.members[i] = member{dirty: true}
	}
}

// Forget drops one member's approvals.
func (b *Book) Forget(seat int) { *b.member(seat) = member{dirty: true} }

// Wants reports whether [Book.Approve] could change anything, now or once the book has caught up
// with the approval's version.
func (b *Book) Wants(a *charter.Approval, now int64) bool {
	if !b.applies(a, now) {
		return a.Change.Version > b.Version()
	}
	digest := a.Change.Digest()
	_, changed := b.with(a, digest, now)
	return changed || b.carried(a.Change, digest, now)
}

func (b *Book) applies(a *charter.Approval, now int64) bool {
	expired := a.Expires.UnixMilli() <= now
	switch change := a.Change; {
	case change.Version != b.Version():
		return false
	case change.Action == charter.Pause: // in a pause too, since it voids the approvals that wait
		return true
	case change.Action == charter.Resume:
		return b.paused && !expired
	case change.Action == charter.Cancel, change.Action == charter.Create, change.Action.Enveloped(), change.Action == charter.SendBack:
		return !expired
	case change.Action == charter.Assign: // the book can't tell a retired treasury from a closed group
		return !expired
	case change.Action == charter.Close, change.Action == charter.Sweep, change.Action == charter.Retire:
		return !expired && b.closureApplies(change)
	default:
		return !expired && !b.keys.renames(change.Policy, b.names) && change.Policy.CheckGrowth(b.policy) == nil
	}
}

func (b *Book) carried(change charter.Change, digest [32]byte, now int64) bool {
	return len(b.approvers(digest, now)) >= b.charter.Needs(change.Action)
}

func (b *Book) approvers(digest [32]byte, now int64) (members []int) {
	for i, m := range b.members {
		if slices.ContainsFunc(m.approvals, func(a approval) bool { return a.digest == digest && b.counts(m, a, now) }) {
			members = append(members, i)
		}
	}
	return members
}

func (b *Book) counts(m member, a approval, now int64) bool {
	return !b.voided(a) && (a.expires > now || a.change.Action == charter.Pause && m.grace > now)
}

// voided reports whether the group has paused since. The book then keeps the approval until its member's next.
func (b *Book) voided(a approval) bool { return a.change.Version != b.Version() }

func (b *Book) inDate(a approval, now int64) bool {
	return a.expires > now && a.expires-now <= horizon
}

// with returns what a's member holds once a is counted, and whether that is a change.
func (b *Book) with(signed *charter.Approval, digest [32]byte, now int64) (m member, changed bool) {
	if b.members != nil {
		m = b.members[signed.Member]
	}
	a := approval{signed.Change, digest, signed.Expires.UnixMilli()}
	eachDate := a.change.Action == charter.Pause
	same := func(held approval) bool { return held.digest == digest && (held.expires == a.expires || !eachDate) }
	worthFirst := func(x, y approval) int { return b.compare(y, x, now) }
	m.approvals = slices.DeleteFunc(slices.Clone(m.approvals), b.voided)
	switch i := slices.IndexFunc(m.approvals, same); {
	case i < 0:
		m.approvals = append(m.approvals, a)
	case b.compare(a, m.approvals[i], now) > 0:
		m.approvals[i] = a
	default:
		return m, false
	}
	slices.SortStableFunc(m.approvals, worthFirst)
	m.approvals, m.dirty = b.trim(m.approvals), true
	if eachDate && a.expires <= now {
		m.grace = now + pauseGrace
	}
	return m, slices.ContainsFunc(m.approvals, same)
}

// compare ranks approvals by how much they are worth keeping.
func (b *Book) compare(x, y approval, now int64) int {
	switch xInDate, yInDate := b.inDate(x, now), b.inDate(y, now); {
	case xInDate == yInDate:
		return cmp.Compare(x.expires, y.expires)
	case xInDate:
		return 1
	}
	return -1
}

// trim keeps the first approvals that there are places for.
func (b *Book) trim(approvals []approval) []approval {
	taken := map[bool]int{}
	return slices.DeleteFunc(approvals, func(a approval) bool {
		apart := a.change.Action == charter.Pause || a.change.Action == charter.Resume
		taken[apart]++
		return taken[apart] > MaxPending
	})
}

// Pending is a change that some members have approved, but too few.
type Pending struct {
	Change  charter.Change
	Members []int
}

// Pending returns the changes with approvals that count.
func (b *Book) Pending(now int64) []Pending {
	var list []Pending
	var seen [][32]byte
	for _, m := range b.members {
		for _, a := range m.approvals {
			if b.counts(m, a, now) && !slices.Contains(seen, a.digest) {
				seen, list = append(seen, a.digest), append(list, Pending{a.change, b.approvers(a.digest, now)})
			}
		}
	}
	return list
}

func (m *member) append(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(m.approvals))
	for _, a := range m.approvals {
		dst = binary.AppendUvarint(a.change.Append(dst), uint64(a.expires))
	}
	if m.grace == 0 {
		return dst
	}
	return binary.AppendUvarint(dst, uint64(m.grace))
}

func (m *member) read(r *codec.Reader) {
	*m = member{}
	for range r.Count(2*MaxPending, 1) {
		if change := charter.ReadChange(r); r.Err() == nil {
			m.approvals = append(m.approvals, approval{change, change.Digest(), int64(r.Uvarint())})
		}
	}
	if r.Len() > 0 {
		m.grace = int64(r.Uvarint())
	}
}

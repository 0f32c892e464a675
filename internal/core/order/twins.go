package order

import (
	"container/list"
	"slices"

	"quorate/internal/base/invariant"
)

// A twin that is accepted goes to the disk, and comes back at every start until its round is pruned.
// Two rules bound that.
//
//   - It stays on its budget until keptEpochs after its place is settled. So a budget lets no more
//     than its own size onto the disk in that many epochs, unless the rounds stand still.
//   - Then it moves to a bucket, where newer twins push it out. A twin that is restored into a settled
//     place goes there at once.
//
// No decision looks at a settled place, so buckets serve only peers that lag. Each signer has its own,
// for the twins that its blocks brought in: liars can't push out the history of honest blocks.
const (
	// keptEpochs is how long an accepted twin is kept, at least, once its place is settled. Until peers
	// have settled it too, they need it to accept this signer's blocks.
	keptEpochs = 16
	bucketSize = budget / 2
)

// twinStore holds the complete twins.
//
// Invariant: each is either among the spare ones, on a budget, or in one bucket. Only an accepted twin in a
// settled place is in a bucket.
type twinStore struct {
	*dag
	spare      []*vertex // those on a budget, oldest first
	buckets    []bucket  // by whom they are kept for, and then for those that no first block descends from
	relievedIn uint64    // the epoch in which the budgets were last freed early
}

func newTwinStore(d *dag) *twinStore {
	return &twinStore{dag: d, buckets: make([]bucket, d.group.size()+1)}
}

// bucket holds twins that the order is done with, oldest first.
type bucket struct {
	list.List
	bytes int
}

// add takes a twin that has become complete.
func (t *twinStore) add(v *vertex) {
	if v.stored && t.Settled(v.Ref) {
		t.enterBucket(v)
	} else {
		t.spare = append(t.spare, v)
	}
}

// keepFor notes that v and its history are kept for signer's sake, as far as they weren't for
// another's. This signer's own claim comes before all others.
func (t *twinStore) keepFor(v *vertex, signer int) {
	inBucket := v.inBucket != nil
	if inBucket {
		t.leaveBucket(v)
	}
	v.keptFor = signer
	t.steps += len(v.Parents)
	for _, ref := range v.Parents {
		p := t.blocks[ref]
		if p != nil && p.accepted && p.keptFor != signer && (p.keptFor == t.group.nobody() || signer == t.self) {
			t.keepFor(p, signer)
		}
	}
	if inBucket {
		t.enterBucket(v)
	}
}

// relieve frees the budgets early, once in an epoch.
func (t *twinStore) relieve() {
	if t.relievedIn != t.next {
		t.relievedIn = t.next
		t.shedTwins(0)
	}
}

// shedTwins takes twins in closed places off their budgets, accepted ones only after so many epochs.
func (t *twinStore) shedTwins(epochs uint64) {
	t.steps += len(t.spare)
	t.spare = slices.DeleteFunc(t.spare, func(v *vertex) bool {
		switch {
		case !t.closed(v.Ref), v.accepted && t.next < v.settledIn+epochs:
			return false
		case v.accepted:
			t.enterBucket(v)
		default:
			t.drop(v)
		}
		return true
	})
	for i := range t.buckets {
		t.trim(&t.buckets[i])
	}
}

func (t *twinStore) enterBucket(v *vertex) {
	invariant.Assert(v.accepted && v.inBucket == nil && t.Settled(v.Ref), "only an accepted twin in a settled place enters a bucket, and once")
	t.budgets.refund(v)
	s := &t.buckets[v.keptFor]
	v.inBucket, s.bytes = s.PushBack(v), s.bytes+v.budgetCost()
	t.trim(s)
}

func (t *twinStore) leaveBucket(v *vertex) {
	s := &t.buckets[v.keptFor]
	s.Remove(v.inBucket)
	v.inBucket, s.bytes = nil, s.bytes-v.budgetCost()
}

// trim drops a bucket's oldest twins, while it is too full or their rounds are gone. A peer that
// still lacks one is far enough behind to replay the epoch.
func (t *twinStore) trim(s *bucket) {
	for s.Len() > 0 {
		v := s.Front().Value.(*vertex)
		if s.bytes <= bucketSize && v.Round >= t.pruned {
			return
		}
		t.leaveBucket(v)
		t.drop(v)
	}
}

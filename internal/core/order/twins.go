package order

import (
	"container/list"
	"slices"
	"time"
)

// A twin that is accepted goes to the disk, and comes back at every start until its round is pruned.
// Two rules bound that.
//
//   - It stays on its budget until keptEpochs after its place is settled. So a budget lets no more
//     than its own size onto the disk in that many epochs, unless the rounds stand still.
//   - Then it moves to a shelf, where newer twins push it out. A twin that is restored into a settled
//     place goes there at once.
//
// No decision looks at a settled place, so shelves serve only peers that lag. Each signer has its own,
// for the twins that its blocks brought in: liars can't push out the history of honest blocks.
const (
	// keptEpochs is how long an accepted twin is kept, at least, once its place is settled. Until peers
	// have settled it too, they need it to accept this signer's blocks.
	keptEpochs = 16
	shelfSize  = budget / 2
)

// twinStore holds the complete twins.
type twinStore struct {
	spare      []*vertex // those on a budget, oldest first
	shelves    []shelf   // by sponsor, and then for nobody
	relievedIn uint64    // the epoch in which the budgets were last freed early
}

// shelf holds twins that the order is done with, oldest first.
type shelf struct {
	list.List
	bytes int
}

// nobody is the sponsor of a stored twin that no first block descends from.
func (o *Orderer) nobody() int { return o.group.size() }

// holdTwin takes a twin that has become complete. A stored one was accepted before, and may have
// decided an epoch, so it counts again at once.
func (o *Orderer) holdTwin(v *vertex) {
	if v.stored || o.namers(v.Ref) != 0 && o.tells(v) {
		o.accept(v)
	}
	if v.stored && o.Settled(v.Ref) {
		o.shelve(v)
	} else {
		o.spare = append(o.spare, v)
	}
}

// sponsor notes that v and its history are kept for signer's sake, as far as they weren't for
// another's. This signer's own claim comes before all others.
func (o *Orderer) sponsor(v *vertex, signer int) {
	shelved := v.shelved != nil
	if shelved {
		o.unshelve(v)
	}
	v.sponsor = signer
	o.steps += len(v.Parents)
	for _, ref := range v.Parents {
		p := o.blocks[ref]
		if p != nil && p.accepted && p.sponsor != signer && (p.sponsor == o.nobody() || signer == o.self) {
			o.sponsor(p, signer)
		}
	}
	if shelved {
		o.shelve(v)
	}
}

// relieve frees the budgets early if the signer's own round has long lacked a quorum. They may be what
// keeps an honest block out, and then no epoch would come to free them.
func (o *Orderer) relieve(now time.Time) {
	if o.last > o.top && now.Sub(o.lastAt) >= crowdedWait && o.relievedIn != o.next {
		o.relievedIn = o.next
		o.shedTwins(0)
	}
}

// shedTwins takes twins in closed places off their budgets, accepted ones only after so many epochs.
func (o *Orderer) shedTwins(epochs uint64) {
	o.steps += len(o.spare)
	o.spare = slices.DeleteFunc(o.spare, func(v *vertex) bool {
		switch {
		case !o.closed(v.Ref), v.accepted && o.next < v.settledIn+epochs:
			return false
		case v.accepted:
			o.shelve(v)
		default:
			o.drop(v)
		}
		return true
	})
	for i := range o.shelves {
		o.trim(&o.shelves[i])
	}
}

func (o *Orderer) shelve(v *vertex) {
	o.refund(v)
	s := &o.shelves[v.sponsor]
	v.shelved, s.bytes = s.PushBack(v), s.bytes+v.toll()
	o.trim(s)
}

func (o *Orderer) unshelve(v *vertex) {
	s := &o.shelves[v.sponsor]
	s.Remove(v.shelved)
	v.shelved, s.bytes = nil, s.bytes-v.toll()
}

// trim drops a shelf's oldest twins, while it is too full or their rounds are gone. A peer that
// still lacks one is far enough behind to replay the epoch.
func (o *Orderer) trim(s *shelf) {
	for s.Len() > 0 {
		v := s.Front().Value.(*vertex)
		if s.bytes <= shelfSize && v.Round >= o.pruned {
			return
		}
		o.unshelve(v)
		o.drop(v)
	}
}

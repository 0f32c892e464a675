package replica

import (
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

// inquireEvery is how often a signer that doubts its history polls its peers.
const inquireEvery = time.Second

// inquiry finds out whether the group has left the signer's history, where the two are too far apart for blocks to show
// it. A poll's answers are the present word of sound peers, and say who has vetted the ledger.
//
//   - If the signer is behind, those peers serve history that doesn't follow from its head.
//   - If it is ahead, a quorum of them has had no part in its last epoch, which no sound history allows. It gives way
//     only if they have also got further with the ledger. Otherwise it may be the one newer disk among restored ones.
type inquiry struct {
	*env
	order    group.Rounds
	standing *group.Standing
	treasury *treasury.Treasury
	last     *Poll // shared with the [readIndex]

	inquest
}

// inquest is one poll of an inquiry.
type inquest struct {
	poll     Poll
	at       time.Time
	epoch    uint64    // the signer's last, when it asked
	vetted   order.Set // who has answered so
	disowned order.Set // and knows nothing of that epoch
}

func (q *inquiry) hear(from int, index Index) {
	if q.at.IsZero() || index.Poll != q.poll || index.Unsure {
		return
	}
	if q.vetted = q.vetted.With(from); index.Epoch < q.epoch && index.Mark > q.treasury.Position() {
		q.disowned = q.disowned.With(from)
	}
}

// advance has the signer give way if its history is abandoned, and polls its peers while that may be so.
func (q *inquiry) advance(now time.Time) {
	s, quorum := q.standing, q.cfg.Charter.Quorum()
	unfit := s.Unfit()
	if (unfit&q.vetted).Len() >= s.Overruling() || q.disowned.Len() >= quorum {
		q.OK(group.ErrDiverged)
		return
	}
	doubts := unfit.Len() >= s.Overruling() || s.Trailing().Len() >= quorum && s.StalledFor(now) >= noQuorumAfter
	if !doubts {
		q.inquest = inquest{}
	} else if q.Reached(now, q.at.Add(inquireEvery)) {
		*q.last++
		q.inquest = inquest{poll: *q.last, at: now, epoch: q.order.Next() - 1}
		q.broadcast(q.poll)
		q.Wake(now.Add(inquireEvery))
	}
}

package replica

import (
	"time"

	"quorate/internal/core/order"
)

// inquireEvery is how often a signer that doubts its history polls its peers.
const inquireEvery = time.Second

// inquiry finds out whether the group has left the signer's history, where the two are too far apart for blocks to show
// it: see [recovery.abandoned]. A poll's answers are the present word of sound peers, and say who has vetted the ledger.
//
//   - If the signer is behind, those peers serve history that doesn't follow from its head.
//   - If it is ahead, a quorum of them has had no part in its last epoch, which no sound history allows. It gives way
//     only if they have also got further with the ledger. Otherwise it may be the one newer disk among restored ones.
type inquiry struct {
	poll     Poll
	at       time.Time
	epoch    uint64    // the signer's last, when it asked
	vetted   order.Set // who has answered so
	disowned order.Set // and knows nothing of that epoch
}

func (r *running) hearInquiry(from int, index Index) {
	q := &r.inquiry
	if q.at.IsZero() || index.Poll != q.poll || index.Unsure {
		return
	}
	if q.vetted = q.vetted.With(from); index.Epoch < q.epoch && index.Mark > r.treasury.Position() {
		q.disowned = q.disowned.With(from)
	}
}

// inquire has the signer give way if its history is abandoned, and polls its peers while that may be so.
func (r *running) inquire(now time.Time) {
	q, rc, quorum := &r.inquiry, r.recovery, r.cfg.Charter.Quorum()
	unfit := r.transfer.replayer.Unfit(r.outcomes.Head())
	if (unfit&q.vetted).Len() >= rc.overruling() || q.disowned.Len() >= quorum {
		r.ok(ErrDiverged)
		return
	}
	var behind order.Set
	for peer := range r.peers.All() {
		if next := rc.peerStatuses[peer].Frontier.Next; next > 0 && next < r.order.Next() {
			behind = behind.With(peer)
		}
	}
	doubts := unfit.Len() >= rc.overruling() || behind.Len() >= quorum && r.meter.stalledFor(now) >= noQuorumAfter
	if !doubts {
		*q = inquiry{}
	} else if r.reached(now, q.at.Add(inquireEvery)) {
		*r.index.last++
		*q = inquiry{poll: *r.index.last, at: now, epoch: r.order.Next() - 1}
		for peer := range r.peers.All() {
			r.send(peer, q.poll)
		}
		r.wake(now.Add(inquireEvery))
	}
}

package node

// Every frame of a feed wakes each of the treasury's signers, so news that can wait rides with a
// block's entries, which can't.

import (
	"time"

	"quorate/internal/base/bitcoin"
)

// maxSightingRide is how long news of the mempool waits for a block. Signers start to repeat their
// work if they have seen nothing of a transaction 25 ms after they began it.
const maxSightingRide = 10 * time.Millisecond

// audience is an account's followers, and what they have yet to hear. The account's lock guards it.
type audience struct {
	followers map[*follower]bool
	blocks    []*block  // durable, and not yet shown
	announced int       // how many of the mempool's spends they have heard of
	sightAt   time.Time // when they hear of the rest at the latest; zero if there are none
	toldAt    time.Time
	alarm     *time.Timer
}

// announce has the mempool's newest spends shown. chained says that one spends an unconfirmed coin:
// the treasury is then short of coins, and its next payment may be waiting for this news.
// The caller holds a.mu.
func (n *Node) announce(a *account, now time.Time, chained bool) {
	at := now.Add(maxSightingRide)
	rides := n.Delay == 0 || len(a.blocks) > 0 && a.blocks[0].at.Before(at)
	if chained || !rides {
		at = latest(now, a.toldAt.Add(min(n.BlockInterval, maxSightingRide)))
	}
	a.sightAt = earliest(a.sightAt, at)
	n.show(a)
}

// show tells the followers what is due, and sets the alarm for the rest. The caller holds a.mu.
func (n *Node) show(a *account) {
	now := time.Now()
	for len(a.blocks) > 0 && !a.blocks[0].at.After(now) {
		b := a.blocks[0]
		a.blocks = dropFirst(a.blocks, 1)
		n.confirm(a, b)
		n.tell(a, now, b.entries)
	}
	if !a.sightAt.IsZero() && !a.sightAt.After(now) {
		n.tell(a, now, nil)
	}
	next := a.sightAt
	if len(a.blocks) > 0 {
		next = earliest(next, a.blocks[0].at)
	}
	switch {
	case next.IsZero():
	case a.alarm != nil:
		a.alarm.Reset(time.Until(next))
	default:
		a.alarm = time.AfterFunc(time.Until(next), func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			n.show(a)
		})
	}
}

// confirm makes a block the account's present.
func (n *Node) confirm(a *account, b *block) {
	var freed int64
	for _, sp := range a.mempool[:b.spends] {
		freed += sp.cost()
		delete(a.pending, sp.id)
		if sp.abandoned {
			a.abandoned--
		}
	}
	for _, at := range b.spent {
		a.coins.markSpent(at)
	}
	for _, balance := range b.balances {
		balance.book.shown = balance.totals
	}
	n.mempoolBytes.Add(-freed)
	a.totals, a.mempool = b.totals, dropFirst(a.mempool, b.spends)
	a.tip.spends, a.announced = a.tip.spends-b.spends, max(a.announced-b.spends, 0)
	for _, d := range b.deposits {
		for _, l := range d.lots {
			delete(a.pending, l.key)
		}
		close(d.confirmed)
	}
}

// tell sends the followers entries, with the news of the mempool.
func (n *Node) tell(a *account, now time.Time, entries []byte) {
	arrivals := a.mempool[a.announced:]
	a.announced, a.sightAt, a.toldAt = len(a.mempool), time.Time{}, now
	if len(a.followers) == 0 || len(arrivals)+len(entries) == 0 {
		return
	}
	room := make([]byte, 0, 32+len(arrivals)*len(bitcoin.TxID{})+len(entries))
	frames := n.appendUpdates(room, true, txIDs(arrivals), entries)
	for f := range a.followers {
		f.push(frames)
	}
}

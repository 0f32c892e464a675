package replica

import (
	"errors"
	"time"

	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
)

// ledgerGrace is how long a signer that has just started waits for the ledger before it serves
// clients without it.
const ledgerGrace = time.Second

// FollowFrom reports whether the caller should connect to the ledger's feed, and after which point.
func (r *Replica) FollowFrom() (after ledger.Point, ok bool) {
	if !r.wantsFeed() {
		return after, false
	}
	return r.follower.open(), true
}

// settled reports whether the signer has planned all that was under way when it got level. That may hold
// reports of entries which clients were told of, and the first stream must show that the ledger has them.
func (r *Replica) settled() bool {
	return r.recovery.stage >= settling && r.order.Next() > r.recovery.settledBy
}

func (r *Replica) wantsFeed() bool {
	return r.settled() && !r.behind() && r.follower.state != halted && r.follower.hasRoom()
}

// Observe takes an update of the stream. If it reports false, the caller must end the stream.
func (r *Replica) Observe(now time.Time, u ledger.Update) bool {
	if r.wantsFeed() && r.follower.observe(now, u) {
		return true
	}
	r.LedgerLost(nil)
	return false
}

// LedgerLost notes that the stream has ended, and why. Signing stops until the next one is vetted.
func (r *Replica) LedgerLost(cause error) {
	if r.state == nil {
		return
	}
	if errors.Is(cause, ledger.ErrForked) {
		r.follower.haltForked(cause)
	}
	r.follower.close()
}

// LedgerHead takes the answer to [Effects.AskHead].
func (r *Replica) LedgerHead(asked, head uint64, err error) {
	if r.state != nil {
		r.follower.takeHead(treasury.View{Epoch: asked, Head: head}, err)
	}
}

// follow matches what the feed has shown with what the order has planned.
func (r *Replica) follow(now time.Time) {
	f := r.follower
	f.unreached.note(now, r.wantsFeed() && !f.connected())
	f.match(now)
	f.recheck(now)
	if r.recovery.stage >= settling && f.vet(now) {
		r.begin(now, &call{
			view: func(now time.Time, _ *treasury.Treasury) error {
				f.judge(now)
				return nil
			},
			done: func(error) { f.barrier = nil },
		})
	}
	f.askHead(now, r.order.Next()-1)
	if f.state == halted {
		r.failCalls(r.Unavailable(now))
	}
}

// mayServe keeps a group that was restored from a backup, or whose ledger was, from answering before
// it has found out.
func (r *Replica) mayServe(now time.Time) bool {
	return r.follower.cleared || r.follower.unreached.exceeds(now, ledgerGrace)
}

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
	if !r.mode().wantsFeed() {
		return after, false
	}
	return r.running.follower.open(), true
}

// Observe takes an update of the stream. If it reports false, the caller must end the stream.
func (r *Replica) Observe(now time.Time, u ledger.Update) bool {
	if r.mode().wantsFeed() && r.running.observe(now, u) {
		return true
	}
	r.LedgerLost(nil)
	return false
}

func (r *running) observe(now time.Time, u ledger.Update) bool {
	f := r.follower
	caughtUp := f.caughtUp
	follows := f.observe(now, u)
	if f.caughtUp && !caughtUp {
		r.answerer.capMark(max(f.seen.Position, r.treasury.Position()))
	}
	return follows
}

// LedgerLost notes that the stream has ended, and why. Signing stops until the next one is vetted.
func (r *Replica) LedgerLost(cause error) {
	if r.running == nil {
		return
	}
	if errors.Is(cause, ledger.ErrForked) {
		r.running.follower.haltForked(cause)
	}
	r.running.follower.close()
}

// LedgerHead takes the answer to [Effects.AskHead].
func (r *Replica) LedgerHead(asked, head uint64, err error) {
	if r.running != nil {
		r.running.follower.takeHead(treasury.View{Epoch: asked, Head: head}, err)
	}
}

// follow matches what the feed has shown with what the order has planned.
func (r *running) follow(now time.Time) {
	f := r.follower
	f.unreached.note(now, r.readiness.wantsFeed() && !f.connected())
	if f.unstored {
		f.unstored = !r.storeNoticed(f.noticed)
	}
	f.match(now)
	f.recheck(now)
	if r.recovery.stage >= settling && f.vet(now) {
		r.calls.begin(now, &call{
			view: func(now time.Time, _ *treasury.Treasury) error {
				f.judge(now)
				return nil
			},
			done: func(error) { f.barrier = nil },
		})
	}
	f.askHead(now, r.order.Next()-1)
	if f.state == halted {
		r.calls.fail(r.readiness.unavailable(now))
	}
}

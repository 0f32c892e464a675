package replica

import (
	"errors"
	"time"

	"quorate/internal/core/group"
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
	return r.running.follower.open(), true
}

func (r *Replica) wantsFeed() bool { return r.running != nil && r.running.readiness.wantsFeed() }

// Observe takes an update of the stream. If it reports false, the caller must end the stream.
func (r *Replica) Observe(now time.Time, u ledger.Update) bool {
	if r.wantsFeed() && r.running.observe(now, u) {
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
		r.marks.capOwn(max(f.seen.Position, r.treasury.Position()))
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
		f.unstored = !r.notes.storeNoticed(f.noticed)
	}
	f.match(now)
	f.recheck(now)
	if r.standing.Stage() >= group.Settling && f.vet(now) {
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

// storeHalt begins the group's quarantine, once a quorum has derived the state that lacks the spend. Until then the
// signer may merely have diverged, and needs its peers to tell it so.
//
// A halt on a ledger with another history is not stored. The signers' own history is sound then, and every start
// finds the difference again until the ledger is put right.
func (r *running) storeHalt(time.Time) {
	unknown := r.follower.unexplained
	if _, stored := r.state.Halted(); unknown == nil || stored || r.agreement.agreed() < unknown.epoch {
		return
	}
	if r.state.Halt(unknown.id) {
		r.cfg.Log.Warn("stored the halt, which a restart won't end", "transaction", unknown.id)
	}
}

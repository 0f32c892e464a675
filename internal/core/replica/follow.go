package replica

import (
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/follow"
	"quorate/internal/core/group"
	"quorate/internal/core/ledger"
	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

// ledgerGrace is how long a signer that has just started waits for the ledger before it serves
// clients without it.
const ledgerGrace = time.Second

// factContradicted is set from any halt until the signer has vetted a ledger again.
const factContradicted store.Fact = "replica/contradicted"

// feedStatus is the follower, for a part that only reads it.
type feedStatus interface{ Status() follow.Status }

// Ranges is [treasury.Treasury.Ranges], or fails with [plan.ErrLent]. The signer must have a state.
func (r *Replica) Ranges(from int) ([]ledger.Range, error) { return r.running.ranges(from) }

func (r *running) ranges(from int) (ranges []ledger.Range, err error) {
	err = r.plan.ReadNow(func(v *plan.View) error {
		ranges, err = v.Ranges(from)
		return err
	})
	return ranges, err
}

// FollowFrom reports whether the caller should connect to the ledger's feed, and after which point.
func (r *Replica) FollowFrom() (after ledger.Point, ok bool) {
	if !r.wantsFeed() {
		return after, false
	}
	return r.running.follower.Open(), true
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
	before := r.follower.Status()
	follows := r.follower.Observe(now, u)
	if after := r.follower.Status(); after.CaughtUp && !before.CaughtUp {
		r.marks.capOwn(max(after.Seen, r.plan.Status().Position))
	}
	return follows
}

// LedgerLost notes that the stream has ended, and why. Signing stops until the next one is vetted.
func (r *Replica) LedgerLost(cause error) {
	if r.running != nil {
		r.running.follower.Lost(cause)
	}
}

// SetFeedEntries changes [Limits.FeedEntries], for the state that is loaded.
func (r *Replica) SetFeedEntries(n int) {
	if r.running != nil {
		r.running.follower.SetMaxEntries(n)
	}
}

// RefillFrom is [follow.Follower.RefillFrom].
func (r *Replica) RefillFrom() (after ledger.Point, ok bool) {
	if r.running == nil {
		return after, false
	}
	return r.running.follower.RefillFrom()
}

// Refill is [follow.Follower.Refill].
func (r *Replica) Refill(_ time.Time, u ledger.Update) bool {
	return r.running != nil && r.running.follower.Refill(u)
}

// LedgerHead takes the answer to [Effects.AskHead].
func (r *Replica) LedgerHead(asked, head uint64, err error) {
	if r.running != nil {
		r.running.follower.TakeHead(treasury.View{Epoch: asked, Head: head}, err)
	}
}

// follow matches what the feed has shown with what the order has planned.
func (r *running) follow(now time.Time) {
	if r.readiness.ended() { // the feed may show the next era's payments
		return
	}
	f := r.follower
	f.Advance(now, r.readiness.wantsFeed())
	if r.standing.Stage() >= group.Settling && f.Vet(now) {
		r.calls.begin(now, &call{
			view: func(now time.Time) error {
				f.BarrierPassed(now)
				return nil
			},
			done: func(error) { f.BarrierEnded() },
		})
	}
	if f.AsksHead(now) {
		r.out.AskHead = r.order.Next() - 1
	}
	if q := r.askIncoming(now); q.Below > 0 {
		r.out.AskIncoming = q
	}
	if f.Status().Halted() {
		r.calls.fail(r.readiness.unavailable(now))
	}
}

// noteContradiction keeps [factContradicted].
func (r *running) noteContradiction(time.Time) {
	switch feed, noted := r.follower.Status(), &r.readiness.contradicted; {
	case feed.Halted() && !*noted:
		*noted = r.OK(r.notes.facts.Put(store.Changes{factContradicted: {}}))
	case !feed.Halted() && feed.Cleared && *noted:
		*noted = !r.OK(r.notes.facts.Put(store.Changes{factContradicted: nil}))
	}
}

// storeHalt begins the group's quarantine, once a quorum has derived the state that lacks the spend. Until then the
// signer may merely have diverged, and needs its peers to tell it so.
//
// A halt on a ledger with another history is not stored. The signers' own history is sound then, and every start
// finds the difference again until the ledger is put right.
func (r *running) storeHalt(time.Time) {
	unknown := r.follower.Status().Unexplained
	if _, stored := r.state.Halted(); unknown == nil || stored || r.agreement.agreed() < unknown.Epoch {
		return
	}
	if r.state.Halt(unknown.TxID) {
		r.cfg.Log.Warn("stored the halt, which a restart won't end", "transaction", unknown.TxID)
	}
}

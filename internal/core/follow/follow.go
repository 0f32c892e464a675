// Package follow is a signer's one follower of the ledger. It reads the feed, checks it against what the order has
// planned, and turns it into news for the signer's blocks. The feed names transactions, and news names templates.
//
// A [Follower] is a plain state machine, which reaches the signer only through its [Config]. Its owner
//   - carries a stream: [Follower.Open], [Follower.Observe] and [Follower.Lost], and a second one in refill.go;
//   - gives it each epoch, with [Follower.Planned];
//   - calls [Follower.Advance], [Follower.Vet] and [Follower.AsksHead] in each turn;
//   - fills each block with [Follower.TakeNews], and later says what became of that block;
//   - signs only while [Status.Vetted].
package follow

import (
	"iter"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/plan"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
)

// Config is all that a follower knows of the signer.
type Config struct {
	MaxEntries int // kept and not yet applied
	Signing    Signing
	Turn       Turn

	// Status and Flights are those of the plan after its last epoch. Ranges is [treasury.Treasury.Ranges]. It may
	// fail for a while, but not during [Follower.BarrierPassed] unless the disk does.
	Status  func() *plan.Status
	Flights *treasury.Flights
	Ranges  func(from int) ([]ledger.Range, error)

	// Attest is given each entry once its spends are known, and returns what receipts say of it.
	Attest func(now time.Time, position uint64, templates []uint64) receipt.Hash
	// Carries says whether the signer's block must have a report whole: see brief.go.
	Carries func(*treasury.Report) bool
	// Recognised, unless it is nil, is given each spend in the mempool that is a template in flight.
	Recognised func(bitcoin.TxID)
	// EndStream has the present stream ended, if there is one.
	EndStream func()
	// Store makes a point durable, and reports whether it did. Noticed is the last one from before the start.
	Store   func(Noticed) bool
	Noticed Noticed
}

// Signing gets templates to the ledger. The follower says which are owed to it.
type Signing interface {
	Plan(now time.Time, owed iter.Seq2[uint64, *bitcoin.Template])
	Seen(number uint64) // it is no longer owed
	Reset()             // nothing is known to be
}

// Turn is the signer's present turn.
type Turn interface {
	Wake(at time.Time)
	Reached(now, at time.Time) bool // otherwise it wakes the signer then
	Err() error                     // the signer's fatal error, if any
}

// New returns a follower with no stream.
func New(cfg Config) *Follower { return &Follower{cfg: cfg, noticed: cfg.Noticed} }

// Advance matches what the feed has shown with what the order has planned. wanted says whether the signer wants a stream.
func (f *Follower) Advance(now time.Time, wanted bool) {
	if !wanted || f.connected() && f.behind == nil && f.watched.stray == nil {
		f.unreached = time.Time{}
	} else if f.unreached.IsZero() {
		f.unreached = now
	}
	if f.unstored {
		f.unstored = !f.cfg.Store(f.noticed)
	}
	f.match(now)
	f.translateBlocks()
	f.recheck(now)
}

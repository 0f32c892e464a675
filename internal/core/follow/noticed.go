package follow

import (
	"errors"
	"fmt"

	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
)

// Noticed is a point that the ledger must still have after a restart.
type Noticed struct {
	ledger.Point
	Paid []treasury.Span // the templates that the entries up to it confirm, and the order had not; nil if unknown
}

// HasReports reports whether the follower has read entries that the order has yet to apply, and knows their spends.
func (f *Follower) HasReports() bool { return len(f.reports) > 0 }

// Notice stores the point of the last report that confirms a template, so that the signer may attest it before any block
// has. It goes no further, so that all it tells a client is about payments: see [Follower.superseded].
func (f *Follower) Notice() (position uint64, ok bool) {
	last := f.lastPaid(f.point.Position)
	return last.Position, last.Paid != nil && f.cfg.Store(last)
}

// lastPaid returns the point of the last report up to a position that confirms a template, or zero.
func (f *Follower) lastPaid(upTo uint64) (last Noticed) {
	for i := range f.reports {
		if r := &f.reports[i]; r.Position <= upTo && len(r.Confirmed) > 0 {
			last = Noticed{ledger.Point{Position: r.Position, Hash: r.Hash}, append(last.Paid, r.Confirmed...)}
		}
	}
	return last
}

// Name is what an operator gives to have the signer forget the point.
func (p Noticed) Name() string { return fmt.Sprintf("%d-%x", p.Position, p.Hash[:8]) }

// superseded reports whether the order has confirmed every payment that the notice attested. A ledger that has the
// applied point then has them all, even if the notice was read from another. The peers' word would not do:
// those that attested the same may be down or lying, or have done so in blocks too few to be applied.
func (f *Follower) superseded(p Noticed) bool {
	for n := range numbers(p.Paid...) {
		if !f.cfg.Flights.Confirmed(n) {
			return false
		}
	}
	return p.Paid != nil && f.cfg.Status().LedgerHash != noHash
}

// passNoticed takes the entry at the noticed position.
func (f *Follower) passNoticed(e ledger.Entry) {
	if f.noticed.Hash == noHash {
		f.noticed.Point, f.unstored = e.Point(), true
	} else if err := f.noticed.CheckAgainst(e, f.terms); err != nil {
		f.haltOnNoticed(err)
	}
}

// reachesNoticed judges a stream that is current. If that ends short of the noticed point, the signer waits for
// a node that may lag, and halts on any other.
func (f *Follower) reachesNoticed() bool {
	if f.behind = nil; f.seen.Position >= f.noticed.Position || f.starved > 0 {
		return true
	}
	if err := f.noticed.CheckAgainst(ledger.Entry{Position: f.seen.Position}, f.terms); errors.Is(err, ledger.ErrBehind) {
		f.behind = err
	} else {
		f.haltOnNoticed(err)
	}
	return false
}

func (f *Follower) haltOnNoticed(err error) {
	if f.noticed.Position <= f.cfg.Status().Position {
		f.haltForked(err)
		return
	}
	f.halt(fmt.Sprintf("%v: before its start this signer read a payment there, ahead of its group. Either it followed another "+
		"ledger node then, or this one was restored from a backup, so confirmed payments may be undone (point %s)", err, f.noticed.Name()))
}

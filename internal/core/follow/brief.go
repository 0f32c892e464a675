package follow

import (
	"slices"

	"quorate/internal/core/treasury"
)

// A signer that makes a brief report relies on another for the whole one. If the order stops short of that entry,
// it reports all again, whole. It goes on so for a while, since the other signer may fail again.
const (
	briefPatience  = 12  // blocks
	wholePositions = 256 // after that
)

// briefs tracks the signer's brief reports.
type briefs struct {
	positions  []uint64 // ascending; those that the order has applied are dropped before each block
	applied    uint64   // the order's position at the signer's last block
	waited     int      // blocks in a row at that position, while it is before last
	wholeUntil uint64   // a position
}

// after returns the positions of those past one.
func (b *briefs) after(position uint64) []uint64 {
	i, _ := slices.BinarySearch(b.positions, position+1)
	return b.positions[i:]
}

// Attestable returns the last position that the signer's next block may attest, and the pledge that it must then carry.
//
// Once a client has heard of a payment, its status must not go back, even if all signers restart and the ledger has lost it.
// Whole reports see to that, since the blocks that attested the payment suffice to apply it. Past a brief report they don't.
// The block then pledges the payment's point: after a restart, its author halts unless the ledger has that.
func (f *Follower) Attestable() (position uint64, pledge Noticed) {
	applied, whole := f.cfg.Status().Position, f.reported
	if open := f.briefs.after(applied); len(open) > 0 {
		whole = min(whole, open[0]-1)
	}
	position = max(applied, whole)
	if f.state != vetted { // a pledge must not be replaced before the ledger has shown it
		return position, f.pledge
	}
	if f.pledge.Position <= applied {
		f.pledge = Noticed{}
	}
	if position < f.reported {
		paid := f.lastPaid(f.reported)
		if paid.Position > max(position, f.pledge.Position) {
			f.pledge = paid
		}
		position = max(position, paid.Position)
	}
	return position, f.pledge
}

// Recall takes the pledge of the signer's latest block, or a stored one. Only those from before the first stream count.
func (f *Follower) Recall(pledge Noticed) {
	if !f.opened {
		f.pledge = pledge
	}
}

// Adopt takes a pledge that an honest peer made before its restart. If the feed hasn't come so far, a new stream
// checks it: the present one may merely be late.
func (f *Follower) Adopt(pledge Noticed) {
	if f.state != halted && pledge.Position > max(f.seen.Position, f.noticed.Position, f.cfg.Status().Position) && !f.superseded(pledge) {
		f.noticed = pledge
		f.cfg.EndStream()
		f.close()
	}
}

// awaitsWhole reports whether rounds must go on, so that a missing whole report is noticed.
func (f *Follower) awaitsWhole() bool { return len(f.briefs.after(f.cfg.Status().Position)) > 0 }

// checkBriefs comes before each of the signer's blocks.
func (f *Follower) checkBriefs() {
	b, applied := &f.briefs, f.cfg.Status().Position
	if b.positions = b.after(applied); len(b.positions) == 0 || applied != b.applied {
		b.applied, b.waited = applied, 0
	} else if b.waited++; b.waited == briefPatience {
		*b, f.reported = briefs{wholeUntil: slices.Max(b.positions) + wholePositions}, 0
	}
}

// abridge returns a report as the signer's block should have it, after so many others.
//
// A block has many only after an outage. The plan would drop a lone whole report that far ahead, and all confirmations
// would then wait out [briefPatience]. So those go whole, and the next block's too.
func (f *Follower) abridge(whole treasury.Report, after int) treasury.Report {
	if after >= treasury.BriefReach/2 {
		f.briefs.wholeUntil = max(f.briefs.wholeUntil, whole.Position+treasury.BriefReach)
	}
	if whole.Position <= f.briefs.wholeUntil || f.cfg.Carries(&whole) {
		return whole
	}
	if i, again := slices.BinarySearch(f.briefs.positions, whole.Position); !again {
		f.briefs.positions = slices.Insert(f.briefs.positions, i, whole.Position)
	}
	return whole.Brief()
}

package follow

import "quorate/internal/core/treasury"

// A signer that makes a brief report relies on another for the whole one. If the order stops short of that entry,
// it reports all again, whole. It goes on so for a while, since the other signer may fail again.
const (
	briefPatience  = 12  // blocks
	wholePositions = 256 // after that
)

// briefs tracks the signer's brief reports.
type briefs struct {
	last       uint64 // the position of the latest
	applied    uint64 // the order's position at the signer's last block
	waited     int    // blocks in a row at that position, while it is before last
	wholeUntil uint64 // a position
}

// awaitsWhole reports whether rounds must go on, so that a missing whole report is noticed.
func (f *Follower) awaitsWhole() bool { return f.briefs.last > f.cfg.Plan.Position() }

// checkBriefs comes before each of the signer's blocks.
func (f *Follower) checkBriefs() {
	b, applied := &f.briefs, f.cfg.Plan.Position()
	if !f.awaitsWhole() || applied != b.applied {
		b.applied, b.waited = applied, 0
	} else if b.waited++; b.waited == briefPatience {
		*b, f.reported = briefs{wholeUntil: b.last + wholePositions}, 0
	}
}

// abridge returns a report as the signer's block should have it.
func (f *Follower) abridge(whole treasury.Report) treasury.Report {
	if whole.Position <= f.briefs.wholeUntil || f.cfg.Carries(&whole) {
		return whole
	}
	f.briefs.last = max(f.briefs.last, whole.Position)
	return whole.Brief()
}

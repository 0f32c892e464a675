package follow

import (
	"slices"

	"quorate/internal/core/treasury"
)

// translateBlocks turns what the node has in its latest blocks into news, once every spend in them is known.
// A template that was left out would pass for unmined, and might get a child that it doesn't need.
func (f *Follower) translateBlocks() {
	if f.unread == nil || !f.connected() {
		return
	}
	var mined []uint64
	known := len(f.entries) == 0 && f.point == f.seen
	for _, id := range f.unread.Mined {
		if n, inFlight := f.cfg.Flights.TemplateByID(id); inFlight {
			mined = append(mined, n)
		} else if _, unknown := f.unknownSpends[id]; unknown {
			known = false
			break
		}
	}
	if !known {
		return
	}
	for _, report := range f.reports {
		mined = slices.AppendSeq(mined, numbers(report.Confirmed...))
	}
	slices.Sort(mined)
	b := &treasury.Blocks{Tip: f.unread.Tip, Searched: f.unread.Searched}
	for _, n := range slices.Compact(mined) {
		b.Mined = treasury.AddToSpans(b.Mined, n)
	}
	b.Mined = b.Mined[:min(len(b.Mined), treasury.MaxSpans)]
	f.unread, f.blocks, f.blocksSent = nil, b, false
}

package sim

import (
	"time"

	"quorate/internal/core/plan"
)

// In the million seeds from firstLateReads on, reads of the plan run late and in any order, as they may once they have
// left the signer's loop. So they do in each range. The other seeds are on record, and must draw what they did.
const firstLateReads = 79_000_000

func (w *world) readsLate() bool { return w.Seed%1e9/1e6 == firstLateReads/1e6 }

// readSchedule delays most reads by less than a round, and some by several epochs.
func (p *process) readSchedule() plan.Schedule {
	w := p.w
	if !w.readsLate() {
		return nil
	}
	return func(run func(time.Time)) {
		delay, asked := w.upTo(w.net.hop), p.epoch()
		if w.oneIn(8) {
			delay = w.upTo(4*w.net.hop + 40*time.Millisecond)
		}
		p.after(delay, func(now time.Time) {
			if p.replica.Status() == nil {
				w.count("plan: state dropped before a read")
			} else if p.epoch() > asked {
				w.count("plan: read saw a later epoch")
			}
			run(now)
		})
	}
}

// epoch returns the last that the process has applied, or 0 while it has no state.
func (p *process) epoch() uint64 {
	if p.replica == nil || p.replica.Status() == nil {
		return 0
	}
	return p.replica.Status().First.Summary.Epoch
}

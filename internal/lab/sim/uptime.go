package sim

import (
	"slices"
	"time"

	"quorate/internal/base/uptime"
)

// reboots reports whether each start of a signer is a new boot of its host. Its waits then gain nothing while it is down.
func (w *world) reboots() bool { return w.Seed/11%3 == 2 }

func (p *process) uptime() uptime.Reading {
	boot := uint32(1 + p.index)
	if p.w.reboots() {
		boot += uint32(p.life) << 8
	}
	return uptime.Reading{Boot: boot, Millis: p.w.now.Milliseconds() + int64(boot)}
}

// waitError returns by how much a review or the volume's window may be off in real time. Setting a clock matters
// only under an earlier plan.
func (w *world) waitError() time.Duration {
	if w.upgrades() {
		return w.check.clockSteps
	}
	return 0
}

// mayTie reports whether the honest signers can disagree on whether a window has passed. Setting a clock matters only under
// an earlier plan, and a seat that changes counts as rebooted.
func (w *world) mayTie() bool {
	return w.waitError() > 0 || w.group.Committee.HasRetired() || w.reboots() && slices.ContainsFunc(w.nodes, func(n *node) bool { return n.starts > 1 })
}

package sim

import (
	"time"

	"quorate/internal/base/uptime"
)

// reboots reports whether each start of a signer is a new boot of its host. Only the wall clock then spans its restarts.
func (w *world) reboots() bool { return w.Seed/11%3 == 2 }

func (p *process) uptime() uptime.Reading {
	boot := uint32(1 + p.index)
	if p.w.reboots() {
		boot += uint32(p.life) << 8
	}
	return uptime.Reading{Boot: boot, Millis: p.w.now.Milliseconds() + int64(boot)}
}

// waitError returns by how much a review or the volume's window may be off in real time. Setting a clock matters
// only during a reboot, or under an earlier plan.
func (w *world) waitError() time.Duration {
	if w.reboots() || w.upgrades() {
		return w.check.clockSteps
	}
	return 0
}

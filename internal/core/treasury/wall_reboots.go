package treasury

import (
	"slices"

	"quorate/internal/core/treasury/rules"
)

// Plan 6 measures a reboot by the wall clock. That may have come back fast, so whatever it is set back by later is taken
// off again. What it is set ahead by ends no wait, but keeps the member from backing a refusal.

// gainSince returns how much time passed between two of a member's stamps, by the wall clock if need be.
func (s stamp) gainSince(last stamp) int64 {
	gain, sameBoot := s.uptime.Since(last.uptime)
	if !sameBoot {
		gain = s.clock - last.clock
	}
	return min(max(gain, 0), maxGain)
}

func (s *steady) advanceAcrossReboots(member int, next stamp) {
	last, from, reboots := s.stamps[member], s.clocks[member], s.reboots[member]
	gain := next.gainSince(last)
	s.stamps[member], s.clocks[member] = next, from+gain
	step, rebooted := next.clock-last.clock-gain, last.uptime.Boot != 0 && next.uptime.Boot != last.uptime.Boot
	if rebooted {
		reboots = append(slices.Clip(reboots[max(len(reboots)+1-keptReboots, 0):]), rules.Reboot{From: from, To: from + gain})
	}
	switch n := len(reboots); {
	case from+gain >= steadyRange:
		s.clocks[member], reboots = 0, nil
	case step <= -slightStep:
		reboots = undo(slices.Clone(reboots), -max(step, -maxGain))
	case step >= slightStep && n > 0:
		reboots = slices.Clone(reboots)
		reboots[n-1].Missed = min(reboots[n-1].Missed+min(step, maxGain), maxGain)
	case !rebooted:
		return
	}
	s.setReboots(member, reboots)
}

// undo takes up to so many milliseconds off the reboots, the latest first.
func undo(reboots []rules.Reboot, millis int64) []rules.Reboot {
	for i, r := range slices.Backward(reboots) {
		more := min(millis, r.To-r.From-r.Undone)
		reboots[i].Undone, millis = r.Undone+more, millis-more
	}
	return reboots
}

// disownReboots comes at the end of plan 6. No later plan learns that a wall clock was wrong, so the waits that are open
// lose what they have gained by those clocks.
func (s *steady) disownReboots() {
	for member, reboots := range s.reboots {
		reboots = slices.Clone(reboots)
		for i, r := range reboots {
			reboots[i] = rules.Reboot{From: r.From, To: r.To, Undone: r.To - r.From}
		}
		s.setReboots(member, reboots)
	}
}

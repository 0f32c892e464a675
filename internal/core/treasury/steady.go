package treasury

import (
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/uptime"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
)

// From plan 6 on, a review's wait and the volume's window go by steady clocks. No wait ends early:
//
//  1. A member's steady clock gains what its host's uptime gains between its blocks. Setting the time doesn't move it.
//  2. A wait starts from every member's last reading, once a quorum has voted on the epoch that caused it.
//  3. A vote comes with a reading, so that quorum's readings are later than the cause.
//  4. The wait is over once a quorum has each gained its length.
//  5. The two quorums share an honest member, so that much time has truly passed.
//
// The others' readings may be older, so they only finish sooner, and any quorum ends a wait on time.
// Only the wall clock spans a reboot. If it is also stepped then, that member's gain is off by the step.

// A liar's clock gains at most maxGain, some centuries, in a block. At steadyRange it begins again from 0. Were it to stop
// there, the member would end no wait once it is honest again.
const maxGain, steadyRange = 1 << 43, 1 << 62

// A stamp is what a block says of the time.
type stamp struct {
	round  uint64
	clock  int64
	uptime uptime.Reading
}

// gainSince returns how much time passed between two of a member's stamps.
func (s stamp) gainSince(last stamp) int64 {
	gain, sameBoot := s.uptime.Since(last.uptime)
	if !sameBoot {
		gain = s.clock - last.clock
	}
	return min(max(gain, 0), maxGain)
}

// steady has each member's steady clock, and the stamp at which it read so. It is empty until the first epoch of plan 6.
type steady struct {
	clocks rules.Clocks
	stamps []stamp
}

// observe takes in an epoch's stamps. The steady clocks begin at the last wall clocks, so the waits of plan 5 run on.
func (s *steady) observe(in []Input, walls []int64) {
	for _, clock := range walls[len(s.clocks):] {
		s.clocks, s.stamps = append(s.clocks, min(max(clock, 0), maxGain)), append(s.stamps, stamp{clock: clock})
	}
	for _, block := range in {
		last, next := &s.stamps[block.Author], stamp{block.Round, block.Payload.Clock, block.Payload.Uptime}
		if next.round >= last.round { // liars can have an honest block ordered after a later one
			s.clocks[block.Author] = (s.clocks[block.Author] + next.gainSince(*last)) % steadyRange
			*last = next
		}
	}
}

// ownClocks returns the last readings by which the members time a wait. The caller must not keep or change them.
func (g *agreement) ownClocks() rules.Clocks {
	if len(g.steady.clocks) == 0 {
		return g.market.clocks
	}
	return g.steady.clocks
}

// ownClocksAt guesses what they read at a time, which may be after an idle spell. It is for reads only.
func (g *agreement) ownClocksAt(time int64) rules.Clocks {
	clocks := slices.Clone(g.ownClocks())
	for member := range clocks {
		clocks[member] += max(time-g.market.now, 0)
	}
	return clocks
}

// start returns the start of a wait whose cause is committed.
func (g *agreement) start() rules.Start {
	if !g.since(6) {
		return rules.WallStart(g.votersTime(), g.clocksOf(g.voted))
	}
	return rules.SteadyStart(g.votersTime(), slices.Clone(g.ownClocks()))
}

// TakesUptime reports whether blocks should have a [Payload.Uptime]. An earlier program would take it for news, and never rest.
func (t *Treasury) TakesUptime() bool { return t.group().gate.agreed >= 6 }

// A ClockSetting says how a host's wall clock is set.
type ClockSetting struct {
	boot   uint32
	booted int64 // when that was, by the wall clock
}

// SettingOf returns the setting under which the two clocks read so.
func SettingOf(clock int64, up uptime.Reading) ClockSetting {
	return ClockSetting{up.Boot, clock - up.Millis}
}

// Near reports whether no reboot lies between two settings, and no step that matters.
func (s ClockSetting) Near(other ClockSetting) bool {
	const slightStep = 5000
	return s.boot == other.boot && max(s.booted-other.booted, other.booted-s.booted) < slightStep
}

// ClockSetting returns that of a member's last ordered block. Its next reboot is measured from that block, so the
// member must make another if its clock has been set since.
func (t *Treasury) ClockSetting(member int) ClockSetting {
	stamps := t.group().steady.stamps
	if len(stamps) == 0 {
		return ClockSetting{}
	}
	return SettingOf(stamps[member].clock, stamps[member].uptime)
}

var steadyKey = paged.Key{Space: spaceBacklog, Part: partSteady}

func (s *steady) save(store *paged.Store) {
	var page []byte
	for member, last := range s.stamps {
		page = appendNumbers(page, uint64(s.clocks[member]), last.round, uint64(last.clock), uint64(last.uptime.Boot), uint64(last.uptime.Millis))
	}
	if page != nil {
		store.Set(steadyKey, page)
	}
}

func (s *steady) load(store *paged.Store, members int) {
	store.ReadIfAny(steadyKey, func(r *codec.Reader) {
		for range members {
			s.clocks = append(s.clocks, int64(r.Int(steadyRange)))
			s.stamps = append(s.stamps, stamp{r.Uvarint(), int64(r.Uvarint()), uptime.Reading{Boot: uint32(r.Uvarint()), Millis: int64(r.Uvarint())}})
		}
	})
}

package treasury

import (
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/uptime"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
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
//
// Only the wall clock spans a reboot, and it may come back fast or slow. So from plan 7 on, a reboot gains no time, and
// readings.go keeps the time that it loses short. Plan 6 went by the wall clock: see wall_reboots.go.
//
// Uptime also misses the time for which a virtual machine is frozen. So a steady clock knows only the least that has
// passed. It can end a wait, but can't show that one is still open: see short_volume.go.

// A liar's clock gains at most maxGain, some centuries, in a block. At steadyRange it begins again from 0. Were it to stop
// there, the member would end no wait once it is honest again.
const maxGain, steadyRange = 1 << 43, 1 << 62

// keptReboots is how many are kept for each member: one a day outlasts the longest review.
const keptReboots = 64

// slightStep is the least step of a wall clock, in milliseconds, since the two clocks aren't read at once.
const slightStep = 5000

// A stamp is what a block says of the time.
type stamp struct {
	round  uint64
	clock  int64
	uptime uptime.Reading
}

// uptimeSince returns how much time passed between two of a member's stamps, or 0 if its uptime doesn't span
// them. A member that has yet to show an uptime, as after plan 5, has only its wall clock.
func (s stamp) uptimeSince(last stamp) int64 {
	if last.uptime.Boot == 0 {
		return s.gainSince(last)
	}
	gain, sameBoot := s.uptime.Since(last.uptime)
	if !sameBoot {
		return 0
	}
	return min(max(gain, 0), maxGain)
}

// steady has each member's steady clock, and the stamp at which it read so. It is empty until the first epoch of plan 6.
type steady struct {
	clocks  rules.Clocks
	stamps  []stamp
	reboots [][]rules.Reboot `state:"shared"` // never changed, only replaced

	began uint64       // that epoch
	first rules.Clocks `state:"shared"` // the clocks before it
}

// observe takes in an epoch's stamps. The steady clocks begin at the last wall clocks, so the waits of plan 5 run on.
func (s *steady) observe(epoch uint64, in []Input, walls []int64, advance func(member int, next stamp)) {
	for _, clock := range walls[len(s.clocks):] {
		s.clocks, s.stamps = append(s.clocks, min(max(clock, 0), maxGain)), append(s.stamps, stamp{clock: clock})
		s.reboots = append(slices.Clip(s.reboots), nil)
	}
	if s.began == 0 {
		s.began, s.first = epoch, slices.Clone(s.clocks)
	}
	for _, block := range in {
		if block.Round >= s.stamps[block.Author].round { // liars can have an honest block ordered after a later one
			advance(block.Author, stamp{block.Round, block.Payload.Clock, block.Payload.Uptime})
		}
	}
}

// observeUptimes moves the steady clocks by the rule of the present plan.
func (g *agreement) observeUptimes(in []Input) {
	advance := g.steady.advanceAcrossReboots
	if g.has(uptimeOnly) {
		advance = g.steady.advance
	}
	g.steady.observe(g.epoch, in, g.market.clocks, advance)
}

func (s *steady) advance(member int, next stamp) {
	s.clocks[member] += next.uptimeSince(s.stamps[member])
	s.stamps[member] = next
	if s.clocks[member] >= steadyRange {
		s.clocks[member] = 0
		s.setReboots(member, nil)
	}
}

func (s *steady) setReboots(member int, reboots []rules.Reboot) {
	s.reboots = slices.Clone(s.reboots)
	s.reboots[member] = reboots
}

// steadyReading is a member's steady clock as of its last ordered block.
type steadyReading struct {
	clock      int64
	stamp      stamp
	uptimeOnly bool
}

func (g *agreement) steadyReading(member int) steadyReading {
	return steadyReading{g.steady.clocks[member], g.steady.stamps[member], g.has(uptimeOnly)}
}

// after returns what the clock would read after a block with these clocks.
func (r steadyReading) after(now time.Time, up uptime.Reading) int64 {
	next := stamp{clock: now.UnixMilli(), uptime: up}
	if !r.uptimeOnly {
		return r.clock + next.gainSince(r.stamp)
	}
	return r.clock + next.uptimeSince(r.stamp)
}

// ownClocks returns the last readings by which the members time a wait. The caller must not keep or change them.
func (g *agreement) ownClocks() rules.Now {
	if len(g.steady.clocks) == 0 {
		return rules.Now{Clocks: g.market.clocks}
	}
	return rules.Now{Clocks: g.steady.clocks, Reboots: g.steady.reboots}
}

// ownClocksAt returns a copy. For a time after the group's, as in an idle spell, that is a guess which only reads may use.
func (g *agreement) ownClocksAt(time int64) rules.Now {
	now, idle := g.ownClocks(), max(time-g.lastHeardBy(time), 0)
	now.Clocks = slices.Clone(now.Clocks)
	for member := range now.Clocks {
		now.Clocks[member] += idle
	}
	return now
}

// lastHeardBy returns when the last epoch was, by a wall clock that now shows a time. The group's time is no later, and
// one slow clock can hold it back.
func (g *agreement) lastHeardBy(time int64) (last int64) {
	for _, clock := range g.market.clocks {
		if clock <= time {
			last = max(last, clock)
		}
	}
	return max(min(last, charter.NthHighest(g.market.clocks, g.charter.WeakQuorum())), g.market.now)
}

// start returns the start of a wait whose cause is committed.
func (g *agreement) start() rules.Start {
	if !g.since(6) {
		return rules.WallStart(g.votersTime(), g.clocksOf(g.voted).Clocks)
	}
	return rules.SteadyStart(g.votersTime(), slices.Clone(g.ownClocks().Clocks))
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
	return s.boot == other.boot && max(s.booted-other.booted, other.booted-s.booted) < slightStep
}

// ClockSetting returns that of a member's last ordered block. The member must make another after a reboot, to count time
// again. Plan 6 measures its next reboot from that block, so it must also if its clock has been set since.
func (t *Treasury) ClockSetting(member int) (_ ClockSetting, round uint64) {
	stamps := t.group().steady.stamps
	if len(stamps) == 0 {
		return ClockSetting{}, 0
	}
	return SettingOf(stamps[member].clock, stamps[member].uptime), stamps[member].round
}

var steadyKey = paged.Key{Space: spaceBacklog, Part: partSteady}

func (s *steady) save(store *paged.Store) {
	var page []byte
	for member, last := range s.stamps {
		page = appendNumbers(page, uint64(s.clocks[member]), last.round, uint64(last.clock), uint64(last.uptime.Boot), uint64(last.uptime.Millis))
		page = codec.AppendInt(page, len(s.reboots[member]))
		for _, r := range s.reboots[member] {
			page = appendNumbers(page, uint64(r.From), uint64(r.To), uint64(r.Undone), uint64(r.Missed))
		}
	}
	if page != nil {
		store.Set(steadyKey, s.first.Append(appendNumbers(page, s.began)))
	}
}

func (s *steady) load(store *paged.Store, members int) {
	store.ReadIfAny(steadyKey, func(r *codec.Reader) {
		for range members {
			s.clocks = append(s.clocks, int64(r.Int(steadyRange)))
			s.stamps = append(s.stamps, stamp{r.Uvarint(), int64(r.Uvarint()), uptime.Reading{Boot: uint32(r.Uvarint()), Millis: int64(r.Uvarint())}})
			s.reboots = append(s.reboots, readList(r, keptReboots, 4, func(r *codec.Reader) rules.Reboot {
				return rules.Reboot{From: int64(r.Uvarint()), To: int64(r.Uvarint()), Undone: int64(r.Uvarint()), Missed: int64(r.Uvarint())}
			}))
		}
		s.began, s.first = r.Uvarint(), rules.ReadClocks(r, members)
	})
}

package plan

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

// Version is the latest rules that this program can plan by.
//
// An epoch must give the same templates whichever program applies it, however much later. So the
// rules change only at an epoch that the order names, from those that the charter names on.
// To change what an epoch derives: raise Version, keep the old behaviour under the old number, set
// up new state in [Treasury.adoptRules], and record the new rules' golden history.
const Version = 4

const (
	maxVersion = charter.MaxPlanVersion
	// A member is silent once none of its blocks was ordered for this many epochs.
	silentEpochs = 64
	// maxHold is how long a member can keep the group on the rules that its program knows.
	maxHold = 24 * time.Hour
)

// ErrUpgrade is wrapped by the error for rules or a stored format that are newer than this program.
var ErrUpgrade = errors.New("upgrade this signer's program")

// gate decides when the rules change. Programs that know only rules 1 don't keep it, so under
// those rules their payloads leave it as it starts.
type gate struct {
	version int      // the rules of the last epoch
	agreed  int      // the rules of the next
	speaks  []int64  // by member: what its latest payload said
	heard   []uint64 // by member: the epoch of that payload
	held    bool     // a quorum knows later rules, and waits for another member
	since   int64    // from when
}

func newGate(members int) gate {
	return gate{version: 1, agreed: 1, speaks: slices.Repeat([]int64{1}, members), heard: make([]uint64, members)}
}

// Version returns the rules under which the last epoch was planned.
func (t *Treasury) Version() int { return t.gate.version }

// NextVersion returns the rules under which the next epoch will be planned.
func (t *Treasury) NextVersion() int { return t.gate.agreed }

// Speaks returns the latest rules that a member's program knows, by its last ordered block.
func (t *Treasury) Speaks(member int) int { return int(t.gate.speaks[member]) }

func (g *gate) observe(epoch uint64, in []Input) {
	for _, block := range in {
		g.speaks[block.Author] = int64(max(block.Payload.Speaks, 1))
		if block.Payload.Speaks > 1 || g.version > 1 {
			g.heard[block.Author] = epoch
		}
	}
}

func (g *gate) silent(member int, epoch uint64) bool { return epoch-g.heard[member] >= silentEpochs }

// agree settles the next epoch's rules.
//
// A quorum can include liars, who would then leave too few upgraded signers to go on. So it waits
// for the members that are still at work with an older program, but not for ever.
func (g *gate) agree(c *charter.Charter, epoch uint64, now int64) {
	known := charter.NthHighest(g.speaks, c.Quorum())
	awaited := g.awaits(c, epoch, func(int) bool { return true })
	if !g.held || g.since > now {
		g.since = now
	}
	g.held = int(known) > g.version && !g.overruled() && awaited && now-g.since < maxHold.Milliseconds()
	if !g.held {
		g.agreed, g.since = max(g.version, int(known)), 0
	}
}

// awaits reports whether some of the chosen members are at work with a program that lacks the rules which a quorum knows.
func (g *gate) awaits(c *charter.Charter, epoch uint64, chosen func(member int) bool) bool {
	if g.version < 2 && g.mayOverrule(c) { // no later program serves under rules 1, so that wait would be a stall
		return false
	}
	known := charter.NthHighest(g.speaks, c.Quorum())
	for member, speaks := range g.speaks {
		if speaks > 1 && speaks < known && !g.silent(member, epoch) && chosen(member) {
			return true
		}
	}
	return false
}

// mayOverrule reports whether a quorum knows rules 4, and only waits for members with older programs.
// An epoch that would then pay an id twice, or pay a removed key's request, does not, and ends the wait.
// Those members derive another outcome. They are too few to commit it, even with the liars.
func (g *gate) mayOverrule(c *charter.Charter) bool {
	return g.version < 4 && charter.NthHighest(g.speaks, c.Quorum()) >= 4
}

func (g *gate) overrule()       { g.agreed = 4 }
func (g *gate) overruled() bool { return g.agreed > g.version }

// check fails if the next epoch's rules are unknown.
func (g *gate) check() error {
	if g.agreed > Version {
		return fmt.Errorf("the group has moved to rules %d, and this program knows only rules %d: %w", g.agreed, Version, ErrUpgrade)
	}
	return nil
}

// adoptRules begins an epoch under the rules that the one before agreed on.
func (t *Treasury) adoptRules() {
	g := &t.gate
	if g.version == g.agreed {
		return
	}
	if g.version < 2 && !t.charter.IsSuccessor() {
		t.logOutcomes(t.chain.marks[0].requests, t.records.count)
	}
	t.upgradeNames(g.agreed)
	g.version = g.agreed
	t.transcript = codec.AppendInt(append(t.transcript, noteRules), g.version)
	t.holdUnlisted()
}

// upgradeNames takes the requesters' names and keys from the rules in force to later ones. A successor's
// were set up when it was founded, but only from rules 4 on does it hand on its predecessor's address.
func (t *Treasury) upgradeNames(to int) {
	if t.charter.IsSuccessor() {
		if to >= 4 {
			t.rules.TraceAncestors()
		}
		return
	}
	if t.gate.version < 2 {
		t.rules.Upgrade(t.records.count)
	}
	if t.gate.version < 3 && to >= 3 {
		t.rules.ClosePast()
	}
}

func (g *gate) append(dst []byte) []byte {
	for member, speaks := range g.speaks {
		dst = appendNumbers(dst, uint64(speaks), g.heard[member])
	}
	return codec.AppendBool(appendNumbers(dst, uint64(g.version), uint64(g.agreed), uint64(g.since)), g.held)
}

func (g *gate) read(r *codec.Reader) {
	for member := range g.speaks {
		g.speaks[member], g.heard[member] = int64(r.Int(maxVersion)), r.Uvarint()
	}
	g.version, g.agreed, g.since, g.held = r.Int(maxVersion), r.Int(maxVersion), int64(r.Uvarint()), r.Bool()
}

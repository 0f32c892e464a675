package treasury

import (
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// The books' time never falls, so a false leap would misdate everything until real time caught up. It follows the
// leading clocks, those of a weak quorum, since so many reports apply an entry of the ledger.
//
// From plan 6 on, it follows them only while a majority's are near. If those are far behind, then either the leaders are
// fast, or the others were last read before an idle spell. The books then date nothing, and apply no entry, until the others
// have voted again. So while most clocks are right, the rest can put the time ahead by no more than clocksApart.
//
// Most of the first quorum to be heard may also be slow. So from plan 7 on, a check begins once as many clocks are far
// ahead as any quorum has of a majority. It ends after voteEpochs, since the rest may be dead, and those few fast.
const clocksApart = int64(time.Minute / time.Millisecond)

// voteEpochs is twice what a running member's vote takes to be ordered.
const voteEpochs = 8

// A timeCheck is a call for fresh clocks. It is zero while the clocks agree.
type timeCheck struct {
	epoch uint64 // whose votes are awaited, or 0 once they have come
	lead  int64  // the leading clock at the last check
}

// keepBooksTime follows an epoch's clocks and votes. Liars can't move the time past an honest signer's clock.
func (g *group) keepBooksTime() {
	overdue := g.has(checksEndInTime) && g.timeTheCheck()
	if overdue {
		g.giveUpOnTheUnheard()
	}
	lead, disputed := g.leadingClock()
	if check := &g.roster.check; !disputed {
		*check = timeCheck{}
	} else if overdue || check.epoch != 0 && g.enoughVotedOn(check.epoch) {
		*check = timeCheck{lead: lead}
	}
	now := charter.NthHighest(g.market.clocks, g.charter.WeakQuorum())
	if disputed {
		now = g.majorityClock()
	}
	g.books.now = max(g.books.now, request.TimeOf(time.UnixMilli(now)), 1)
}

// awaitsTime reports whether the books can date nothing yet. It begins a check if the leading clock has moved on since the last.
func (g *group) awaitsTime() bool {
	check := &g.roster.check
	if lead, disputed := g.leadingClock(); disputed && check.epoch == 0 && farApart(lead, check.lead) {
		*check = timeCheck{g.epoch, lead}
		g.note(noteDoubt)
	}
	return check.epoch != 0
}

// ChecksTime reports whether the ledger's entries, and so every read, wait for the members' clocks. Only epochs end that.
func (t *Treasury) ChecksTime() bool {
	g := t.group()
	return g.roster.check.epoch != 0 || g.rollCall.epoch > g.committed().Epoch
}

// ClocksDisagree reports whether the next thing to be dated may begin a check. A read that comes meanwhile waits for that too.
func (t *Treasury) ClocksDisagree() bool {
	_, disputed := t.group().leadingClock()
	return disputed
}

func (g *group) leadingClock() (lead int64, disputed bool) {
	c := g.charter
	leaders := c.WeakQuorum()
	if g.has(slowClocksChecked) {
		leaders = min(leaders, c.Size()/2+1-c.Absentees())
	}
	lead = charter.NthHighest(g.market.clocks, leaders)
	return lead, g.since(6) && lead > g.majorityClock()+clocksApart
}

// majorityClock returns the time that over half of the members who are not silent have reached.
func (g *group) majorityClock() int64 { return g.reachedByMost(g.market.heardClocks(g.epoch)) }

func (g *group) reachedByMost(clocks []int64) int64 {
	if rank := max(len(clocks)/2+1, g.charter.WeakQuorum()); rank <= len(clocks) {
		return charter.NthHighest(clocks, rank)
	}
	return 0
}

// enoughVotedOn reports whether each member has voted on an epoch, or has had its time. That is long only if the
// voters alone would give another time, so that it matters whether the rest are late or dead.
func (g *group) enoughVotedOn(epoch uint64) bool {
	fresh, awaited := make([]int64, 0, charter.MaxSize), false
	for member, voted := range g.chain.votes {
		switch {
		case g.market.silent(member, g.epoch):
		case voted < epoch:
			awaited = true
		default:
			fresh = append(fresh, g.market.clocks[member])
		}
	}
	patience := uint64(voteEpochs)
	if farApart(g.reachedByMost(fresh), g.majorityClock()) {
		patience = silentEpochs
	}
	return !awaited || g.epoch-epoch >= patience
}

func farApart(a, b int64) bool { return max(a, b)-min(a, b) > clocksApart }

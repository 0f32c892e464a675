package treasury

import (
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
)

// Reads and confirmations wait for a [timeCheck], and across continents its silentEpochs take 10 s. So from plan 7 on, it
// also ends once a quorum's steady clocks have each gained clockPatience. As steady.go shows, no liar can make that sooner.
//
// clockPatience is about what those epochs take in a busy group at one site, and leaves room for the rounds that come
// before and after it within promise 5.
const clockPatience = 3 * time.Second

// A checkTimer times the last check that a quorum has voted on.
type checkTimer struct {
	epoch uint64       // the check's
	from  rules.Clocks `state:"shared"`
}

var checkTimerKey = paged.Key{Space: spaceBooks, Part: partCheckTimer}

func (w *checkTimer) load(s *paged.Store, members int) {
	s.ReadIfAny(checkTimerKey, func(r *codec.Reader) { *w = checkTimer{r.Uvarint(), rules.ReadClocks(r, members)} })
}

// timeTheCheck starts the timer of a check that a quorum has voted on, and reports whether that check has had its time.
func (g *group) timeTheCheck() (overdue bool) {
	epoch, w := g.roster.check.epoch, &g.checkTimer
	if epoch == 0 || epoch > g.committed().Epoch {
		return false
	}
	if w.epoch != epoch {
		*w = checkTimer{epoch, slices.Clone(g.steady.clocks)}
		g.feed.store.Set(checkTimerKey, w.from.Append(appendNumbers(nil, epoch)))
	}
	waited := 0
	for member, clock := range g.steady.clocks {
		if clock-w.from[member] >= clockPatience.Milliseconds() {
			waited++
		}
	}
	return waited >= g.charter.Quorum() && g.epoch-epoch >= voteEpochs
}

// giveUpOnTheUnheard takes those for silent who have neither voted nor had a recent block, until their next.
// Their readings may be from before an idle spell, and would then outvote the running members' clocks.
func (g *group) giveUpOnTheUnheard() {
	for member, heard := range g.market.heard {
		if !g.market.silent(member, g.epoch) && g.epoch-heard >= voteEpochs && g.chain.votes[member] < g.roster.check.epoch {
			g.market.heard[member] = g.epoch - silentEpochs
		}
	}
}

package treasury

import (
	"math"
	"slices"
	"strings"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury/rules"
)

// An amount leaves the volume's window once a quorum has seen the window pass, and backs a refusal only while more
// signers than may lie have not. In between the clocks are tied, and either verdict could be false: see
// journal/staggered-leaps.md. Right clocks are tied for a moment, and the request is then undecided. Liars or reboots
// can tie them for a whole window, so its sender is told not to wait. From plan 7 on, what they back is only an answer that
// records nothing: see short_volume.go.

// briefTie is how long, in milliseconds, right clocks can be tied, since they are not all read at once.
const briefTie = 10_000

const tieMessage = "the signers' clocks disagree on whether the volume limit's window has passed"

// votersBeforeTie returns what the voters' clocks read briefTie ago.
func (g *agreement) votersBeforeTie() rules.Now {
	voters := g.clocksOf(g.voted)
	for member, clock := range voters.Clocks {
		if clock > math.MinInt64+briefTie {
			voters.Clocks[member] -= briefTie
		}
	}
	return voters
}

// errTie returns the answer to a request whose volume hangs on a tie. The members that are behind have not seen the window pass.
func (a *account) errTie(lasting bool, behind []int) *request.Error {
	if !lasting || len(behind) == 0 || !a.agreed.since(6) {
		return errAwaitsClocks
	}
	var sides [2][]string
	for member, m := range a.agreed.committee.Members() {
		if slices.Contains(behind, member) {
			sides[1] = append(sides[1], m.Name)
		} else if a.agreed.voted(member) {
			sides[0] = append(sides[0], m.Name)
		}
	}
	return request.Errorf(request.CodeShortOfVolume, "amount",
		"%s: it has for %s, and not for %s; nothing is recorded, so send the same id again after the window, or cancel it",
		tieMessage, strings.Join(sides[0], ", "), strings.Join(sides[1], ", "))
}

// TiedClocks says whose clocks disagree, if that has left one of these requests without a verdict. Otherwise it returns "".
func TiedClocks(answers []request.Answer) string {
	for i := range answers {
		if why := answers[i].Err; why != nil && strings.HasPrefix(why.Message, tieMessage) {
			sides, _, _ := strings.Cut(why.Message, ";")
			return sides
		}
	}
	return ""
}

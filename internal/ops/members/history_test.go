package members_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/members"
)

// Two wallets begin by votes with no card, which look alike.
func TestEachVoteIsDescribedUnderItsOwnCommittee(t *testing.T) {
	type entry struct {
		change charter.Change
		voided bool
		says   string
	}
	var history []entry
	g, cardless := chartertest.New(5, 7), &charter.Replacement{NewWallet: true}
	describe := func(c *charter.Committee, p *charter.Replacement) string {
		return strings.Join(members.Describe(c, p), "\n")
	}
	vote := func(p *charter.Replacement) {
		history = append(history, entry{change: charter.Change{Action: charter.Amend, Replaces: p}, says: describe(g.Committee, p)})
	}
	enact := func(p *charter.Replacement) {
		vote(p)
		link := g.Committee.Link(p)
		link.Era = g.Committee.Era() + 2
		next, err := g.Committee.Next(g.Signed(link))
		require.NoError(t, err)
		g = &chartertest.Group{Charter: g.Charter, Keys: g.Keys, Committee: next}
		require.Equal(t, history[len(history)-1].says, describe(next, p), "a vote that has just taken effect")
	}
	for _, seat := range []int{5, 6} {
		name := "newcomer" + strings.Repeat("x", seat)
		enact(g.Replacement(seat, name, chartertest.Stranger(name)))
		vote(cardless)
		history = append(history, entry{change: charter.Change{Action: charter.Repeal}},
			entry{change: charter.Change{Action: charter.Amend}}, entry{change: charter.Change{Action: charter.Amend, Replaces: cardless}, voided: true})
		enact(cardless)
	}
	require.Contains(t, history[len(history)-1].says, "begin wallet 2")

	var seats members.History
	for _, e := range history {
		c := seats.Next(g.Committee, e.change, e.voided)
		if e.voided {
			require.Equal(t, "begin a new wallet", describe(c, cardless))
		} else if e.change.Replaces != nil {
			require.Equal(t, e.says, describe(c, e.change.Replaces))
		}
	}
}

package treasury_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func cautionOf(member int) *charter.Approval {
	return &charter.Approval{Member: member, Change: treasury.Caution}
}

// withCautions runs an epoch in which some members' blocks have their cautions, and some members have no block.
func withCautions(w *treasurytest.World, cautious []int, absent ...int) treasury.Outcome {
	defer restart(w)
	return must(step(w, func(member int, p *treasury.Payload) bool {
		if slices.Contains(cautious, member) {
			p.Approvals = append(slices.Clip(p.Approvals), cautionOf(member))
		}
		return !slices.Contains(absent, member)
	}))
}

func TestNoChangeOfRulesVoidsACaution(t *testing.T) {
	for treasuries, whole := range map[int]uint32{1: 0, 3: charter.Group} {
		w := groupUnder(treasury.Version, treasuries)
		depositCoins(w, 0, 1, 1e6)
		before := rulesIn(w, whole).Version
		if whole == charter.Group {
			w.Carry(w.Creation(1, w.Policy()))
		} else {
			w.Carry(charter.Change{Action: charter.Cancel, Cancels: &charter.Selection{}})
		}
		withCautions(w, []int{5, 6})
		withCautions(w, nil, 5, 6)
		require.Equal(t, before+1, rulesIn(w, whole).Version, "the change takes effect between the cautions")
		require.False(t, rulesIn(w, whole).Paused)

		w.Withdraw("a", 5000)
		wantAnswer(t, withCautions(w, []int{4}, 5, 6).Answers[0][0], request.Unknown, request.CodePaused)
		for range 5 {
			withCautions(w, allSeven)
		}
		history, _, err := w.History(whole, before+1, 10)
		require.NoError(t, err)
		require.Len(t, history, 1)
		require.Equal(t, []int{4, 5, 6}, history[0].Voters)

		carryOut(w, charter.Change{Action: charter.Resume, Treasury: whole})
		wantAnswer(t, answer(w, "a", 5000), request.Received, "")
	}
}

func TestCautionsVoidAResumeThatWasUnderWay(t *testing.T) {
	for _, due := range []bool{false, true} {
		w := groupUnder(treasury.Version, 1)
		carryOut(w, charter.Change{Action: charter.Pause})
		if w.Carry(charter.Change{Action: charter.Resume}); due {
			w.Step()
		}
		withCautions(w, allSeven)
		require.True(t, w.Rules().Paused)
		w.Settle(10)
		require.True(t, w.Rules().Paused)
	}
}

func TestACautionCountsOnlyInItsSignersLastBlock(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	for member := range 7 {
		require.False(t, w.Wants(cautionOf(member)), "a signer would put one that it is sent in its own block")
		withCautions(w, []int{member})
	}
	for member := range 7 {
		w.Approve(cautionOf(member))
	}
	withCautions(w, []int{1})
	require.False(t, w.Rules().Paused)
	require.Empty(t, w.Rules().Pending)
}

// In a 2-of-7 two cautions pause, and the other five go on without their signers.
func TestSignersThatStoppedWithACautionKeepNoGroupPaused(t *testing.T) {
	w := groupUnder(treasury.Version, 1, func(c *charter.Charter) { c.Threshold = 2 })
	withCautions(w, []int{5, 6})
	require.True(t, w.Rules().Paused)
	for range 64 {
		withCautions(w, nil, 5, 6)
	}
	w.Carry(charter.Change{Action: charter.Resume})
	for range 3 {
		withCautions(w, nil, 5, 6)
	}
	require.False(t, w.Rules().Paused)
}

// A half-upgraded group must agree on a block in which a liar has put one.
func TestACautionIsAnOrdinaryApprovalThatPlan6Ignores(t *testing.T) {
	w := groupUnder(6, 1)
	c := w.Group.Charter
	sent := treasury.Payload{Approvals: []*charter.Approval{must(c.Founding().Approve(w.Group.Keys[0].Identity, treasury.Caution, w.Time()))}}
	r := codec.NewReader(sent.Append(nil))
	got := treasury.ReadPayload(r, c)
	require.NoError(t, r.Close())
	require.NoError(t, got.Verify(c.Founding()))
	require.Equal(t, treasury.Caution, got.Approvals[0].Change)

	before := w.Vote()
	withCautions(w, allSeven)
	require.Equal(t, before, w.Vote())
	require.False(t, w.Rules().Paused)
}

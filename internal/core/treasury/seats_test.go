package treasury_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/keys"
)

var repeal = charter.Change{Action: charter.Repeal, Treasury: charter.Group}

func replacing(w *treasurytest.World, seat int, name string, s *keys.Signer) charter.Change {
	return charter.Change{Action: charter.Amend, Treasury: charter.Group, Replaces: w.Group.Replacement(seat, name, s)}
}

// giveSeat6ToHal runs a whole change. The leaver's last payload is as it likes.
func giveSeat6ToHal(t *testing.T, w *treasurytest.World, lastWord func(*treasury.Payload)) {
	hal := w.Group.Heir(6, "hal")
	carryOut(w, replacing(w, 6, "hal", hal))
	out := must(step(w, func(member int, p *treasury.Payload) bool {
		p.Ready = w.Closing().Amended
		if member == 6 {
			lastWord(p)
		}
		return true
	}))
	require.True(t, out.EndsEra)
	require.Equal(t, "hal", out.Replaces.Newcomer.Member.Name)
	w.Group = w.Group.Seating(charter.Transition{Era: 1, Base: w.Epoch, Seat: 6}, "hal", hal)
	restart(w)
}

// chorus runs an epoch without the newcomer, in which some members add the same words to their payloads.
func chorus(w *treasurytest.World, words func(*treasury.Payload), members ...int) treasury.Outcome {
	return must(step(w, func(member int, p *treasury.Payload) bool {
		if slices.Contains(members, member) {
			words(p)
		}
		return member != 6
	}))
}

func TestASeatChangesOnlyOnceFiveThatStayAreReady(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	carryOut(w, replacing(w, 6, "hal", w.Group.Heir(6, "hal")))
	require.Equal(t, "hal", w.Closing().Replaces.Newcomer.Member.Name)
	require.False(t, endsWith(w, 0, 1, 2, 3, 6))
	require.True(t, endsWith(w, 5))
	require.Nil(t, w.Closing().Replaces)
}

func TestASeatChangesOnlyOnceFiveHoldersThatStayAreReady(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	w.Group = w.Group.Seating(charter.Transition{Era: 1}, "ida", chartertest.Stranger("ida"))
	restart(w)
	carryOut(w, replacing(w, 6, "hal", w.Group.Heir(6, "hal")))
	require.False(t, endsWith(w, 0, 1, 2, 3, 4, 6))
	require.True(t, endsWith(w, 5))
}

func TestNoVoteCountsForABadReplacement(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	reused := replacing(w, 6, "hal", w.Group.Heir(6, "signer0"))
	require.ErrorContains(t, w.Objection(reused), "reuses the identity of signer0")
	carryOut(w, reused)
	require.Equal(t, treasury.Closing{}, w.Closing())
	require.Empty(t, w.GroupRules().Pending)
}

func TestAReplacementThatWouldStopPaymentsIsRefused(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	for range 70 {
		must(step(w, func(member int, _ *treasury.Payload) bool { return member < 5 }))
	}
	require.ErrorContains(t, w.Objection(replacing(w, 0, "hal", w.Group.Heir(0, "hal"))), "bring back or replace signer5 or signer6 first")
	require.NoError(t, w.Objection(replacing(w, 6, "hal", chartertest.Stranger("hal"))))
}

func TestAGroupWithFourHoldersAtWorkCanSeatAFifth(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	w.Group = w.Group.Seating(charter.Transition{Era: 1}, "ida", chartertest.Stranger("ida"))
	restart(w)
	for range 70 {
		must(step(w, func(member int, _ *treasury.Payload) bool { return member < 5 }))
	}
	require.NoError(t, w.Objection(replacing(w, 6, "hal", w.Group.Heir(6, "hal"))))
}

func TestAWordOfReadinessCountsOnlyForItsOwnVote(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	require.ErrorContains(t, w.Objection(repeal), "nothing to cancel")
	carryOut(w, amend)
	first := w.Closing().Amended
	require.False(t, endsWith(w, 0, 1, 2, 3))
	carryOut(w, repeal)
	require.False(t, w.Closing().Voted)
	require.False(t, endsWith(w, allSeven...))

	carryOut(w, amend)
	require.False(t, chorus(w, func(p *treasury.Payload) { p.Ready = first }, allSeven...).EndsEra, "they may have attested more since")
	require.False(t, endsWith(w, 4, 5, 6))
	require.True(t, endsWith(w, 0, 1))
}

func TestVotesToCallAnEndOffDoNotOutlastTheEra(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	carryOut(w, amend)
	change := repeal
	change.Version = w.GroupRules().Version
	w.Approve(&charter.Approval{Member: 0, Change: change, Expires: w.Time().Add(time.Hour)})
	w.Step()
	require.Len(t, w.GroupRules().Pending, 1)
	require.True(t, endsWith(w, allSeven...))
	require.Empty(t, w.GroupRules().Pending)
}

func TestALeaversReportDoesNotJoinThoseOfTwoLiars(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	before := w.Position()
	lie := func(p *treasury.Payload) {
		p.Reports = []treasury.Report{{Position: before + 1, Deposits: bitcoin.PackCoins(bitcoin.Coin{Amount: 1e9})}}
	}
	giveSeat6ToHal(t, w, lie)
	for range 5 {
		chorus(w, lie, 0, 1)
	}
	require.Equal(t, before, w.Position())
	for range 5 {
		chorus(w, lie, 2)
	}
	require.Equal(t, before+1, w.Position(), "a third member's word makes it count")
}

func TestALeaversSightingDoesNotJoinThoseOfTwoLiars(t *testing.T) {
	w := newWorld(latestPlan)
	w.SubmitAfter, w.ConfirmAfter = 1000, 1000
	w.Withdraw("a", 20_000)
	status := func() request.Status { return must(w.Lookup(chartertest.RequesterName, "a")).Status }
	lie := func(p *treasury.Payload) { p.Submitted = []treasury.Span{{To: 1000}} }
	giveSeat6ToHal(t, w, lie)
	chorus(w, lie, 0, 1)
	require.Equal(t, request.Committed, status())
	chorus(w, lie, 2)
	require.Equal(t, request.Submitted, status())
}

func TestALeaversVoteCommitsNothingInTheNextEra(t *testing.T) {
	w := newWorld(latestPlan)
	hal := w.Group.Heir(6, "hal")
	carryOut(w, replacing(w, 6, "hal", hal))
	w.Withdraw("a", 20_000)
	w.Step()
	committed := w.Committed()
	only := func(voters ...int) treasury.Outcome {
		return must(step(w, func(member int, p *treasury.Payload) bool {
			if p.Ready = w.Closing().Amended; !slices.Contains(voters, member) {
				p.Vote = committed.Vote
			}
			return true
		}))
	}
	require.True(t, only(6).EndsEra)
	only(0, 1, 2, 3)
	require.Equal(t, committed, w.Committed())
	only(4)
	require.NotEqual(t, committed, w.Committed())
}

func TestALeaversApprovalsDoNotCountForTheNewcomer(t *testing.T) {
	for _, n := range []uint32{0, 1, charter.Group} {
		w := groupUnder(treasury.Version, 2)
		pause := func(member int) *charter.Approval {
			change := charter.Change{Action: charter.Pause, Treasury: n, Version: rulesIn(w, n).Version}
			return &charter.Approval{Member: member, Change: change, Expires: w.Time().AddDate(0, 0, 1)}
		}
		giveSeat6ToHal(t, w, func(p *treasury.Payload) { p.Approvals = []*charter.Approval{pause(6)} })
		chorus(w, func(p *treasury.Payload) { p.Approvals = []*charter.Approval{pause(0), pause(1)} }, 0)
		require.False(t, rulesIn(w, n).Paused)
		chorus(w, func(p *treasury.Payload) { p.Approvals = []*charter.Approval{pause(2)} }, 0)
		require.True(t, rulesIn(w, n).Paused)
	}
}

func TestALeaversPlanAndFullDiskAreNotTheNewcomers(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	giveSeat6ToHal(t, w, func(p *treasury.Payload) {
		p.Speaks, p.Full = treasury.Version+1, true
	})
	require.Equal(t, treasury.Version, w.Treasury.Speaks(6))
	require.False(t, w.Full(6))
}

func TestHistoryNamesVotersByTheirCommittee(t *testing.T) {
	w := groupUnder(treasury.Version, 2)
	pause := charter.Change{Action: charter.Pause, Treasury: 1}
	carryOut(w, pause)
	giveSeat6ToHal(t, w, func(*treasury.Payload) {})
	require.True(t, rulesIn(w, 1).Paused, "a pause outlasts the change")
	carryOut(w, charter.Change{Action: charter.Resume, Treasury: 1})
	beginWallet(t, w, func() {}, 0)
	list, _, err := w.History(1, 0, 10)
	require.NoError(t, err)
	var told []string
	for _, m := range list {
		told = append(told, m.Change.Action.String()+" in the time of "+m.Committee.Card(6).Name)
	}
	require.Equal(t, []string{"pause in the time of signer6", "amend in the time of signer6", "resume in the time of hal", "amend in the time of hal"}, told)
}

func TestANewWalletVoidsTheVotesThatWait(t *testing.T) {
	for plan, voided := range map[int]bool{7: false, 8: true} {
		w := groupUnder(plan, 1)
		change := proposal(w, 1)
		early := approve(w, change, 1e6, 0, 1, 2, 3)
		carryOut(w, amend)
		require.True(t, endsWith(w, allSeven...))
		require.Len(t, w.Rules().Pending, 1, "an era that keeps every key changes nothing")

		beginWallet(t, w, func() {}, 0)
		require.Equal(t, voided, w.Rules().Pending == nil, "plan %d", plan)
		for _, replayed := range early {
			w.Approve(replayed)
		}
		approve(w, change, 1e6, 4)
		require.Equal(t, voided, w.Policy().MaxAmount != change.Policy.MaxAmount, "plan %d", plan)
	}
}

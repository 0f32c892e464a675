package treasury_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// watchWallets returns the oldest wallet of each template that is planned from now on.
func watchWallets(w *treasurytest.World) *[]int {
	spent := new([]int)
	w.Planned = func(_ uint64, tx *bitcoin.Template) {
		oldest, _ := tx.Wallets()
		*spent = append(*spent, oldest)
	}
	return spent
}

// stepsWith restarts the plan after each epoch.
func stepsWith(w *treasurytest.World, epochs int, edit func(member int, p *treasury.Payload) bool) {
	for range epochs {
		must(step(w, edit))
		restart(w)
	}
}

func leavingOut(members ...int) func(int, *treasury.Payload) bool {
	return func(member int, _ *treasury.Payload) bool { return !slices.Contains(members, member) }
}

func saying(a charter.Ability, members ...int) func(int, *treasury.Payload) bool {
	return func(member int, p *treasury.Payload) bool {
		if slices.Contains(members, member) {
			p.Approvals = append(p.Approvals, &charter.Approval{Member: member, Change: a.Envelope()})
		}
		return true
	}
}

// withTwoWallets is like withALostKey, but every member holds both.
func withTwoWallets(t *testing.T) *treasurytest.World {
	w := groupUnder(treasury.Version, 1)
	b := newWalletBook(t, w)
	beginWallet(t, w, func() {}, 0)
	for i := range 20 {
		b.deposit(bitcoin.Place{}.In(i/10), 100_000+bitcoin.Amount(i/10)*900_000)
	}
	require.True(t, w.Settle(100))
	return w
}

// An idle group's last blocks are ordered only with its next request, so they may be the last of signers that are long gone.
func TestTheFirstPaymentOfAnOutageKeepsOffTheOldWallet(t *testing.T) {
	for plan, want := range map[int]int{7: 0, treasury.Version: 1} {
		for _, leftOver := range []bool{false, true} {
			w, _ := withALostKeyUnder(t, plan)
			spent := watchWallets(w)
			if w.Withdraw("first", 50_000); leftOver {
				stepsWith(w, 1, leavingOut())
			}
			stepsWith(w, 40, leavingOut(4, 5))
			require.Equal(t, []int{want}, *spent, "plan %d", plan)
		}
	}
}

func TestABusyGroupPlansInEachEpochAndLeavesTheOldWalletWithItsHolders(t *testing.T) {
	w, _ := withALostKey(t)
	spent := watchWallets(w)
	lagging := func(p *treasury.Payload) { // as in a real group
		if m, ok := w.Mark(p.Vote.Epoch - 2); ok {
			p.Vote = m.Vote
		} else {
			p.Vote = w.Committed().Vote
		}
	}
	pay := func(i int, absent ...int) {
		w.Withdraw(fmt.Sprint(i), 50_000)
		stepsWith(w, 1, func(member int, p *treasury.Payload) bool {
			lagging(p)
			return !slices.Contains(absent, member)
		})
	}
	for i := range 20 {
		pay(i, 5)
		require.True(t, i < 3 || len(*spent) == i+1, "%d are planned after %d epochs", len(*spent), i+1)
	}
	require.Contains(t, *spent, 0)
	for i := range 20 {
		pay(20+i, 4, 5)
	}
	require.Equal(t, slices.Repeat([]int{1}, 20), (*spent)[20:])
}

func TestPaymentsKeepOffAWalletWhoseHoldersLackTheirNodes(t *testing.T) {
	for plan, want := range map[int]int{7: 0, treasury.Version: 1} {
		w, _ := withALostKeyUnder(t, plan)
		stepsWith(w, 1, saying(charter.Ability{NoLedger: true}, 4, 5))
		require.False(t, w.Missed(4), "its blocks would change nothing")
		spent := watchWallets(w)
		w.Withdraw("a", 50_000)
		stepsWith(w, 40, leavingOut())
		require.Equal(t, []int{want}, *spent, "plan %d", plan)

		w.Withdraw("more than the new wallet has", 15_000_000)
		stepsWith(w, 40, leavingOut())
		require.True(t, plan == 7 || confirmed(w) == 1)
		stepsWith(w, 1, saying(charter.Ability{}, 4))
		require.True(t, w.Settle(100))
		require.EqualValues(t, 2, confirmed(w))
	}
}

func TestAMemberThatLacksAKeysFileIsNoHolderOfThatWallet(t *testing.T) {
	w := withTwoWallets(t)
	stepsWith(w, 1, saying(charter.Ability{FirstWallet: 1}, 6))
	spent := watchWallets(w)
	w.Withdraw("a", 50_000)
	stepsWith(w, 40, leavingOut(4, 5))
	require.Equal(t, []int{1}, *spent)
}

func TestNothingWaitsWhileEveryMemberHasEveryKey(t *testing.T) {
	one := newWorld(latestPlan)
	require.False(t, one.TakesAbilities())
	for _, w := range []*treasurytest.World{one, withTwoWallets(t)} {
		stepsWith(w, 1, saying(charter.Ability{NoLedger: true}, 1, 2, 3))
		spent := watchWallets(w)
		w.Withdraw("a", 50_000)
		stepsWith(w, 1, leavingOut(5, 6))
		require.Equal(t, []int{0}, *spent)
	}
}

func TestTwoLiarsCannotKeepFiveHoldersFromAnOldWallet(t *testing.T) {
	w := withTwoWallets(t)
	unable := charter.Ability{FirstWallet: 1, NoLedger: true}
	lying := func(member int, p *treasury.Payload) bool {
		if member >= 5 {
			p.Vote = treasury.Vote{}
			for _, speaker := range []int{member, 0, 1} { // these are replayed
				p.Approvals = append(p.Approvals, &charter.Approval{Member: speaker, Change: unable.Envelope()})
			}
		}
		return true
	}
	stepsWith(w, 100, lying)
	spent := watchWallets(w)
	w.Withdraw("a", 50_000)
	stepsWith(w, 2, lying)
	require.Equal(t, []int{0}, *spent)
	require.False(t, w.Wants(&charter.Approval{Change: unable.Envelope()}))
}

func TestAHolderThatNeverAnswersHoldsUpNoPaymentFromTheNewWallet(t *testing.T) {
	w, _ := withALostKey(t)
	spent := watchWallets(w)
	mute := func(member int, p *treasury.Payload) bool {
		if member == 4 {
			p.Vote = treasury.Vote{}
		}
		return member != 5
	}
	w.Withdraw("a", 50_000)
	stepsWith(w, 66, mute)
	w.Withdraw("b", 50_000)
	stepsWith(w, 1, mute)
	require.Equal(t, []int{1, 1}, *spent)
	require.True(t, w.Missed(4))
}

// Otherwise some of the answers would still count after the rest.
func TestAGroupDoesNotRestWhileItsHoldersHaveYetToAnswer(t *testing.T) {
	w, _ := withALostKey(t)
	w.Withdraw("a", 50_000)
	stepsWith(w, 1, leavingOut())
	w.Carry(charter.Change{Action: charter.Pause, Treasury: charter.Group})
	stepsWith(w, 6, leavingOut(4, 5))
	require.True(t, w.Busy())
	stepsWith(w, 6, leavingOut(4, 5))
	require.False(t, w.Busy())
}

func TestATreasuryThatWaitsForOtherThingsDoesNotKeepAskingTheHolders(t *testing.T) {
	w, _ := withALostKey(t)
	w.ConfirmAfter, w.SubmitAfter = 1000, 1000
	w.Withdraw("a", 50_000)
	stepsWith(w, 10, leavingOut())
	w.Withdraw("all but a little", w.First().Summary().Available-50_000_000/10)
	stepsWith(w, 60, leavingOut())
	require.NotZero(t, w.Waiting())
	for i := range 20 { // the fifth holder has a block in every other epoch
		stepsWith(w, 1, leavingOut(5, 5-i%2))
		require.False(t, w.Busy())
	}
}

// Its coins lie at the top of their shelf. Those that come while the holders are asked lie at the bottom, and are taken first.
func TestARequestThatWaitsForTheHoldersKeepsItsBoundOnFees(t *testing.T) {
	const amount = 90_000
	for plan, admitted := range map[int]bool{7: true, treasury.Version: false} {
		w := groupUnder(plan, 2)
		w.FeeRate, w.Group = 1, w.Group.Seating(charter.Transition{Era: 1, Seat: 6}, "hal", chartertest.Stranger("hal"))
		restart(w)
		b := newWalletBook(t, w)
		beginWallet(t, w, func() {})
		for range 60 {
			b.deposit(bitcoin.Place{Treasury: 1}, 2559)
		}
		require.True(t, w.Settle(100))
		w.Send(request.Withdrawal{Treasury: 1, ID: "a", Script: treasurytest.Payee, Amount: amount})
		got := code(w.Step().Answers[0][0])
		for range 300 {
			b.deposit(bitcoin.Place{Treasury: 1}.In(1), 2304)
		}
		require.True(t, w.Settle(100))
		require.LessOrEqual(t, must(w.Account(1)).Summary().Totals.Fees, w.Policy().FeeBound().Of(amount), "plan %d", plan)
		require.Equal(t, admitted, got == "", "plan %d answers %q", plan, got)
	}
}

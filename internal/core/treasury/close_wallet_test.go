package treasury_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// closer is a group whose wallet 0 is old and empty, with funds in wallet 1.
type closer struct {
	*treasurytest.World
	t      *testing.T
	minted uint32
}

func newCloser(t *testing.T, plan, treasuries int, edits ...func(*charter.Charter)) *closer {
	addresses := func(c *charter.Charter) { c.Policy.Addresses = 10 }
	c := &closer{World: groupUnder(plan, treasuries, append(edits, addresses)...), t: t}
	beginWallet(t, c.World, func() {}, 0)
	for n := range uint32(min(treasuries, 3)) {
		c.pay(bitcoin.Place{Treasury: n}.In(1), 50e6)
	}
	c.settle()
	return c
}

func (c *closer) settle() {
	c.t.Helper()
	c.Step()
	require.True(c.t, c.Settle(2000))
	restart(c.World)
}

func (c *closer) pay(at bitcoin.Place, amount bitcoin.Amount) bitcoin.Coin {
	c.minted++
	coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{2}, Index: c.minted}, Amount: amount, Address: at.Index}
	c.Deliver(ledger.Deposit{Treasury: at.Treasury, Index: at.Index, Coins: []bitcoin.Coin{coin}})
	return coin
}

func (c *closer) script(at bitcoin.Place) []byte { return c.Group.Committee.Deriver().Script(at) }

func (c *closer) retiring(n uint32, to bitcoin.Place) charter.Change {
	return charter.Change{Action: charter.Retire, Treasury: n, Successor: bitcoin.FormatAddress(bitcoin.Regtest, c.script(to))}
}

func (c *closer) screening() charter.Change {
	p := c.Group.Charter.Policy
	screenIn(&p)
	return charter.Change{Action: charter.SetPolicy, Policy: &p}
}

func (c *closer) vote(writeOff bitcoin.Amount) {
	carryOut(c.World, amending(&charter.Replacement{Closes: charter.Closure{Below: 1}, WriteOff: writeOff}))
	require.True(c.t, c.Closing().Voted)
}

func (c *closer) repeal() {
	carryOut(c.World, charter.Change{Action: charter.Repeal, Treasury: charter.Group})
	c.settle()
}

// closesWithin runs epochs in which all are ready, each after what before adds.
func (c *closer) closesWithin(epochs int, before func()) bool {
	for range epochs {
		if before(); endsWith(c.World, allSeven...) {
			c.Group = c.Group.After(charter.Transition{Era: c.Group.Committee.Era() + 1, Seat: charter.NoSeat, Closes: charter.Closure{Below: 1, From: 1}})
			restart(c.World)
			return true
		}
	}
	return false
}

func (c *closer) close(writeOff bitcoin.Amount) {
	c.t.Helper()
	c.vote(writeOff)
	require.True(c.t, c.closesWithin(50, func() {}), c.closed().Awaits)
}

func (c *closer) closed() treasury.Closed { return c.Overview().Closed }

func (c *closer) listed(setAside bool) (coins []bitcoin.Coin) {
	for page := (treasury.UncreditedPage{More: true}); page.More; {
		page = must(c.Uncredited(setAside, page.Next, 1000))
		for _, u := range page.List {
			coins = append(coins, u.Coin)
		}
	}
	return coins
}

func (c *closer) status(id string) request.Record { return must(c.Lookup(requester, id)) }

// The last is listed only after several epochs.
var oldPlaces = []bitcoin.Place{{}, {Index: 7}, {Index: bitcoin.ChildZero}, {Treasury: 1}, {Treasury: 299, Index: 10}}

func TestTheGroupNeverPaysItsOwnClosedWallet(t *testing.T) {
	for _, at := range oldPlaces {
		for _, plan := range []int{7, 8} {
			c, paid := newCloser(t, plan, 300, sharing10), 0
			c.Planned = func(_ uint64, tx *bitcoin.Template) {
				if slices.ContainsFunc(tx.Outputs, func(o bitcoin.Output) bool { return o.Pays(c.script(at)) }) {
					paid++
				}
			}
			require.Empty(t, code(sendAs(c.World, requester, request.Withdrawal{ID: "early", Script: c.script(at), Amount: 3e6})))
			c.close(0)
			late := sendAs(c.World, requester, request.Withdrawal{ID: "late", Script: c.script(at), Amount: 3e6})
			for i := range 10 { // they fill the transaction
				c.Withdraw(fmt.Sprint(i), 50_000)
				c.Step()
			}
			if plan == 7 {
				require.NotZero(t, paid)
				continue
			}
			require.Zero(t, paid, at)
			require.Equal(t, request.CodeAddressDenied, late.Refusal)
			require.Contains(t, c.status("early").Waiting, "closed or closing")
			require.Empty(t, code(sendAs(c.World, requester, request.Withdrawal{ID: "open", Script: c.script(at.In(1)), Amount: 3e6})))
		}
	}
}

// wantDenied sends a withdrawal to each place in wallet 0.
func (c *closer) wantDenied(places ...bitcoin.Place) {
	c.t.Helper()
	for _, at := range places {
		got := sendAs(c.World, requester, request.Withdrawal{ID: fmt.Sprint(at), Script: c.script(at), Amount: 1e6})
		require.Equal(c.t, request.CodeAddressDenied, got.Refusal, at)
	}
}

func TestAClosedWalletIsBarredPastItsFirstMillionAddresses(t *testing.T) {
	const last = 1<<20 + 5000
	c := newCloser(t, 8, 1)
	setPolicy(c.World, func(p *charter.Policy) { p.Addresses = last })
	c.vote(0)
	require.True(t, c.closesWithin(600, func() {}))
	c.wantDenied(bitcoin.Place{Index: 1}, bitcoin.Place{Index: 1 << 19}, bitcoin.Place{Index: last})
}

func TestAddressesThatAreAddedAfterAClosingAreBarredToo(t *testing.T) {
	const last = 5000 // which takes three epochs
	c := newCloser(t, 8, 1, sharing10)
	c.close(0)
	sendAs(c.World, requester, request.Withdrawal{ID: "early", Script: c.script(bitcoin.Place{Index: last}), Amount: 1e6})
	setPolicy(c.World, func(p *charter.Policy) { p.Addresses = last })
	c.Create(2, &c.Group.Charter.Policy)
	for range 5 {
		c.Step()
		restart(c.World)
	}
	c.wantDenied(bitcoin.Place{Index: 11}, bitcoin.Place{Treasury: 1}, bitcoin.Place{Treasury: 2, Index: 10})
	require.Contains(t, c.status("early").Waiting, "closed or closing")
	for index := range uint32(last + 2) {
		barred, known, err := c.Bars(c.script(bitcoin.Place{Index: index}))
		require.NoError(t, err)
		require.True(t, known && barred == (index <= last), index)
	}
}

func TestARepealWhileAddedAddressesAreListedLeavesNoneOutOfTheNextClosing(t *testing.T) {
	const last = 30_000
	c := newCloser(t, 8, 1)
	c.vote(0)
	wider := c.Group.Charter.Policy
	wider.Addresses = last
	carryOut(c.World, charter.Change{Action: charter.SetPolicy, Policy: &wider})
	require.True(t, c.Busy())
	c.repeal()
	require.Empty(t, code(sendAs(c.World, requester, request.Withdrawal{ID: "open", Script: c.script(bitcoin.Place{Index: 11}), Amount: 1e6})))
	c.settle()
	c.close(0)
	c.wantDenied(bitcoin.Place{Index: 12}, bitcoin.Place{Index: last / 2}, bitcoin.Place{Index: last})
}

func TestAGroupSaysThatAnAddressIsOpenOnlyIfItKnows(t *testing.T) {
	for _, plan := range []int{7, 8} {
		c := newCloser(t, plan, 1)
		setPolicy(c.World, func(p *charter.Policy) { p.Addresses = 200_000 })
		says := func() [2]bool {
			barred, known, err := c.Bars(c.script(bitcoin.Place{Index: 200_000}))
			require.NoError(t, err)
			return [2]bool{barred, known}
		}
		require.Equal(t, [2]bool{false, true}, says())
		c.Carry(amending(&charter.Replacement{Closes: charter.Closure{Below: 1}}))
		for !c.Closing().Voted {
			c.Step()
		}
		require.Equal(t, [2]bool{false, false}, says())
		c.settle()
		require.Equal(t, [2]bool{plan == 8, plan == 8}, says())
		c.repeal()
		require.Equal(t, [2]bool{false, true}, says())
	}
}

func TestASuccessorClosesNoWalletUnlessItsVotersHaveCheckedTheEarlierSweeps(t *testing.T) {
	for _, plan := range []int{7, 8} {
		w := succeed(t, groupUnder(plan, 1), 4)
		beginWallet(t, w, func() {}, 0)
		w.Settle(100)
		for _, cleared := range []bool{plan == 7, plan == 8} {
			carryOut(w, amending(&charter.Replacement{Closes: charter.Closure{Below: 1}, WriteOff: 10e8, Cleared: cleared}))
			require.Equal(t, cleared == (plan == 8), w.Closing().Voted, "under plan %d", plan)
		}
		require.Equal(t, plan == 8, w.Closing().Replaces.Cleared)
	}
}

func sharing10(c *charter.Charter) { c.Policy.ShareUpTo, c.Policy.ShareWait = 10, time.Hour }

func TestARequestThatAClosingHoldsIsPaidAfterItsRepeal(t *testing.T) {
	c := newCloser(t, 8, 1, sharing10)
	sendAs(c.World, requester, request.Withdrawal{ID: "home", Script: c.script(bitcoin.Place{}), Amount: 3e6})
	c.vote(0)
	require.EqualValues(t, 1, c.Summary().HeldRequests)
	c.repeal()
	require.Equal(t, request.Confirmed, c.status("home").Status)
}

func TestAnUpgradeBarsTheWalletsThatWereClosedBefore(t *testing.T) {
	c := newCloser(t, 7, 2, sharing10)
	for i, at := range oldPlaces[:4] {
		sendAs(c.World, requester, request.Withdrawal{ID: fmt.Sprint(i), Script: c.script(at), Amount: 3e6})
	}
	c.close(0)
	c.pay(bitcoin.Place{Index: 3}, 5000)
	for range 5 {
		c.Step()
	}
	require.Zero(t, c.Summary().HeldRequests)
	switchPlan(c.World)
	c.settle()
	require.EqualValues(t, 4, c.Summary().HeldRequests)
	page := must(c.Uncredited(false, 0, 10))
	require.True(t, page.Unrecorded && len(page.List) == 0)
}

func TestNoWalletClosesWhileASweepLeadsToIt(t *testing.T) {
	for _, at := range oldPlaces {
		c := newCloser(t, 8, 300)
		carryOut(c.World, c.retiring(280, at))
		c.vote(0)
		require.False(t, c.closesWithin(30, func() {}))
		require.Equal(t, treasury.AwaitsSweep, c.closed().Awaits)
		require.ErrorContains(t, c.Objection(c.retiring(2, at)), "closed or about to be")

		c.pay(bitcoin.Place{Treasury: 280}.In(1), 7e6)
		c.settle()
		require.EqualValues(t, 7e6, must(c.Account(280)).Summary().Balance)
		carryOut(c.World, c.retiring(280, at.In(1)))
		require.True(t, c.closesWithin(30, func() {}))
		require.Zero(t, must(c.Account(280)).Summary().Balance)
	}
	c := newCloser(t, 7, 2)
	carryOut(c.World, c.retiring(1, bitcoin.Place{}))
	c.close(0)
}

func TestAClosingWaitsForAPaymentInFlightToItsWallet(t *testing.T) {
	c := newCloser(t, 8, 2)
	c.LedgerDown = true
	sendAs(c.World, requester, request.Withdrawal{ID: "next door", Script: c.script(bitcoin.Place{Treasury: 1}), Amount: 3e6})
	c.vote(0)
	require.False(t, c.closesWithin(30, func() {}))
	require.Equal(t, treasury.AwaitsPayment, c.closed().Awaits)
	require.False(t, c.closed().Surveyed || c.Closing().HasReady(0))
}

// heldOpen returns a group past its closing point, whose closing waits for a payment from the old wallet.
func heldOpen(t *testing.T, plan int) *closer {
	c := newCloser(t, plan, 1)
	c.pay(bitcoin.Place{}, 90e6)
	c.settle()
	carryOut(c.World, c.screening())
	c.ConfirmAfter = 400
	answer(c.World, "large", 100e6)
	c.vote(0)
	require.False(t, c.closesWithin(1, func() {}))
	require.Equal(t, treasury.AwaitsLedger, c.closed().Awaits)
	return c
}

func TestATrickleOfDepositsCannotPutAClosingOff(t *testing.T) {
	c := heldOpen(t, 7)
	require.False(t, c.closesWithin(500, func() { c.pay(bitcoin.Place{Index: 4}, 10_000) }))

	c = heldOpen(t, 8)
	var late []bitcoin.Coin
	cursor := c.Cursor()
	require.True(t, c.closesWithin(500, func() { late = append(late, c.pay(bitcoin.Place{Index: 4}, 10_000)) }))
	require.Greater(t, len(late), 300, "more than one epoch takes in")
	c.settle()
	require.ElementsMatch(t, late, c.listed(false))
	require.Empty(t, c.listed(true))
	require.Equal(t, treasury.Holding{Coins: uint64(len(late)), Amount: bitcoin.Amount(len(late)) * 10_000}, c.closed().Uncredited)
	require.Zero(t, c.Summary().Screened)

	events, _, err := c.Events(cursor, c.Cursor(), treasury.Filter{Uncredited: true, Sifted: true}, 10_000)
	require.NoError(t, err)
	require.Len(t, events, len(late))
	require.Equal(t, late[0], events[0].Uncredited.Coin)
	events, _, err = c.Events(cursor, c.Cursor(), treasury.Filter{Statuses: 0xff, Deposits: true, Transactions: true}, 10_000)
	require.NoError(t, err)
	for _, e := range events {
		require.True(t, e.Uncredited == nil && e.Deposit == nil, "a stream that hasn't asked for them has none")
	}
}

func TestATrickleOfFrozenDepositsCannotDefeatTheVote(t *testing.T) {
	closing := func(writeOff bitcoin.Amount) charter.Change {
		return amending(&charter.Replacement{Closes: charter.Closure{Below: 1}, WriteOff: writeOff})
	}
	for _, plan := range []int{7, 8} {
		c := newCloser(t, plan, 1)
		carryOut(c.World, c.screening())
		var paid []bitcoin.Coin
		trickle := func() { paid = append(paid, c.pay(bitcoin.Place{Index: 4}, 10_000)) }
		trickle()
		c.settle()
		require.ErrorContains(t, c.Objection(closing(9999)), "frozen")
		trickle()
		carryOut(c.World, closing(1e6))
		require.Equal(t, plan == 8, c.Closing().Voted)
		if plan == 7 {
			continue
		}

		require.False(t, c.closesWithin(30, trickle))
		require.Equal(t, treasury.AwaitsScreening, c.closed().Awaits)
		require.Zero(t, c.closed().WrittenOff)
		frozen := paid[:c.Summary().FrozenCoins]
		for _, coin := range frozen {
			trickle()
			releaseAs(c.World, "ann", coin)
		}
		require.True(t, c.closesWithin(30, trickle), c.closed().Awaits)
		c.settle()
		require.EqualValues(t, len(frozen)*10_000, c.closed().WrittenOff.Amount)
		require.ElementsMatch(t, paid[len(frozen):], c.listed(false))
	}
}

func TestWhatWasSetAsideIsReceivedAfterARepeal(t *testing.T) {
	c := heldOpen(t, 8)
	coin := c.pay(bitcoin.Place{Index: 4}, 7e6)
	require.False(t, c.closesWithin(10, func() {}))
	require.Equal(t, []bitcoin.Coin{coin}, c.listed(true))
	require.EqualValues(t, 7e6, c.Summary().Totals.Uncredited)

	c.repeal()
	require.Equal(t, treasury.Frozen, fateOf(c.World, coin))
	require.Empty(t, append(c.listed(true), c.listed(false)...))
	require.Equal(t, treasury.Closed{}, c.closed())
}

func TestNoRequestIsRefusedWhileWhatWasSetAsideComesBack(t *testing.T) {
	c := newCloser(t, 8, 1)
	c.ConfirmAfter = 1e6
	c.pay(bitcoin.Place{}, 1e8)
	runFor(c.World, 10)
	answer(c.World, "stuck", 9e7) // which keeps the wallet open
	c.vote(1e8)
	require.False(t, c.closesWithin(20, func() {}))
	for range 4000 {
		c.pay(bitcoin.Place{Index: 1}, 1000)
	}
	c.pay(bitcoin.Place{}, 1e9)
	require.False(t, c.closesWithin(20, func() {}))
	require.Len(t, c.listed(true), 4001)

	carryOut(c.World, charter.Change{Action: charter.Repeal, Treasury: charter.Group})
	require.NotEmpty(t, c.listed(true))
	a := ask(c.World, "large", 5e8)
	for range 40 {
		if undecided(a) {
			a = ask(c.World, "large", 5e8)
		}
	}
	require.Empty(t, code(a))
}

func TestNothingIsWrittenOffBeforeTheClosingPoint(t *testing.T) {
	c := newCloser(t, 8, 1)
	c.pay(bitcoin.Place{}, 5000)
	c.settle()
	c.vote(6000)
	c.settle()
	require.Equal(t, treasury.Closed{Awaits: treasury.AwaitsIncoming, Spare: 1000, Surveyed: true}, c.closed())

	coin := c.pay(bitcoin.Place{}, 5000)
	c.settle()
	require.False(t, c.closesWithin(10, func() {}))
	require.Equal(t, treasury.Closed{Awaits: treasury.AwaitsSum, Spare: -4000, Surveyed: true}, c.closed())
	require.Contains(t, credits(t, c.World), coin.Outpoint)
}

// allInWallet0 returns a group that has only six coins, all in wallet 0.
func allInWallet0(t *testing.T, plan int, edits ...func(*charter.Charter)) *closer {
	c := &closer{World: groupUnder(plan, 1, edits...), t: t}
	for range 6 {
		c.pay(bitcoin.Place{}, 1e6)
	}
	c.settle()
	beginWallet(t, c.World, func() {}, 0)
	return c
}

func TestAWriteOffLeavesTheCoinsOfARequestThatIsHeldForVolume(t *testing.T) {
	for _, plan := range []int{7, 8} {
		c := allInWallet0(t, plan, func(c *charter.Charter) {
			c.Policy.VolumeLimit, c.Policy.VolumeWindow, c.Policy.ReviewAbove, c.Policy.Delay = 4e6, time.Hour, 2_500_000, time.Second
		})
		answer(c.World, "small", 1_800_000)
		answer(c.World, "large", 3e6)
		for c.Summary().HeldRequests == 0 {
			c.Step()
		}
		c.vote(6e6)
		require.Equal(t, plan == 7, c.closesWithin(50, func() {}))
		if plan == 8 {
			require.Contains(t, c.status("large").Waiting, request.CodeVolumeLimit)
			require.NotZero(t, c.closed().WrittenOff.Coins)
			sendAs(c.World, requester, request.Withdrawal{ID: "large", Cancel: true})
			require.True(t, c.closesWithin(50, func() {}))
		}
	}
}

func TestAWriteOffGoesOnOnceTheRequestThatItWaitedForIsHeld(t *testing.T) {
	for _, plan := range []int{7, 8} {
		c := allInWallet0(t, plan, sharing10)
		answer(c.World, "a", 3e6)
		c.vote(6e6)
		require.False(t, c.closesWithin(20, func() {}))
		lower := c.Group.Charter.Policy
		lower.MaxAmount = 1e6
		carryOut(c.World, charter.Change{Action: charter.SetPolicy, Policy: &lower})
		require.Equal(t, plan == 8, c.closesWithin(20, func() {}))
	}
}

func TestNoFrozenCoinIsSentBackToAClosedWallet(t *testing.T) {
	c := newCloser(t, 8, 2)
	carryOut(c.World, c.screening())
	coin := c.pay(bitcoin.Place{}.In(1), 7e6)
	c.settle()
	back := sendingBack(coin, c.script(bitcoin.Place{Treasury: 1}))
	carryOut(c.World, charter.Change{Action: charter.Pause})
	carryOut(c.World, back)
	require.Equal(t, treasury.Returning, fateOf(c.World, coin))
	c.close(0)
	carryOut(c.World, charter.Change{Action: charter.Resume})
	require.Equal(t, treasury.Frozen, fateOf(c.World, coin))
	require.ErrorContains(t, c.Objection(back), "closed or closing")
}

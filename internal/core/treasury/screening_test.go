package treasury_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func screenIn(p *charter.Policy) {
	p.ScreenDeposits, p.Approvers = true, []charter.Approver{{Name: "ann", Key: publicOf("ann")}}
}

func screening(c *charter.Charter) {
	latestPlan(c)
	screenIn(&c.Policy)
}

func freeze(t *testing.T, w *treasurytest.World, amount bitcoin.Amount) bitcoin.Coin {
	c := w.DepositTo(0, amount)
	require.True(t, w.Settle(1000))
	require.Equal(t, treasury.Frozen, fateOf(w, c))
	return c
}

func fateOf(w *treasurytest.World, c bitcoin.Coin) treasury.Fate {
	return must(w.First().FindScreened(c.Outpoint))[0].Fate
}

func releaseAs(w *treasurytest.World, label string, c bitcoin.Coin) request.Code {
	return sendAs(w, label, request.Withdrawal{ID: c.Text(), Release: true}).Err.Code
}

func sendingBack(c bitcoin.Coin, to []byte) charter.Change {
	return charter.Change{Action: charter.SendBack, Returns: charter.Return{Coin: c.Outpoint, To: bitcoin.FormatAddress(bitcoin.Regtest, to)}}
}

func credits(t *testing.T, w *treasurytest.World) (coins []bitcoin.Outpoint) {
	events, _, err := w.Events(0, w.Cursor(), treasury.Filter{Deposits: true}, 10_000)
	require.NoError(t, err)
	listed, _, err := w.First().Deposits(0, 10_000)
	require.NoError(t, err)
	require.Len(t, listed, len(events))
	for _, e := range events {
		coins = append(coins, e.Deposit.Outpoint)
	}
	return coins
}

func TestAFrozenDepositIsCreditedOnceAndOnlyByAnApprover(t *testing.T) {
	w := newWorld(screening)
	c := freeze(t, w, 5e9)
	require.Equal(t, request.CodeInsufficientFunds, answer(w, "early", 2e9).Refusal)
	require.Equal(t, request.CodeKeyNotListed, releaseAs(w, requester, c))
	require.Equal(t, request.CodeKeyNotListed, releaseAs(w, "signer0", c))
	require.Equal(t, request.CodeUnknownRequest, releaseAs(w, "ann", bitcoin.Coin{}))
	require.Empty(t, credits(t, w))
	require.Equal(t, [2]bitcoin.Amount{1e9, 5e9}, [2]bitcoin.Amount{w.Summary().Balance, w.Summary().Frozen})

	for range 5 {
		require.Equal(t, request.CodeReleasing, releaseAs(w, "ann", c))
		restart(w)
	}
	require.Equal(t, []bitcoin.Outpoint{c.Outpoint}, credits(t, w))
	require.ErrorContains(t, w.Objection(sendingBack(c, coldScript)), "it is released")
	require.Equal(t, [2]bitcoin.Amount{6e9, 0}, [2]bitcoin.Amount{w.Summary().Balance, w.Summary().Frozen})
	require.Empty(t, code(answer(w, "late", 2e9)))
}

func TestAReturnSpendsThatCoinAloneAndWaitsOutAPause(t *testing.T) {
	w := newWorld(screening)
	c, dust := freeze(t, w, 700_000), freeze(t, w, 400)
	require.ErrorContains(t, w.Objection(sendingBack(dust, coldScript)), "too small")
	require.ErrorContains(t, w.Objection(sendingBack(c, w.Group.Charter.Wallet().Script())), "own address")
	require.ErrorContains(t, w.Objection(sendingBack(bitcoin.Coin{}, coldScript)), "no deposit")
	carryOut(w, charter.Change{Action: charter.Pause})
	carryOut(w, sendingBack(c, coldScript))
	require.Equal(t, request.CodeTooLate, releaseAs(w, "ann", c))
	require.Zero(t, w.Summary().Totals.Templates)

	carryOut(w, charter.Change{Action: charter.Resume})
	require.True(t, w.Settle(1000))
	restart(w)
	back := must(w.First().FindScreened(c.Outpoint))[0]
	require.Equal(t, treasury.Returned, back.Fate)
	require.Empty(t, credits(t, w))
	s := w.Summary()
	require.Equal(t, [4]bitcoin.Amount{1e9, 400, 0, 0}, [4]bitcoin.Amount{s.Balance, s.Frozen, s.Totals.Paid, s.Totals.Fees})
	books := must(w.First().Statement(treasury.Period{Until: w.Cursor()}, 10))
	last := books.Rows[2]
	require.Equal(t, []any{"return", back.ReturnTxID, c.Amount, bitcoin.Amount(0)}, []any{last.Kind, last.TxID, last.Amount + last.Fee, last.Change})
	require.Equal(t, [4]bitcoin.Amount{1e9, 1e9, 0, 400}, [4]bitcoin.Amount{books.Opening, books.Closing, books.FrozenOpening, books.FrozenClosing})
}

func TestEveryPartOfAStatementHasTheFrozenSumOfItsTime(t *testing.T) {
	w := newWorld(screening)
	var coins []bitcoin.Coin
	for i := range 2500 {
		coins = append(coins, w.DepositTo(0, bitcoin.Amount(1000+i)))
		if i%500 == 499 {
			require.True(t, w.Settle(1000))
			releaseAs(w, "ann", coins[i/2])
		}
	}
	require.True(t, w.Settle(1000))
	var frozen bitcoin.Amount
	for s := (treasury.Statement{More: true}); s.More; {
		s = must(w.First().Statement(treasury.Period{After: s.Next, Until: w.Cursor()}, 300))
		require.Equal(t, frozen, s.FrozenOpening)
		for _, row := range s.Rows {
			frozen += row.FrozenChange
		}
		require.Equal(t, frozen, s.FrozenClosing)
	}
	require.Equal(t, w.Summary().Frozen, frozen)
	require.EqualValues(t, 2495, w.Summary().FrozenCoins)
	require.Equal(t, [2]uint64{w.Summary().Screened, 2495}, [2]uint64{w.Overview().Screened, w.Overview().Frozen})
}

func TestARetiredTreasurySweepsAFrozenDepositOnlyOnceItIsReleased(t *testing.T) {
	w := newWorld(screening)
	c := freeze(t, w, 5e6)
	carryOut(w, charter.Change{Action: charter.Retire, Successor: bitcoin.FormatAddress(bitcoin.Regtest, coldScript)})
	late := freeze(t, w, 7e6)
	require.Equal(t, [2]bitcoin.Amount{0, 12e6}, [2]bitcoin.Amount{w.Summary().Balance, w.Summary().Frozen})
	releaseAs(w, "ann", c)
	carryOut(w, sendingBack(late, treasurytest.Payee))
	require.True(t, w.Settle(1000))
	s := w.Summary()
	require.Equal(t, [3]bitcoin.Amount{0, 0, 1e9 + 5e6}, [3]bitcoin.Amount{s.Balance, s.Frozen, s.Totals.Paid + s.Totals.Fees})
	require.Equal(t, treasury.Returned, fateOf(w, late))
}

func TestUnderPlan7OnlyASweepOfAPredecessorAndTheTreasurysOwnCoinsPassUnscreened(t *testing.T) {
	w := worldWithAddresses(7, true)
	for i, d := range []ledger.Deposit{{From: ledger.Itself}, {From: ledger.Predecessor, Hops: 1}, {From: ledger.Predecessor}, {Hops: 1}} {
		d.Coins = []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}, Index: uint32(i)}, Amount: 1000 << i}}
		w.Deliver(d)
	}
	require.True(t, w.Settle(1000))
	require.Equal(t, [2]bitcoin.Amount{3000, 12_000}, [2]bitcoin.Amount{w.Summary().Totals.Deposited, w.Summary().Frozen})
}

func TestScreeningEndsOnlyKnowinglyAndWithNothingFrozen(t *testing.T) {
	w := newWorld(screening)
	c, plain := freeze(t, w, 5e6), *w.Policy()
	plain.ScreenDeposits, plain.Approvers = false, nil
	end := charter.Change{Action: charter.SetPolicy, Policy: &plain, Informed: true}
	require.ErrorContains(t, w.Objection(end), "earlier release")
	end.EndsScreening = true
	carryOut(w, end)
	require.True(t, w.Policy().ScreenDeposits)
	releaseAs(w, "ann", c)
	require.True(t, w.Settle(1000))
	carryOut(w, end)
	next := w.DepositTo(0, 5000)
	require.True(t, w.Settle(1000))
	require.Equal(t, []bitcoin.Outpoint{c.Outpoint, next.Outpoint}, credits(t, w))
}

func TestPlan6IgnoresScreeningAndPlan7IgnoresAnUnsoundSealedVote(t *testing.T) {
	old := treasurytest.Speaking(6).New(memstore.New().State, treasurytest.Coins(10, 1e8))
	old.Step()
	old.Step()
	policy := *old.Policy()
	screenIn(&policy)
	change := charter.Change{Action: charter.SetPolicy, Policy: &policy}
	require.ErrorContains(t, old.Objection(change), "plan 7")
	carryOut(old, change)
	require.Equal(t, []any{false, uint64(0)}, []any{old.Policy().ScreenDeposits, old.RulesVersion()})
	require.Equal(t, request.CodeKeyNotListed, releaseAs(old, "ann", bitcoin.Coin{}))

	w := newWorld(latestPlan)
	policy = *w.Policy()
	policy.ScreenDeposits = true
	carryOut(w, change)
	carryOut(w, charter.Change{Action: charter.SendBack, Returns: charter.Return{To: "nowhere"}})
	require.Zero(t, w.RulesVersion())
}

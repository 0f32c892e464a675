package treasury_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// manifestOf counts what a checkpoint of the store would list.
func manifestOf(kv store.KV) (branches, segments int) {
	var branch, segment string
	check(kv.Scan(nil, nil, func(key, _ []byte) bool {
		last := len(key) - 1
		if b := string(key[:last-1]); b != branch {
			branch, branches = b, branches+1
		}
		if s := string(key[:last]) + string(rune(key[last]/64)); s != segment {
			segment, segments = s, segments+1
		}
		return true
	}))
	return branches, segments
}

func screensDeposits(c *charter.Charter) { screenIn(&c.Policy) }

func releaseIn(w *treasurytest.World, n uint32, c bitcoin.Coin) request.Code {
	return sendAs(w, "ann", request.Withdrawal{Treasury: n, ID: c.Text(), Release: true}).Err.Code
}

// frozenCoins has each treasury's, in the order of their numbers.
type frozenCoins map[uint32][]bitcoin.Coin

func (f frozenCoins) add(w *treasurytest.World, n uint32, count int) {
	for i := range count {
		f[n] = append(f[n], w.DepositTo(n, bitcoin.Amount(100_000+i)))
	}
}

// wantFound checks that each coin is found in its own treasury alone, and that each part of a statement opens with the right sum.
func (f frozenCoins) wantFound(t *testing.T, w *treasurytest.World) {
	t.Helper()
	for n, coins := range f {
		a := must(w.Account(n))
		for i, c := range coins {
			if found := must(a.FindScreened(c.Outpoint)); len(found) != 1 || found[0].Number != uint64(i+1) || found[0].Amount != c.Amount {
				t.Fatalf("epoch %d: deposit %d of treasury %d is %+v", w.Epoch, i+1, n, found)
			}
		}
		require.Empty(t, must(must(w.Account((n+1)%w.Treasuries())).FindScreened(coins[0].Outpoint)))
		var frozen bitcoin.Amount
		for s := (treasury.Statement{More: true}); s.More; frozen = s.FrozenClosing {
			s = must(a.Statement(treasury.Period{After: s.Next, Until: w.Cursor()}, 700))
			require.Equal(t, frozen, s.FrozenOpening)
		}
		require.Equal(t, a.Summary().Frozen, frozen)
	}
}

func TestScreenedDepositsOfPlan7MoveToDenseKeysWhileInUse(t *testing.T) {
	var stores [2]map[string]string
	for run := range stores { // the second restarts after each epoch, and tries each first
		w, coins := groupUnder(7, 1500, screensDeposits), frozenCoins{}
		coins.add(w, 0, 2100)
		coins.add(w, 3, 1)
		coins.add(w, 1499, 1100)
		require.True(t, w.Settle(1000))
		releaseIn(w, 0, coins[0][7])
		require.True(t, w.Settle(1000))
		check(w.Flush(nil))
		before, _ := manifestOf(w.KV)
		require.Greater(t, before, 5000)

		if run == 1 {
			w.Applier = func(epoch uint64, in []treasury.Input) (treasury.Outcome, error) {
				restart(w)
				w.Foresee(epoch, in)
				return w.Apply(epoch, in)
			}
		}
		for w.Speaks = 8; w.Version() < 8; {
			w.Step()
		}
		for i := range 8 {
			coins.add(w, 0, 50)
			coins.add(w, 1499, 50)
			require.Equal(t, request.CodeReleasing, releaseIn(w, 1499, coins[1499][i*150]))
			coins.wantFound(t, w)
		}
		require.True(t, w.Settle(1000))
		check(w.Flush(nil))
		coins.wantFound(t, w)
		require.Equal(t, treasury.Released, fateOf(w, coins[0][7]))
		for i := range 8 {
			require.Equal(t, treasury.Released, must(must(w.Account(1499)).FindScreened(coins[1499][i*150].Outpoint))[0].Fate)
		}
		after, _ := manifestOf(w.KV)
		require.Less(t, after, 100)
		stores[run] = dump(t, w.KV)
	}
	require.Equal(t, stores[0], stores[1])
}

func TestAnIdleGroupMakesTheEpochsThatMoveItsScreenedDeposits(t *testing.T) {
	w, coins := groupUnder(7, 2, screensDeposits), frozenCoins{}
	coins.add(w, 1, 10_000)
	require.True(t, w.Settle(1000))
	listed := func() int { return len(must(must(w.Account(1)).Screened(0, 10_000))) }
	require.Equal(t, 128, listed())
	switchPlan(w)
	require.Equal(t, 1000, listed())
	epochs := 0
	for ; w.Busy(); epochs++ {
		w.Step()
	}
	check(w.Flush(nil))
	branches, _ := manifestOf(w.KV)
	require.Less(t, branches, 100)
	require.InDelta(t, 10, epochs, 2)
	coins.wantFound(t, w)
}

func TestTheHistoryOfRulesReadsOnAcrossDenseKeys(t *testing.T) {
	w := groupUnder(7, 1)
	var removed []string
	for i := range 40 {
		if i == 5 {
			switchPlan(w)
		}
		p := *w.Policy()
		removed = append(removed, string(p.Requesters[0].Key))
		name := string(rune('a'+i%26)) + string(rune('a'+i/26))
		p.Requesters = []charter.Requester{{Name: name, Key: publicOf(name)}}
		carryOut(w, charter.Change{Action: charter.SetPolicy, Policy: &p})
	}
	require.True(t, w.Settle(100))
	history, _, err := w.History(0, 0, 100)
	require.NoError(t, err)
	require.Len(t, history, 40)
	for i, key := range must(w.RemovedKeys(0, 40)) {
		require.Equal(t, removed[i], string(key))
		require.EqualValues(t, i+1, history[i].Version)
	}
	branches, _ := manifestOf(w.KV)
	require.Less(t, branches, 50)
}
